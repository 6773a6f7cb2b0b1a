//! What a scoped token may do: rights, each in one bucket or in all.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{BucketName, Error, ErrorKind, Result};

/// The public half of a scoped token. It is drawn at random, so that a cluster which is created
/// again with the same token does not bring an old scoped one back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub u64);

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        // The text is not repeated, since it may be a whole token.
        id.filter(|id| id.to_string() == text).ok_or_else(|| {
            ErrorKind::Invalid.because("a token's id is 16 hex digits; see `regrow token ls`")
        })
    }
}

/// Something that a token may do in a bucket. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    /// List, describe and read its files, and give them to jobs.
    Read,
    /// Add and remove files.
    Write,
    /// Start jobs whose outputs go there, if it may also write there.
    Run,
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Run => "run",
        })
    }
}

/// The rights of a scoped token, which never change. The store's own buckets are in no scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope(BTreeSet<(Right, String)>);

impl Scope {
    /// In place of a bucket, stands for every bucket, including those still to come.
    pub const EVERY_BUCKET: &str = "*";
    const RIGHTS_MAX: usize = 256;

    /// This scope, and `right` in each of `buckets`.
    pub fn with(
        mut self,
        right: Right,
        buckets: impl IntoIterator<Item = impl Into<String>>,
    ) -> Self {
        self.0.extend(buckets.into_iter().map(|bucket| (right, bucket.into())));
        self
    }

    /// The buckets in which it has `right`, as they were given.
    pub fn buckets(&self, right: Right) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(its, _)| *its == right).map(|(_, bucket)| bucket.as_str())
    }

    /// Whether it has `right` in the bucket of every path that starts with `prefix`, which may be a
    /// whole path. `/logs` also starts the paths of a bucket `logs-2027`, and `/logs/` does not.
    pub fn allows(&self, right: Right, prefix: &str) -> bool {
        let bucket = prefix.strip_prefix('/').and_then(|rest| Some(rest.split_once('/')?.0));
        let covers = |its| its == Self::EVERY_BUCKET || Some(its) == bucket;
        !prefix.starts_with("/.") && self.buckets(right).any(covers)
    }

    /// The buckets in which it has any right, as they were given.
    pub(crate) fn all_buckets(&self) -> BTreeSet<&str> {
        self.0.iter().map(|(_, bucket)| bucket.as_str()).collect()
    }

    pub(crate) fn check(&self) -> Result<()> {
        if !(1..=Self::RIGHTS_MAX).contains(&self.0.len()) {
            return Err(ErrorKind::Invalid.because("a token has 1 to 256 rights"));
        }
        let mut named = self.0.iter().filter(|(_, name)| name != Self::EVERY_BUCKET);
        named.try_for_each(|(_, name)| name.parse::<BucketName>().map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_right_covers_its_bucket_and_no_other_that_starts_alike() {
        let scope = Scope::default().with(Right::Read, ["logs"]).with(Right::Write, ["*"]);
        assert!(scope.allows(Right::Read, "/logs/") && scope.allows(Right::Read, "/logs/a/b"));
        for other in ["", "/", "/log", "/logs", "/logs-2027/a", "//logs/", "logs/", "/a/logs/"] {
            assert!(!scope.allows(Right::Read, other), "{other:?}");
        }
        assert!(scope.allows(Right::Write, "/a") && !scope.allows(Right::Write, "/.runtime/a"));
        assert!(!scope.allows(Right::Run, "/logs/a"));
    }
}
