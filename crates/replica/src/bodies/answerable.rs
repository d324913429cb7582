//! Which of the bodies that are asked for are on this device.
//!
//! A carrier may know of thousands of asks, and makes an offer every few seconds. So it looks for each body once for each
//! version of the asker's notice, and is then told of the bodies that arrive.

use std::collections::BTreeMap;

use floodline_disk::Disk;
use floodline_record::{DeviceId, UpdateId};

use super::answers::is_worth_answering;
use super::{Answers, BodyStore};
use crate::gossip::state::{GossipState, Topic};
use crate::membership::Membership;

/// One version of one device's asks, in the notice's order, each with whether its body has been found here.
struct Asked {
    version: u64,
    bodies: Vec<(UpdateId, bool)>,
}

#[derive(Default)]
pub(crate) struct Answerable(BTreeMap<DeviceId, Asked>);

fn is_here(disk: &dyn Disk, body_store: &BodyStore, answers: &Answers, id: UpdateId) -> bool {
    answers.has_body(id) || body_store.has_body(disk, id)
}

impl Answerable {
    pub fn catch_up(
        &mut self,
        disk: &dyn Disk,
        gossip: &GossipState,
        body_store: &mut BodyStore,
        answers: &mut Answers,
    ) {
        let arrivals = body_store.arrivals.take().zip(answers.arrivals.take());
        self.0.retain(|&asker, it| arrivals.is_some() && it.version == gossip.version((Topic::Asks, asker)));
        for id in arrivals.into_iter().flat_map(|(held, answered)| held.into_iter().chain(answered)) {
            for Asked { bodies, .. } in self.0.values_mut() {
                if let Ok(index) = bodies.binary_search_by_key(&id, |&(id, _)| id) {
                    bodies[index].1 = true;
                }
            }
        }
        for (&asker, asks) in gossip.asks() {
            self.0.entry(asker).or_insert_with(|| Asked {
                version: gossip.version((Topic::Asks, asker)),
                bodies: asks.bodies.iter().map(|&id| (id, is_here(disk, body_store, answers, id))).collect(),
            });
        }
    }

    /// Those of a device's asks whose bodies have been found here, each with its index. Some may have been dropped since.
    pub fn found(&self, asker: DeviceId) -> impl Iterator<Item = (usize, UpdateId)> {
        let bodies = self.0.get(&asker).into_iter().flat_map(|asked| asked.bodies.iter().enumerate());
        bodies.filter_map(|(index, &(id, is_found))| is_found.then_some((index, id)))
    }

    /// The bodies that are asked for, and that this device cannot give.
    pub fn unanswered(
        &mut self,
        disk: &dyn Disk,
        (gossip, membership): (&GossipState, &Membership),
        body_store: &mut BodyStore,
        answers: &mut Answers,
    ) -> Vec<UpdateId> {
        self.catch_up(disk, gossip, body_store, answers);
        let asks = self.0.iter().filter(|&(&asker, _)| is_worth_answering(gossip, membership, asker));
        let bodies = asks.flat_map(|(_, asked)| &asked.bodies);
        bodies
            .filter(|&&(id, is_found)| !(is_found && is_here(disk, body_store, answers, id)))
            .map(|&(id, _)| id)
            .collect()
    }
}
