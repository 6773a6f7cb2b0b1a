//! Paths: `/bucket/key`, each only a name for a file id.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{ContentHash, Error, ErrorKind, Result};

/// Holds the files of recipes' programs, each named by its [`ContentHash`].
pub const PROGRAMS_BUCKET: &str = ".programs";
/// Holds the runtime files that tasks opened, and the lists of them, by [`ContentHash`].
pub const RUNTIME_BUCKET: &str = ".runtime";

const BUCKET_BYTES_MAX: usize = 63;

/// A well-formed path. It has a bucket and a key, and no part of it is empty, `.` or `..`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FilePath(String);

impl FilePath {
    pub(crate) const BYTES_MAX: usize = 1024;

    /// Where the program file with this hash is kept.
    pub fn of_program(hash: ContentHash) -> Self {
        Self(format!("/{PROGRAMS_BUCKET}/{hash}"))
    }

    /// Where the runtime file, or list of them, with this hash is kept.
    pub fn of_runtime(hash: ContentHash) -> Self {
        Self(format!("/{RUNTIME_BUCKET}/{hash}"))
    }

    /// The whole path.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The first part of the path.
    pub fn bucket(&self) -> &str {
        self.0.split('/').nth(1).unwrap_or_default()
    }

    /// The last part of the path.
    pub fn file_name(&self) -> &str {
        self.0.rsplit('/').next().unwrap_or_default()
    }

    /// Whether the store keeps this file for itself. Such files are not listed and cannot be removed.
    pub fn is_internal(&self) -> bool {
        self.bucket().starts_with('.')
    }
}

fn flaw(path: &str) -> Option<&'static str> {
    let Some(rest) = path.strip_prefix('/') else { return Some("it must start with /") };
    let Some((bucket, key)) = rest.split_once('/') else { return Some("it has no key") };
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if path.len() > FilePath::BYTES_MAX {
        Some("it is longer than 1,024 bytes")
    } else if rest.split('/').any(|part| matches!(part, "" | "." | "..")) {
        Some("no part of it may be empty, `.` or `..`")
    } else if key.chars().any(char::is_control) {
        Some("it has a control character")
    } else if bucket.len() > BUCKET_BYTES_MAX || !bucket.bytes().all(plain) {
        Some("a bucket is at most 63 letters, digits, `-`, `_` and `.`")
    } else if bucket.starts_with('.') && ![PROGRAMS_BUCKET, RUNTIME_BUCKET].contains(&bucket) {
        Some("a bucket may not start with `.`")
    } else {
        None
    }
}

impl TryFrom<String> for FilePath {
    type Error = Error;

    fn try_from(path: String) -> Result<Self> {
        match flaw(&path) {
            None => Ok(Self(path)),
            Some(flaw) => Err(ErrorKind::Invalid
                .because(format!("{path:.200?} is not a path like /bucket/key: {flaw}"))),
        }
    }
}

impl FromStr for FilePath {
    type Err = Error;

    fn from_str(path: &str) -> Result<Self> {
        path.to_owned().try_into()
    }
}

impl fmt::Display for FilePath {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// The first part of a path, and not one of the store's own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct BucketName(String);

impl BucketName {
    /// The name, with no slashes.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// What all its paths start with.
    pub fn prefix(&self) -> String {
        format!("/{}/", self.0)
    }
}

impl TryFrom<String> for BucketName {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        if name.contains('/') || name.starts_with('.') || flaw(&format!("/{name}/key")).is_some() {
            return Err(ErrorKind::Invalid.because(format!(
                "{name:.200?} is not a bucket's name: that is 1 to 63 letters, digits, `-`, `_` and \
                 `.`, and does not start with `.`"
            )));
        }
        Ok(Self(name))
    }
}

impl FromStr for BucketName {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for BucketName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_cannot_leave_its_bucket() {
        for bad in ["a/b", "/a", "/a/", "/a/../b/c", "/a//b", "/../a", "/a/b/.", "/.x/y", "/a/\n"] {
            assert!(bad.parse::<FilePath>().is_err(), "{bad:?}");
        }
        let path: FilePath = "/logs/2027/é x.csv".parse().unwrap();
        assert_eq!((path.bucket(), path.file_name()), ("logs", "é x.csv"));
    }
}
