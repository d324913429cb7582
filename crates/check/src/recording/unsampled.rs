//! Recording the part of a moving device's past that a sample leaves out, and when it reaches the shelters on its way.

use std::collections::HashSet;
use std::time::Duration;

use floodline_api::{DeviceId, RecordId, Reply, Request, UpdateId, VersionView};
use floodline_fleet::Role;

use super::clients::views_in;
use super::{Recorder, lock};
use crate::history::{Owed, Unsampled, index};

impl Recorder {
    /// That device will move to that camp, whose shelter may lack what it has seen.
    pub fn expect_move(&mut self, device: &str, camp: &str) {
        let Some(&device) = self.by_name.get(device) else { return };
        self.movers.insert(device);
        let home = self.devices[index(device)].camp.as_deref();
        let shelters = self.devices.iter().zip(1..).filter(|(it, _)| it.role == Role::Shelter);
        let on_its_way = shelters.filter(|(it, _)| [Some(camp), home].contains(&it.camp.as_deref()));
        self.hosts.extend(on_its_way.map(|(_, id)| DeviceId(id)));
    }

    pub(super) fn note_unsampled_past(&self, at: Duration, device: DeviceId, request: &Request, reply: &Reply) {
        if !self.movers.contains(&device) {
            return;
        }
        let past = match (request, reply) {
            (Request::Create(_), Reply::Written(it)) => vec![(it.update, Owed::Update(it.update))],
            (Request::Edit(record, _), Reply::Written(it)) => vec![(*record, Owed::Update(it.update))],
            _ => views_in(reply)
                .into_iter()
                .flat_map(|view| {
                    let named = view.fields.values().flatten().filter_map(|value| value.by).map(Owed::Update);
                    let VersionView { updates, digest } = view.version;
                    named.chain([Owed::Version(updates, digest), Owed::AtLeast(updates)]).map(|owed| (view.id, owed))
                })
                .collect(),
        };
        for (record, owed) in past.into_iter().filter(|(record, _)| !self.follows(*record)) {
            let unsampled = &mut *lock(&self.unsampled);
            let past = unsampled.pasts.entry(device).or_default();
            // A read and an edit can be answered in one instant, and the judge needs their order.
            let earlier = past.range((record, Owed::Update(UpdateId::default()))..=(record, Owed::AtLeast(u32::MAX)));
            let at = earlier.fold(at, |at, (_, &then)| at.max(then + Duration::from_nanos(1)));
            past.entry((record, owed)).or_insert(at);
        }
    }

    pub(super) fn note_unsampled_row(&self, hash: u64, summaries: impl Iterator<Item = (RecordId, UpdateId)>) {
        let unsampled: Vec<_> = summaries.filter(|(record, _)| !self.follows(*record)).collect();
        if !unsampled.is_empty() && !self.hosts.is_empty() {
            lock(&self.unsampled).rows.insert(hash, unsampled.into());
        }
    }

    pub(super) fn note_unsampled_gain(&self, at: Duration, device: DeviceId, hash: u64) {
        if self.hosts.contains(&device) {
            let unsampled = &mut *lock(&self.unsampled);
            if unsampled.rows.contains_key(&hash) {
                unsampled.gains.entry(device).or_default().entry(hash).or_insert(at);
            }
        }
    }

    pub(super) fn take_unsampled(&self) -> Unsampled {
        let mut unsampled = std::mem::take(&mut *lock(&self.unsampled));
        self.hosts.iter().for_each(|&host| _ = unsampled.gains.entry(host).or_default());
        let gained: HashSet<_> = unsampled.gains.values().flat_map(|gains| gains.keys()).collect();
        unsampled.rows.retain(|hash, _| gained.contains(hash));
        unsampled
    }
}
