//! The certificates of a fleet's enrolled devices.

use std::fmt;

use floodline_record::DeviceId;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Certificate;

/// A map from each device's number to its certificate, and it is encoded as one.
///
/// Routing looks up every holder of every bundle here. Founders are numbered from 1, so each is found by its index.
#[derive(Clone, Default)]
pub struct Members(Vec<Certificate>);

impl Members {
    fn position(&self, device: DeviceId) -> Result<usize, usize> {
        let index = (device.0 as usize).wrapping_sub(1);
        match self.0.get(index) {
            Some(founder) if founder.claims.device == device => Ok(index),
            _ => self.0.binary_search_by_key(&device, |member| member.claims.device),
        }
    }

    pub fn get(&self, device: &DeviceId) -> Option<&Certificate> {
        self.position(*device).ok().map(|index| &self.0[index])
    }

    pub fn contains_key(&self, device: &DeviceId) -> bool {
        self.position(*device).is_ok()
    }

    /// In order of device.
    pub fn values(&self) -> std::slice::Iter<'_, Certificate> {
        self.0.iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = &DeviceId> {
        self.0.iter().map(|member| &member.claims.device)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Replaces any certificate with the same number.
    pub fn insert(&mut self, certificate: Certificate) {
        match self.position(certificate.claims.device) {
            Ok(index) => self.0[index] = certificate,
            Err(index) => self.0.insert(index, certificate),
        }
    }

    pub fn remove(&mut self, device: &DeviceId) {
        self.0.retain(|member| member.claims.device != *device);
    }
}

impl Serialize for Members {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.keys().zip(self.values()))
    }
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Members {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map of certificates")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some((_, certificate)) = entries.next_entry::<DeviceId, _>()? {
            self.insert(certificate);
        }
        self.0.shrink_to_fit();
        Ok(self)
    }
}
