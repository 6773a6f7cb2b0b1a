//! Byte counts, byte rates and the coordinator's time.

use std::{
    fmt,
    iter::Sum,
    ops::{Add, AddAssign, Sub, SubAssign},
    str::FromStr,
    time::Duration,
};

use serde::{Deserialize, Deserializer, Serialize, de};

/// A number of bytes. In text it is a number, or a string such as `"1GiB"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct ByteCount(pub u64);

impl ByteCount {
    /// No bytes.
    pub const ZERO: Self = Self(0);

    /// `count` times 1,024 bytes.
    pub const fn kib(count: u64) -> Self {
        Self(count << 10)
    }

    /// `count` times 1,024 KiB.
    pub const fn mib(count: u64) -> Self {
        Self(count << 20)
    }

    /// `count` times 1,024 MiB.
    pub const fn gib(count: u64) -> Self {
        Self(count << 30)
    }

    /// The difference, or zero if `other` is larger.
    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// This many bytes times `factor`, rounded down.
    pub fn scaled(self, factor: f64) -> Self {
        Self((self.0 as f64 * factor) as u64)
    }
}

impl Add for ByteCount {
    type Output = Self;

    // Sizes come from outside, so a sum must not panic however large they are.
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl AddAssign for ByteCount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for ByteCount {
    fn sub_assign(&mut self, other: Self) {
        *self = self.saturating_sub(other);
    }
}

impl Sum for ByteCount {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::ZERO, Add::add)
    }
}

impl fmt::Display for ByteCount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bytesize::ByteSize(self.0).fmt(formatter)
    }
}

impl FromStr for ByteCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = text.parse::<bytesize::ByteSize>();
        size.map(|size| Self(size.0)).map_err(|_| format!("`{text}` is not a size such as 512MiB"))
    }
}

impl<'de> Deserialize<'de> for ByteCount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        number_or_text(deserializer, Self)
    }
}

/// Bytes a second. In text it is a number, or a string such as `"100MB/s"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ByteRate(pub u64);

impl ByteRate {
    /// The rate that moves `bytes` in `time`.
    pub fn of(bytes: ByteCount, time: Duration) -> Self {
        Self((bytes.0 as f64 / time.as_secs_f64().max(1e-9)) as u64)
    }

    /// How long `bytes` take at this rate.
    pub fn time_for(self, bytes: ByteCount) -> Duration {
        Duration::try_from_secs_f64(bytes.0 as f64 / self.0.max(1) as f64).unwrap_or(Duration::MAX)
    }

    /// How many bytes this rate moves in `time`.
    pub fn bytes_in(self, time: Duration) -> ByteCount {
        ByteCount(self.0).scaled(time.as_secs_f64())
    }
}

impl fmt::Display for ByteRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/s", bytesize::ByteSize(self.0).display().si())
    }
}

impl FromStr for ByteRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim_end_matches("/s").parse::<ByteCount>() {
            Ok(count) if count.0 > 0 => Ok(Self(count.0)),
            _ => Err(format!("`{text}` is not a rate such as 100MB/s")),
        }
    }
}

impl<'de> Deserialize<'de> for ByteRate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        number_or_text(deserializer, Self)
    }
}

fn number_or_text<'de, D, T>(deserializer: D, from_number: fn(u64) -> T) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err = String>,
{
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a number of bytes, or a string such as \"512MiB\"")]
    enum Written {
        Number(u64),
        Text(String),
    }

    if !deserializer.is_human_readable() {
        return u64::deserialize(deserializer).map(from_number);
    }
    match Written::deserialize(deserializer)? {
        Written::Number(number) => Ok(from_number(number)),
        Written::Text(text) => text.parse().map_err(de::Error::custom),
    }
}

/// A time of day by a leader's clock. It is shown to people and to their tools, and decides only
/// when a token expires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime {
    /// The time since the start of 1970, in UTC.
    pub unix_millis: u64,
}

impl WallTime {
    /// The time since the start of 1970, in UTC.
    pub fn since_unix_epoch(self) -> Duration {
        Duration::from_millis(self.unix_millis)
    }
}

/// How long the cluster has had a leader, summed over all leaders. It never goes back and does not
/// depend on any wall clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    micros: u64,
}

impl Moment {
    /// The moment as a number that sorts as moments do.
    pub fn as_micros(self) -> u64 {
        self.micros
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        let micros = u64::try_from(time.as_micros()).unwrap_or(u64::MAX);
        Self { micros: self.micros.saturating_add(micros) }
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// The time since `earlier`, or zero if it is later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_rates_parse_with_their_units() {
        assert_eq!("1GiB".parse(), Ok(ByteCount::gib(1)));
        assert_eq!("100MB/s".parse(), Ok(ByteRate(100_000_000)));
        assert!("0MB/s".parse::<ByteRate>().is_err());
        assert!("lots".parse::<ByteCount>().is_err());
    }
}
