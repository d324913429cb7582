//! Which shelters are headquarters, and where they can be dialled. The list is signed and passed on with the district map.

use std::collections::BTreeMap;

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

/// Of two entries for one device, the greater stands.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Entry {
    /// That of the map in which the addresses last changed.
    version: u64,
    addresses: Vec<String>,
}

/// A device that has once been listed stays a headquarters. One that is withdrawn has no address.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headquarters(BTreeMap<DeviceId, Entry>);

impl Headquarters {
    pub const NONE: &Self = &Self(BTreeMap::new());

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, device: DeviceId) -> bool {
        self.0.contains_key(&device)
    }

    /// Each headquarters with its addresses, as `host:port`.
    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, &[String])> {
        self.0.iter().map(|(&device, entry)| (device, &entry.addresses[..]))
    }

    pub(crate) fn set(&mut self, device: DeviceId, addresses: Vec<String>, version: u64) {
        self.0.insert(device, Entry { version, addresses });
    }

    pub(crate) fn has_news_for(&self, other: &Self) -> bool {
        self.0.iter().any(|(device, entry)| other.0.get(device) < Some(entry))
    }

    /// The latest entry for each device in any of these lists.
    pub fn merged<'a>(lists: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut merged = Self::default();
        for (&device, entry) in lists.into_iter().flat_map(|list| &list.0) {
            if merged.0.get(&device) < Some(entry) {
                merged.0.insert(device, entry.clone());
            }
        }
        merged
    }
}

#[cfg(test)]
mod tests {
    use floodline_record::Timestamp;

    use super::*;
    use crate::{Authority, DistrictMap, SignedMap};

    fn key() -> Authority {
        Authority::found("province", Timestamp(0), [1; 32])
    }

    fn addresses(map: &SignedMap) -> Vec<&str> {
        map.headquarters().iter().flat_map(|(_, addresses)| addresses).map(String::as_str).collect()
    }

    #[test]
    fn the_list_is_signed_and_outlasts_later_maps() {
        let mut key = key();
        key.list_headquarters(DeviceId(7), vec!["base:7351".into()], 10);
        let later = key.issue_map(DistrictMap::default());
        let mut read: SignedMap = postcard::from_bytes(&postcard::to_stdvec(&*later).unwrap()).unwrap();
        assert!(read.is_issued_by(&key.fleet.root));
        assert_eq!(addresses(&read), ["base:7351"]);
        read.headquarters.0.as_mut().unwrap().set(DeviceId(7), vec!["thief:7351".into()], 10);
        assert!(!read.is_issued_by(&key.fleet.root));
    }

    #[test]
    fn a_copy_of_the_key_that_has_not_heard_of_an_address_does_not_undo_it() {
        let [mut one, mut other] = [key(), key()];
        other.learn_map(one.list_headquarters(DeviceId(7), vec!["old:7351".into()], 10));
        let moved = one.list_headquarters(DeviceId(7), vec!["new:7351".into()], 20);
        let standby = other.list_headquarters(DeviceId(8), vec!["standby:7351".into()], 30);
        assert!(moved.has_news_for(&standby));
        other.learn_map(moved);
        assert_eq!(addresses(other.fleet.map.as_ref().unwrap()), ["new:7351", "standby:7351"]);
    }
}
