//! Tokens, one of which every connection presents: the cluster's, or a scoped one derived from it.
//!
//! A scoped token is `ID.MAC`. Whoever has the cluster's token can tell that it is genuine, and no
//! secret is stored for it. What it may do, and whether it is revoked, only the leader knows.

use std::{
    fmt, fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    str::FromStr,
};

use regrow_core::TokenId;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

const LENGTH_MIN: usize = 16;
/// Changing this voids every scoped token.
const DERIVATION_CONTEXT: &str = "regrow scoped token 1";

/// A secret. It is never printed, and is compared in constant time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token(String);

/// Whose token a connection has presented.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The cluster's own, which may do anything.
    Cluster,
    /// A genuine scoped one, which may yet be revoked or unknown to the leader.
    Scoped(TokenId),
}

impl Token {
    /// The S3 access key of the cluster's own token.
    pub const CLUSTER_ACCESS_KEY: &str = "regrow";

    /// A new random token.
    pub fn generate() -> Self {
        Self(format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()))
    }

    /// Reads a token from its file.
    pub fn read(path: &Path) -> io::Result<Self> {
        let explain = |kind, why: &dyn fmt::Display| {
            io::Error::new(kind, format!("cannot read the token in {}: {why}", path.display()))
        };
        let text = fs::read_to_string(path).map_err(|error| explain(error.kind(), &error))?;
        text.parse().map_err(|why| explain(io::ErrorKind::InvalidData, &why))
    }

    /// Writes the token to a new file that only its owner can read.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file =
            fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", self.0)?;
        file.sync_all()
    }

    /// The scoped token with this id, if this is the cluster's token.
    pub fn derive(&self, id: &str) -> Self {
        let key = blake3::derive_key(DERIVATION_CONTEXT, self.0.as_bytes());
        Self(format!("{id}.{}", blake3::keyed_hash(&key, id.as_bytes())))
    }

    /// The public id of a scoped token, by its form alone.
    pub fn id(&self) -> Option<&str> {
        let (id, mac) = self.0.split_once('.')?;
        blake3::Hash::from_hex(mac).is_ok().then_some(id)
    }

    /// The access key for S3, whose secret key is the whole token.
    pub fn access_key(&self) -> &str {
        self.id().unwrap_or(Self::CLUSTER_ACCESS_KEY)
    }

    /// Who has presented these bytes, if this is the cluster's token and they are genuine.
    pub fn identify(&self, presented: &[u8]) -> Option<Caller> {
        if self.admits(presented) {
            return Some(Caller::Cluster);
        }
        let (id, _) = str::from_utf8(presented).ok()?.split_once('.')?;
        let holder = id.parse().ok()?;
        self.derive(id).admits(presented).then_some(Caller::Scoped(holder))
    }

    /// Whether `presented` is this token.
    pub fn admits(&self, presented: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(presented).into()
    }

    /// The secret itself, to present to a peer.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl FromStr for Token {
    type Err = regrow_core::Error;

    fn from_str(text: &str) -> regrow_core::Result<Self> {
        let text = text.trim();
        if text.len() < LENGTH_MIN || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            let why = "a token must be at least 16 printable characters, without spaces";
            return Err(regrow_core::ErrorKind::Unauthorized.because(why));
        }
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_clusters_token_makes_a_scoped_one_and_its_id_cannot_be_swapped() {
        let (cluster, [one, other]) = (Token::generate(), [1, 2].map(|id| TokenId(id).to_string()));
        let identify = |token: &str| cluster.identify(token.as_bytes());
        let scoped = cluster.derive(&one);
        assert_eq!(identify(cluster.expose()), Some(Caller::Cluster));
        assert_eq!(identify(scoped.expose()), Some(Caller::Scoped(TokenId(1))));
        assert_eq!((cluster.access_key(), scoped.access_key()), ("regrow", one.as_str()));

        assert_eq!(identify(&scoped.expose().replacen(&one, &other, 1)), None);
        assert_eq!(identify(scoped.derive(&other).expose()), None);
        assert_eq!(identify(Token::generate().derive(&one).expose()), None);
        assert_eq!((identify(&format!("{one}.")), identify("")), (None, None));
    }
}
