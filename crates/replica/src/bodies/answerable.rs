//! Which of the bodies that are asked for are on this device.
//!
//! A carrier may know of thousands of asks, and makes an offer every few seconds. So it looks for each body once for each
//! version of the asker's notice, and is then told of the bodies that come and go.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_disk::Disk;
use floodline_record::{DeviceId, UpdateId};

use super::answers::is_worth_answering;
use super::{Answers, BodyStore};
use crate::gossip::state::{Asks, GossipState};
use crate::link::message::Load;
use crate::membership::Membership;

/// The size at which a body is offered before it has been compressed.
const TYPICAL_BODY_BYTES: u32 = 1500;

/// One version of one device's asks, in the notice's order, each with its body's size if that is here.
struct Asked {
    asks: Arc<Asks>,
    bodies: Vec<(UpdateId, Option<u32>)>,
}

#[derive(Default)]
pub(crate) struct Answerable(BTreeMap<DeviceId, Asked>);

/// The size at which a body is offered, if it is here.
fn bytes_here(disk: &dyn Disk, body_store: &BodyStore, answers: &Answers, id: UpdateId) -> Option<u32> {
    answers.bytes_to_send(Load::Body(id)).or_else(|| body_store.has_body(disk, id).then_some(TYPICAL_BODY_BYTES))
}

impl Answerable {
    pub fn catch_up(
        &mut self,
        disk: &dyn Disk,
        gossip: &GossipState,
        body_store: &mut BodyStore,
        answers: &mut Answers,
    ) {
        let changes = body_store.changed_bodies.take().zip(answers.changed_bodies.take());
        let is_latest = |asker: &DeviceId, asks: &Arc<Asks>| {
            gossip.asks().get(asker).is_some_and(|latest| Arc::ptr_eq(latest, asks))
        };
        self.0.retain(|asker, it| changes.is_some() && is_latest(asker, &it.asks));
        for id in changes.into_iter().flat_map(|(held, answered)| held.into_iter().chain(answered)) {
            for asker in gossip.askers_of(id) {
                if let Some(Asked { bodies, .. }) = self.0.get_mut(&asker)
                    && let Ok(index) = bodies.binary_search_by_key(&id, |&(id, _)| id)
                {
                    bodies[index].1 = bytes_here(disk, body_store, answers, id);
                }
            }
        }
        for (&asker, asks) in gossip.asks().iter().filter(|(_, asks)| !asks.bodies.is_empty()) {
            self.0.entry(asker).or_insert_with(|| Asked {
                asks: asks.clone(),
                bodies: asks.bodies.iter().map(|&id| (id, bytes_here(disk, body_store, answers, id))).collect(),
            });
        }
    }

    /// Those of a device's asks whose bodies are here, each with its index and its size.
    pub fn found(&self, asker: DeviceId) -> impl Iterator<Item = (usize, UpdateId, u32)> {
        let bodies = self.0.get(&asker).into_iter().flat_map(|asked| asked.bodies.iter().enumerate());
        bodies.filter_map(|(index, &(id, bytes))| Some((index, id, bytes?)))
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
        bodies.filter(|(_, bytes)| bytes.is_none()).map(|&(id, _)| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::{Shelter, Truck};

    use super::*;
    use crate::custody::release::{Grounds, permit};
    use crate::gossip::state::{Notice, Topic};
    use crate::link::LOCAL;
    use crate::meter::{self, Work};
    use crate::testbed::Testbed;

    #[test]
    fn a_thousand_asks_are_looked_up_once_and_then_only_for_the_bodies_that_come_and_go() {
        let (mut bed, id) = (Testbed::new(&[Truck, Shelter]), |seq| UpdateId { seq, ..UpdateId::default() });
        let (asker, asks) = (bed.devices[1].me.device, Asks { bodies: (0..1000).map(id).collect(), ..Asks::default() });
        let notice = Notice::sign(&bed.devices[1].enrolment.secret, (Topic::Asks, asker), 1, &asks);
        bed.devices[0].take_notice(LOCAL, notice.into()).unwrap();
        let crate::Replica { cx, gossip, body_store, answers, answerable, .. } = &mut bed.devices[0];
        let mut look = |disk: &dyn Disk, answers: &mut Answers| {
            let ((), work) = meter::counting(|| answerable.catch_up(disk, gossip, body_store, answers));
            (work[Work::RowRead], Vec::from_iter(answerable.found(asker)))
        };
        assert_eq!(look(&*cx.disk, answers), (1000, vec![]));
        answers.put(&mut *cx.disk, Load::Body(id(7)), &[0; 100]);
        assert_eq!(look(&*cx.disk, answers), (0, vec![(7, id(7), 101)]));
        answers.remove(&mut *cx.disk, permit(Load::Body(id(7)), Grounds::Cached(Truck)).unwrap());
        assert_eq!(look(&*cx.disk, answers), (1, vec![]));
    }
}
