//! The regrow binary, and the local cluster launcher.
