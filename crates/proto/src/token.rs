//! The cluster's token, which every connection presents.

use std::{
    fmt, fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

const LENGTH_MIN: usize = 16;

/// A secret. It is never printed, and is compared in constant time.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token(String);

impl Token {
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
        let text = text.trim();
        if text.len() < LENGTH_MIN || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            let why = "it must be at least 16 printable characters, without spaces";
            return Err(explain(io::ErrorKind::InvalidData, &why));
        }
        Ok(Self(text.to_owned()))
    }

    /// Writes the token to a new file that only its owner can read.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file =
            fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", self.0)?;
        file.sync_all()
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

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}
