//! `client.toml`, and how a client finds one.

use std::{
    env, fs,
    io::{self, Write},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{self, Path, PathBuf},
};

use regrow_core::{ErrorKind, Result};
use regrow_proto::{Tls, Token};
use serde::{Deserialize, Serialize};

use crate::local_failure;

const HOW_TO_FIND_ONE: &str =
    "start one with `regrow up`, or set REGROW_CONFIG to a cluster's client.toml";

/// What a client needs to reach a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The coordinators, each as `host:port`.
    pub coordinators: Vec<String>,
    /// The file that holds the cluster's token.
    pub token_file: PathBuf,
    /// The cluster's `ca.pem`, or the folder that holds it. With it, the client speaks only TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
    /// The URL of the cluster's S3 endpoint, for tools that speak S3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3_endpoint: Option<String>,
    /// The folder of a cluster that `regrow up` started on this machine.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_dir: Option<PathBuf>,
}

impl Config {
    /// The name of the file in a cluster's folder.
    pub const FILE_NAME: &str = "client.toml";

    /// Reads the file that `REGROW_CONFIG` names, or else that of the cluster this user last started.
    pub fn discover() -> Result<Self> {
        Self::read(&Self::discover_path()?)
    }

    /// The file that [`discover`](Self::discover) reads.
    pub fn discover_path() -> Result<PathBuf> {
        match variable("REGROW_CONFIG") {
            Some(path) if path.is_dir() => Ok(path.join(Self::FILE_NAME)),
            Some(path) if path.exists() => Ok(path),
            Some(path) => Err(ErrorKind::Failed.because(format!(
                "REGROW_CONFIG names {}, which does not exist; set it to a cluster's client.toml",
                path.display()
            ))),
            None => follow(&pointer_path()?),
        }
    }

    /// The folder in which [`discover`](Self::discover) looks, even if it is gone.
    pub fn discover_folder() -> Option<PathBuf> {
        let remembered = || fs::read(pointer_path().ok()?).ok().map(std::ffi::OsString::from_vec);
        let path = variable("REGROW_CONFIG").or_else(|| remembered().map(PathBuf::from))?;
        if path.ends_with(Self::FILE_NAME) { path.parent().map(Path::to_owned) } else { Some(path) }
    }

    /// Makes the file at `path` the one that this user's clients discover.
    pub fn remember(path: &Path) -> Result<()> {
        let path = path::absolute(path).map_err(|error| local_failure("find", path, error))?;
        replace(&pointer_path()?, path.as_os_str().as_bytes())
    }

    /// Reads a file. Relative paths in it are relative to its folder.
    pub fn read(path: &Path) -> Result<Self> {
        let path = &path::absolute(path).map_err(|error| local_failure("find", path, error))?;
        let text = fs::read_to_string(path).map_err(|error| local_failure("read", path, error))?;
        let config: Self =
            toml::from_str(&text).map_err(|error| local_failure("understand", path, error))?;
        if config.coordinators.is_empty() {
            return Err(local_failure("use", path, "it names no coordinators"));
        }
        let folder = path.parent().unwrap_or(path);
        Ok(Self {
            s3_endpoint: config.s3_endpoint,
            coordinators: config.coordinators,
            token_file: folder.join(config.token_file),
            tls: config.tls.map(|path| folder.join(path)),
            cluster_dir: config.cluster_dir.map(|dir| folder.join(dir).components().collect()),
        })
    }

    /// Writes a file, which no reader sees half written.
    pub fn write(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self).map_err(|error| local_failure("write", path, error))?;
        replace(path, text.as_bytes())
    }

    /// Reads the cluster's token.
    pub fn token(&self) -> Result<Token> {
        let token = Token::read(&self.token_file);
        token.map_err(|error| ErrorKind::Unauthorized.because(error.to_string()))
    }

    /// Loads the `tls` setting, if there is one.
    pub fn tls(&self) -> Result<Option<Tls>> {
        let tls = Tls::of_client(self.tls.as_deref());
        tls.map_err(|error| ErrorKind::Failed.because(error.to_string()))
    }
}

fn variable(name: &str) -> Option<PathBuf> {
    env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from)
}

fn pointer_path() -> Result<PathBuf> {
    let state = variable("XDG_STATE_HOME").or_else(|| Some(env::home_dir()?.join(".local/state")));
    let why = "this user has no home folder; set REGROW_CONFIG to a cluster's client.toml";
    Ok(state.ok_or_else(|| ErrorKind::Failed.because(why))?.join("regrow/last-cluster"))
}

fn follow(pointer: &Path) -> Result<PathBuf> {
    let path = match fs::read(pointer) {
        Ok(bytes) => PathBuf::from(std::ffi::OsString::from_vec(bytes)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Err(
                ErrorKind::Failed.because(format!("no cluster is known; {HOW_TO_FIND_ONE}"))
            );
        }
        Err(error) => return Err(local_failure("read", pointer, error)),
    };
    if !path.exists() {
        return Err(ErrorKind::Failed.because(format!(
            "the cluster that you last started is gone ({} does not exist); {HOW_TO_FIND_ONE}. \
             `regrow down` stops any of its nodes that still run",
            path.display()
        )));
    }
    Ok(path)
}

fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || -> io::Result<()> {
        let path = path::absolute(path)?;
        let folder = path.parent().unwrap_or(&path);
        fs::create_dir_all(folder)?;
        let mut draft = crate::download::draft_in(folder)?;
        draft.write_all(bytes)?;
        draft.persist(&path)?;
        Ok(())
    };
    write().map_err(|error| local_failure("write", path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relative_paths_are_relative_to_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(Config::FILE_NAME);
        let coordinators = vec!["a:1".to_owned()];
        let config = Config {
            s3_endpoint: None,
            coordinators,
            token_file: "t".into(),
            tls: Some("c".into()),
            cluster_dir: Some(".".into()),
        };
        config.write(&path).unwrap();
        let read = Config::read(&path).unwrap();
        assert_eq!(read.token_file, folder.path().join("t"));
        assert_eq!(read.tls, Some(folder.path().join("c")));
        assert_eq!(read.cluster_dir.as_deref(), Some(folder.path()));
    }

    #[test]
    fn a_missing_or_removed_cluster_says_how_to_get_one() {
        let folder = tempfile::tempdir().unwrap();
        let pointer = folder.path().join("pointer");
        assert!(follow(&pointer).unwrap_err().message.contains("regrow up"));
        replace(&pointer, b"/no/such/client.toml").unwrap();
        assert!(follow(&pointer).unwrap_err().message.contains("/no/such/client.toml"));
    }
}
