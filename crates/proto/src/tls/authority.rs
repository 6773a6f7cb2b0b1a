//! A private certificate authority, for those who have none.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    time::{Duration, SystemTime},
};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};

use super::{CA_FILE, CERTIFICATE_FILE, KEY_FILE};
use crate::checksum;

const CA_KEY_FILE: &str = "ca-key.pem";
const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_DAYS: u32 = 20 * 365;
/// Apple's systems refuse a server's certificate that lasts longer than 825 days.
const CERTIFICATE_DAYS: u32 = 820;
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// Signs nodes' certificates. Its folder holds `ca.pem`, and `ca-key.pem`, which no node needs.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    /// The authority in `dir`, which is made if there is none.
    pub fn open_or_create(dir: &Path) -> io::Result<Self> {
        let (ca_file, key_file) = (dir.join(CA_FILE), dir.join(CA_KEY_FILE));
        if !ca_file.try_exists()? && !key_file.try_exists()? {
            let key = KeyPair::generate().map_err(io::Error::other)?;
            write(&key_file, &key.serialize_pem(), SECRET)?;
        }
        let key = KeyPair::from_pem(&read(&key_file)?).map_err(io::Error::other)?;
        // The key cannot be replaced. Its certificate can, and vouches for the same nodes.
        if !ca_file.try_exists()? {
            let certificate = describe_authority(&key).self_signed(&key);
            write(&ca_file, &certificate.map_err(io::Error::other)?.pem(), PUBLIC)?;
        }
        let issuer = Issuer::new(describe_authority(&key), key);
        Ok(Self { issuer, certificate: read(&ca_file)? })
    }

    /// Makes `dir` the `tls` folder of a node that is called by these host names or IP addresses.
    /// A certificate that is there already is replaced.
    pub fn issue(&self, hosts: &[&str], dir: &Path) -> io::Result<()> {
        let names: Vec<_> = hosts.iter().map(ToString::to_string).collect();
        let mut node = describe(hosts.first().unwrap_or(&"regrow"), CERTIFICATE_DAYS);
        node.subject_alt_names =
            CertificateParams::new(names).map_err(io::Error::other)?.subject_alt_names;
        // OpenSSL's strict mode, which is Python's default, asks for these.
        node.is_ca = IsCa::ExplicitNoCa;
        node.use_authority_key_identifier_extension = true;
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let certificate = node.signed_by(&key, &self.issuer).map_err(io::Error::other)?;
        write(&dir.join(CA_FILE), &self.certificate, PUBLIC)?;
        write(&dir.join(KEY_FILE), &key.serialize_pem(), SECRET)?;
        write(&dir.join(CERTIFICATE_FILE), &certificate.pem(), PUBLIC)
    }
}

/// The name follows from the key, so no two authorities share one and none has to be parsed.
fn describe_authority(key: &KeyPair) -> CertificateParams {
    let fingerprint = u128::from_le_bytes(checksum::of(key.public_key_raw())) as u64;
    let mut authority = describe(&format!("regrow CA {fingerprint:016x}"), AUTHORITY_DAYS);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    authority
}

fn describe(name: &str, days: u32) -> CertificateParams {
    let mut subject = CertificateParams::default();
    subject.distinguished_name = DistinguishedName::new();
    subject.distinguished_name.push(DnType::CommonName, name);
    // Another machine's clock may be behind.
    subject.not_before = (SystemTime::now() - DAY).into();
    subject.not_after = (SystemTime::now() + DAY * days).into();
    subject
}

fn read(file: &Path) -> io::Result<String> {
    fs::read_to_string(file).map_err(|error| failure("read", file, &error))
}

fn write(file: &Path, text: &str, mode: u32) -> io::Result<()> {
    let replace = || {
        fs::create_dir_all(file.parent().unwrap_or(file))?;
        let draft = file.with_extension("draft");
        let _ = fs::remove_file(&draft);
        let mut opened =
            fs::OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        opened.write_all(text.as_bytes())?;
        opened.sync_all()?;
        fs::rename(draft, file)
    };
    replace().map_err(|error| failure("write", file, &error))
}

fn failure(verb: &str, file: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {verb} {}: {error}", file.display()))
}
