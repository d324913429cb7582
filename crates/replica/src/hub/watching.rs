//! An invariant that spans two devices: a cache keeps only what its hub watches.
//!
//! A copy that the hub does not watch is never updated, though the cache goes on calling it exact. Neither device can see
//! that by itself, so the simulator compares the two.

use floodline_record::{DeviceId, RecordId};

use super::Hub;
use super::subscription::Subscription;
use crate::member::{Cache, Pinning};

/// One device's side of it, both as a member and as a hub.
pub struct Watching<'a> {
    pub(crate) device: DeviceId,
    pub(crate) cache: &'a Cache,
    /// With the fingerprint of the subscription.
    pub(crate) subscribed_to: Option<(DeviceId, [u8; 8])>,
    pub(crate) as_hub: &'a Hub,
}

impl Watching<'_> {
    /// The device that this one's cache follows, which may be itself.
    pub fn hub(&self) -> Option<DeviceId> {
        self.subscribed_to.map(|(hub, _)| hub)
    }

    /// A record that this device keeps as exact and `hub` does not watch, among the first `most` in the cache.
    /// Nothing can be told while a refresh is on its way.
    pub fn find_unwatched(&self, hub: &Watching, most: usize) -> Option<RecordId> {
        let link = hub.as_hub.link_to(self.device)?;
        let member = &hub.as_hub.members[&link];
        let is_level = matches!(&member.subscription, Subscription::Live(feed) if feed.vector == self.cache.cut.vector);
        if !is_level || self.subscribed_to != Some((hub.device, member.subscribed_with)) {
            return None;
        }
        // The answer stands until the cache keeps other records, or the hub drops one of this member's watches.
        let (watchers, checked_against) = (&hub.as_hub.watchers, &self.cache.found_watched);
        if checked_against.get() == Some(hub.device) && watchers.found_watched.borrow().contains(&link) {
            return None;
        }
        let is_exact = |id| matches!(self.cache.pinning(id), Some(Pinning::Exact | Pinning::Lent));
        let unwatched = self.cache.with_leases().take(most).find(|&id| !watchers.contains(&(id, link)) && is_exact(id));
        checked_against.set(unwatched.is_none().then_some(hub.device));
        watchers.found_watched.borrow_mut().insert(link);
        unwatched
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::Record;
    use serde_json::json;

    use super::*;
    use crate::Millis;
    use crate::testbed::Testbed;

    #[test]
    fn a_cache_that_was_found_to_be_watched_is_compared_again_when_either_side_changes() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        bed.gather();
        let own = bed.create(1, json!({"name": "Ana Ruiz"}));
        bed.wait(Millis::minutes(2));
        let unwatched = |bed: &Testbed| bed.devices[1].watching().find_unwatched(&bed.devices[0].watching(), 9);
        let link = bed.devices[0].hub.link_to(own.writer.device).unwrap();
        assert_eq!(unwatched(&bed), None);
        bed.devices[0].hub.watchers.remove(&(own, link));
        assert_eq!([unwatched(&bed), unwatched(&bed)], [Some(own); 2]);
        bed.devices[0].hub.watchers.insert((own, link));
        assert_eq!(unwatched(&bed), None);

        let (phone, other) = (&mut bed.devices[1], RecordId { seq: own.seq + 1, ..own });
        phone.cache.keep(&mut *phone.cx.disk, other, Pinning::Exact, &Record::default());
        assert_eq!(unwatched(&bed), Some(other));
    }
}
