//! Who may ask, and for what.
//!
//! The gateway only checks that a request is signed with the token of its access key. It then acts
//! with that token, so the leader decides what is allowed, and a revocation holds at once.

use hashlink::LruCache;
use parking_lot::Mutex;
use regrow_client::{Client, Token};
use s3s::{
    S3Request, S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    s3_error,
};

use crate::http::Stopwatch;

/// How many tokens keep their connections to the cluster.
const CALLERS_MAX: usize = 256;
const COPY_SOURCE: &str = "x-amz-copy-source";
/// The operations that have metrics of their own.
const TIMED: [&str; 11] = [
    "GetObject",
    "HeadObject",
    "PutObject",
    "CopyObject",
    "DeleteObject",
    "DeleteObjects",
    "ListObjects",
    "ListObjectsV2",
    "UploadPart",
    "UploadPartCopy",
    "CompleteMultipartUpload",
];
/// To ignore one of these would be to promise what is not done.
const REFUSED_HEADERS: [&str; 5] = [
    "x-amz-server-side-encryption",
    "x-amz-server-side-encryption-customer-algorithm",
    "x-amz-object-lock-mode",
    "x-amz-object-lock-legal-hold",
    "x-amz-write-offset-bytes",
];

/// Works out the token of any access key from the cluster's.
#[derive(Clone)]
pub(crate) struct Keys(pub(crate) Token);

impl Keys {
    fn token_of(&self, access_key: &str) -> Token {
        match access_key {
            Token::CLUSTER_ACCESS_KEY => self.0.clone(),
            id => self.0.derive(id),
        }
    }
}

#[async_trait::async_trait]
impl S3Auth for Keys {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.token_of(access_key).expose().into())
    }
}

/// A client of the cluster for each access key that has lately signed a request.
pub(crate) struct Callers {
    keys: Keys,
    own: Client,
    clients: Mutex<LruCache<String, Client>>,
}

impl Callers {
    pub(crate) fn new(keys: Keys, own: Client) -> Self {
        Self { keys, own, clients: Mutex::new(LruCache::new(CALLERS_MAX)) }
    }

    pub(crate) fn of<T>(&self, request: &S3Request<T>) -> S3Result<Client> {
        let key = &request.credentials.as_ref().ok_or_else(|| s3_error!(AccessDenied))?.access_key;
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(key) {
            return Ok(client.clone());
        }
        let client = self.own.with_token(self.keys.token_of(key));
        clients.insert(key.clone(), client.clone());
        Ok(client)
    }
}

/// What is refused whatever the operation.
pub(crate) struct Screen;

#[async_trait::async_trait]
impl S3Access for Screen {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        if context.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "sign the request; a token is the secret key"));
        }
        let operation = context.s3_op().name();
        let is_form = operation == "PostObject";
        let operation = TIMED.into_iter().find(|name| *name == operation).unwrap_or("Other");
        context.extensions_mut().get::<Stopwatch>().inspect(|it| it.start(operation));
        let headers = context.headers();
        if let Some(header) = REFUSED_HEADERS.iter().find(|name| headers.contains_key(**name)) {
            return Err(s3_error!(NotImplemented, "{header} is not supported; leave it out"));
        }
        if is_form {
            return Err(s3_error!(NotImplemented, "forms are not supported; presign a PUT"));
        }
        let query = context.uri().query().unwrap_or_default();
        let query = percent_encoding::percent_decode_str(query).decode_utf8_lossy();
        let values = |name| query.split('&').filter_map(move |pair| pair.strip_prefix(name));
        if values("versionId=").any(|version| version != "null") {
            return Err(s3_error!(NoSuchVersion, "a key has no versions but its current one"));
        }
        // Or whoever was given a URL to write one key could copy there all that its signer can read.
        let omits_source = |signed: &str| !signed.split(';').any(|name| name == COPY_SOURCE);
        if headers.contains_key(COPY_SOURCE) && values("X-Amz-SignedHeaders=").any(omits_source) {
            return Err(s3_error!(AccessDenied, "{COPY_SOURCE} was not signed"));
        }
        Ok(())
    }
}
