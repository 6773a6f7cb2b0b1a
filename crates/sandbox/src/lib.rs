//! The repeatable launcher.
