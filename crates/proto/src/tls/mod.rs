//! The `tls` setting: whom a process trusts, and what a node shows to those who call it.

mod authority;
mod refusal;
mod stream;

use std::{
    error::Error,
    fmt, io, iter,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier, danger::ServerCertVerifier},
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::NoServerSessionStorage,
};

pub use self::{authority::Authority, stream::Stream};

/// The certificates of the authorities that are trusted, and no others are.
pub const CA_FILE: &str = "ca.pem";
/// A node's certificate, followed by any intermediate ones.
pub const CERTIFICATE_FILE: &str = "cert.pem";
/// A node's private key.
pub const KEY_FILE: &str = "key.pem";

/// The loaded setting. Whoever has one speaks only TLS on the network. Cheap to clone.
#[derive(Clone)]
pub struct Tls(Arc<Loaded>);

struct Loaded {
    ca_file: PathBuf,
    authorities: Vec<CertificateDer<'static>>,
    verifier: Arc<WebPkiServerVerifier>,
    caller: Arc<ClientConfig>,
    /// A client has none.
    identity: Option<Identity>,
}

struct Identity {
    file: PathBuf,
    chain: Vec<CertificateDer<'static>>,
    server: Arc<ServerConfig>,
}

/// A handshake failed because of one side's settings, so the same one would fail again.
#[derive(Debug)]
struct Mismatch(String);

impl Tls {
    /// Loads a client's setting, if it has one: a folder that holds [`CA_FILE`], or that file.
    pub fn of_client(setting: Option<&Path>) -> io::Result<Option<Self>> {
        let ca_file = |path: &Path| if path.is_dir() { path.join(CA_FILE) } else { path.into() };
        setting.map(|path| Self::load(ca_file(path), None)).transpose()
    }

    /// Loads a node's setting, if it has one: a folder that holds all three files.
    pub fn of_node(setting: Option<&Path>) -> io::Result<Option<Self>> {
        setting.map(|dir| Self::load(dir.join(CA_FILE), Some(Identity::load(dir)?))).transpose()
    }

    fn load(ca_file: PathBuf, identity: Option<Identity>) -> io::Result<Self> {
        let (authorities, mut roots) = (certificates(&ca_file)?, RootCertStore::empty());
        for authority in &authorities {
            roots.add(authority.clone()).map_err(|error| unusable(&ca_file, error))?;
        }
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let verifier = verifier.build().map_err(|error| unusable(&ca_file, error))?;
        let mut caller = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_webpki_verifier(verifier.clone())
            .with_no_client_auth();
        // Connections are kept and used again, so there is little to resume.
        caller.resumption = Resumption::disabled();
        let caller = Arc::new(caller);
        Ok(Self(Arc::new(Loaded { ca_file, authorities, verifier, caller, identity })))
    }

    /// The trusted authorities' certificates, in DER.
    pub fn authorities(&self) -> impl Iterator<Item = &[u8]> {
        self.0.authorities.iter().map(AsRef::as_ref)
    }

    /// Fails if those who call this node at `address` (`host:port`) would refuse its certificate.
    pub fn check_serves(&self, address: &str) -> io::Result<()> {
        let Identity { file, chain, .. } = self.identity()?;
        let (host, now) = (host_of(address)?, UnixTime::now());
        match self.0.verifier.verify_server_cert(&chain[0], &chain[1..], &host, &[], now) {
            Ok(_) => Ok(()),
            Err(error) => Err(io::Error::other(format!(
                "callers at {address} would refuse {}: {error}. It must name that host, and come \
                 from an authority in {}; `regrow certificates` makes one",
                file.display(),
                self.0.ca_file.display()
            ))),
        }
    }

    fn identity(&self) -> io::Result<&Identity> {
        let why = "a port needs a certificate: load its `tls` setting as a node's";
        self.0.identity.as_ref().ok_or_else(|| io::Error::other(why))
    }
}

impl Identity {
    fn load(dir: &Path) -> io::Result<Self> {
        let (file, key_file) = (dir.join(CERTIFICATE_FILE), dir.join(KEY_FILE));
        let chain = certificates(&file)?;
        let key = PrivateKeyDer::from_pem_file(&key_file);
        let key = key.map_err(|error| unusable(&key_file, error))?;
        let provider = Arc::new(aws_lc_rs::default_provider());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .map_err(|error| {
                unusable(&key_file, format!("it does not go with {CERTIFICATE_FILE}: {error}"))
            })?;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self { file, chain, server: Arc::new(server) })
    }
}

/// Whether `error` came of a handshake that the two sides' settings do not allow.
pub fn is_mismatch(error: &(dyn Error + 'static)) -> bool {
    iter::successors(Some(error), |&error| error.source())
        .filter_map(|error| error.downcast_ref::<io::Error>()?.get_ref())
        .any(|cause| cause.is::<Mismatch>())
}

/// At least one.
fn certificates(file: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(all) if all.is_empty() => Err(unusable(file, "it holds no certificate in PEM")),
        read => read.map_err(|error| unusable(file, error)),
    }
}

fn unusable(file: &Path, why: impl fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot use {} for TLS: {why}. `tls` names a folder with {CA_FILE}, and for a node also \
         {CERTIFICATE_FILE} and {KEY_FILE}; `regrow certificates` makes them",
        file.display()
    ))
}

/// What the certificate of whoever is at `address` must name.
fn host_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    server_name(host.trim_matches(['[', ']']))
}

/// Fails unless `host` is a DNS name or an IP address.
pub fn check_host(host: &str) -> io::Result<()> {
    server_name(host).map(drop)
}

fn server_name(host: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(host.to_owned())
        .map_err(|_| io::Error::other(format!("{host:?} is neither a host name nor an IP address")))
}

impl fmt::Debug for Tls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Tls").field(&self.0.ca_file).finish()
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Error for Mismatch {}
