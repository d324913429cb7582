//! Names for devices, writers, updates and records.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A device's number within its fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DeviceId(pub u32);

/// One run of one device. A device cannot tell a restart from a restored old disk, so it draws a
/// new incarnation at every start, and can never reuse an update's id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub device: DeviceId,
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u32,
}

/// By device and then incarnation, compared as one number so that a binary search needs no branches.
impl Ord for Writer {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let number = |writer: &Self| u64::from(writer.device.0) << 32 | u64::from(writer.incarnation);
        number(self).cmp(&number(other))
    }
}

impl PartialOrd for Writer {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// An update's name. It reads `device-incarnation-seq` in JSON and for people, as in `12-9f3a01c4-7`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct UpdateId {
    pub writer: Writer,
    /// Counts from 1, and goes on from a device's last writer to its next, as far as the device remembers.
    pub seq: u32,
}

/// A record is named after the update that made it.
pub type RecordId = UpdateId;

/// Seconds since 1970 by some device's clock. It is shown to people, and decides nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
#[error("not a record or update id: one looks like 12-9f3a01c4-7")]
pub struct BadId;

impl UpdateId {
    /// Bytes that sort as ids do.
    pub fn to_key(self) -> [u8; 12] {
        let mut key = [0; 12];
        for (bytes, part) in key.chunks_mut(4).zip([self.writer.device.0, self.writer.incarnation, self.seq]) {
            bytes.copy_from_slice(&part.to_be_bytes());
        }
        key
    }

    pub fn from_key(key: &[u8]) -> Option<Self> {
        let part = |at: usize| Some(u32::from_be_bytes(key.get(at..at + 4)?.try_into().ok()?));
        Some(Self { writer: Writer { device: DeviceId(part(0)?), incarnation: part(4)? }, seq: part(8)? })
    }
}

impl fmt::Display for DeviceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for UpdateId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:08x}-{}", self.writer.device, self.writer.incarnation, self.seq)
    }
}

impl FromStr for UpdateId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let mut parts = text.split('-');
        let mut part = |radix| parts.next().and_then(|digits| u32::from_str_radix(digits, radix).ok()).ok_or(BadId);
        let id = Self { writer: Writer { device: DeviceId(part(10)?), incarnation: part(16)? }, seq: part(10)? };
        if parts.next().is_some() || id.seq == 0 { Err(BadId) } else { Ok(id) }
    }
}

impl Serialize for UpdateId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.writer, self.seq).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for UpdateId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(|(writer, seq)| Self { writer, seq })
        }
    }
}
