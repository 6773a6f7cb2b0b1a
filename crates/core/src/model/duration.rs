//! Durations as people write them, such as `1h 30m`. As a module it suits `#[serde(with)]`.

use std::time::Duration;

use humantime_serde::re::humantime;
pub use humantime_serde::serialize;
use serde::{Deserialize, Deserializer, de};

/// Longer ones could overflow a clock that they are added to.
pub(crate) const LONGEST: Duration = Duration::from_secs(1000 * 365 * 24 * 3600);
/// humantime panics on a sum that is just past the longest `Duration`. No text within these limits
/// comes near that.
const BYTES_MAX: usize = 100;
const DIGITS_PER_NUMBER_MAX: usize = 10;

/// The duration, or why `text` is none.
pub fn parse(text: &str) -> Result<Duration, String> {
    let digits = |number: &str| number.bytes().filter(u8::is_ascii_digit).count();
    let is_short = text.len() <= BYTES_MAX
        && text.split(char::is_alphabetic).all(|number| digits(number) <= DIGITS_PER_NUMBER_MAX);
    let why = match is_short.then(|| humantime::parse_duration(text)) {
        Some(Ok(duration)) if duration <= LONGEST => return Ok(duration),
        Some(Err(error)) => error.to_string(),
        Some(Ok(_)) | None => "it is too long".to_owned(),
    };
    Err(format!("{text:.BYTES_MAX$?} is not a duration such as \"90s\": {why}"))
}

/// Reads a string with [`parse`].
pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Duration, D::Error> {
    parse(&String::deserialize(from)?).map_err(de::Error::custom)
}
