//! Every device's latest asks, and who asks for each body.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_record::{DeviceId, UpdateId};

use super::Asks;

#[derive(Default)]
pub(super) struct Asking {
    by_asker: BTreeMap<DeviceId, Arc<Asks>>,
    /// It is built at the first question, which only a device that carries answers has.
    by_body: OnceCell<BTreeSet<(UpdateId, DeviceId)>>,
}

impl Asking {
    pub fn by_asker(&self) -> &BTreeMap<DeviceId, Arc<Asks>> {
        &self.by_asker
    }

    pub fn replace(&mut self, asker: DeviceId, after: Arc<Asks>) {
        let before = self.by_asker.insert(asker, after.clone()).unwrap_or_default();
        if let Some(by_body) = self.by_body.get_mut() {
            before.bodies.difference(&after.bodies).for_each(|&id| _ = by_body.remove(&(id, asker)));
            by_body.extend(after.bodies.difference(&before.bodies).map(|&id| (id, asker)));
        }
    }

    /// In order.
    pub fn askers_of(&self, body: UpdateId) -> impl Iterator<Item = DeviceId> {
        let by_body = self.by_body.get_or_init(|| {
            self.by_asker.iter().flat_map(|(&asker, asks)| asks.bodies.iter().map(move |&id| (id, asker))).collect()
        });
        by_body.range((body, DeviceId(0))..).map_while(move |&(id, asker)| (id == body).then_some(asker))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_askers_of_a_body_follow_the_notices() {
        let (mut rng, mut asking) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Asking::default());
        let body = |seq| UpdateId { seq, ..UpdateId::default() };
        for _ in 0..500 {
            let bodies = (0..rng.gen_range(0..8)).map(|_| body(rng.gen_range(0..12))).collect();
            asking.replace(DeviceId(rng.gen_range(1..6)), Arc::new(Asks { bodies, ..Asks::default() }));
            let id = body(rng.gen_range(0..12));
            let askers = asking.by_asker().iter().filter(|(_, asks)| asks.bodies.contains(&id));
            assert!(asking.askers_of(id).eq(askers.map(|(&asker, _)| asker)));
        }
    }
}
