//! A randomized model of the rules for districts and cores, which journal/cores.md describes.
//!
//! Seven hubs and three phones write, meet, change district, lose their disks and are robbed. Then the faults stop, and the
//! hubs meet along one chain until nothing changes. The model shares no code with the replica.

mod model;

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{District, Hub, Phone, Rule, Rules, Verdict, ensure};

/// Each hub's camp and district, and whether it may vouch. The last is a border carrier, which is in no district of the others.
const HUBS: [(usize, District, bool); 7] =
    [(0, 0, true), (0, 0, true), (1, 1, true), (2, 1, false), (3, 2, true), (4, 2, true), (5, 3, true)];
const DISTRICTS: District = 3;
const ALL: usize = usize::MAX;
const WORLDS: u64 = 20_000;

struct World {
    hubs: Vec<Hub>,
    phones: Vec<Phone>,
}

impl World {
    fn between(&mut self, pair: [usize; 2], act: impl FnOnce(&Hub, &mut Hub) -> Verdict) -> Verdict {
        self.hubs.get_disjoint_mut(pair).map_or(Ok(()), |[from, to]| act(from, to))
    }

    fn take_a_step(&mut self, rng: &mut ChaCha8Rng) -> Verdict {
        let (phone, pair) = (rng.gen_range(0..self.phones.len()), [(); 2].map(|()| rng.gen_range(0..HUBS.len())));
        let (camp, few) = (rng.gen_range(0..HUBS.len() - 1), [1, 2, ALL][rng.gen_range(0..3)]);
        match rng.gen_range(0..70) {
            0..10 => self.phones[phone].write(),
            10..24 => self.phones[phone].visit(&mut self.hubs[camp])?,
            24..52 => self.between(pair, |from, to| from.feed(to, ALL, few, rng.gen_bool(0.5)))?,
            // The sender has let go of all but the end of its log.
            52..58 => self.between(pair, |from, to| from.feed(to, rng.gen_range(1..4), ALL, false))?,
            58..65 => self.between(pair, |from, to| from.give_bundle(to, rng.gen_range(0..4)))?,
            65..67 => self.hubs[camp].district = rng.gen_range(0..DISTRICTS),
            67..69 => self.hubs[pair[0]].wipe(),
            _ => self.between(pair, Hub::forge_for)?,
        }
        Ok(())
    }

    fn settle(&mut self, chain: &[usize]) -> Verdict {
        let progress = |world: &Self| world.hubs.iter().map(Hub::progress).sum::<usize>();
        let mut before = None;
        while before.replace(progress(self)) != Some(progress(self)) {
            self.phones.iter_mut().zip(&mut self.hubs).try_for_each(|(phone, hub)| phone.visit(hub))?;
            for pair in chain.windows(2).chain(chain.windows(2).rev()) {
                self.between([pair[0], pair[1]], |from, to| from.feed(to, ALL, ALL, true))?;
                self.between([pair[1], pair[0]], |from, to| from.feed(to, ALL, ALL, true))?;
            }
        }
        Ok(())
    }

    fn check_convergence(&self) -> Verdict {
        let surviving: BTreeSet<_> = self.hubs.iter().flat_map(|hub| &hub.shown).copied().collect();
        ensure(self.hubs.iter().all(|hub| hub.shown == surviving), "a surviving update never reaches some hub")?;
        let mut held_back = self.phones.iter().flat_map(|phone| &phone.writes).filter(|it| !surviving.contains(&it.id));
        ensure(!held_back.any(|update| self.hubs[0].meets(update)), "a write is held back, though its past survives")
    }
}

fn play(seed: u64, rules: Rules) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let hubs = HUBS.into_iter().enumerate().map(|(number, hub)| Hub::new(rules, number, hub)).collect();
    let mut world = World { hubs, phones: (0..3).map(Phone::new).collect() };
    for _ in 0..[25, 60, 100][rng.gen_range(0..3)] {
        world.take_a_step(&mut rng)?;
    }
    let mut chain = Vec::from_iter(0..HUBS.len());
    chain.shuffle(&mut rng);
    world.settle(&chain)?;
    world.check_convergence()
}

#[test]
fn the_rules_keep_causal_order_and_converge() {
    for seed in 0..WORLDS {
        assert_eq!(play(seed, Rules { without: None }), Ok(()), "in world {seed}");
    }
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    let (out_of_order, never_arrives) =
        ("a hub shows an update before its past", "a surviving update never reaches some hub");
    for (rule, harm) in [
        (CoresKeepTheirNeeds, out_of_order),
        (SegmentsDependOnCores, out_of_order),
        (CoresMeetNeeds, never_arrives),
        (UpdatesAreAppliedOnce, "a hub applies an update twice"),
        (UnvouchedSegmentsGoWhole, never_arrives),
        (VouchersAreOfTwoCamps, "one camp's devices forge an update"),
        (WritesWaitForTheirPast, out_of_order),
        (OnlyWholeSegmentsArePledged, "a receipt speaks of a write that its holder cannot prove"),
    ] {
        let breaks = |seed| play(seed, Rules { without: Some(rule) }) == Err(harm);
        assert!((0..WORLDS).any(breaks), "without {rule:?}, no world shows that {harm}");
    }
}
