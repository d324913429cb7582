//! A randomized model of the ordering rules for districts and editions, which journal/editions.md describes.
//!
//! Seven hubs and three phones write, meet, publish, change district and lose their disks. Then the faults stop, and the
//! hubs meet along one chain until nothing changes. The model shares no code with the replica.

mod model;

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{District, Hub, Phone, Rule, Rules, Verdict, VersionVector, ensure};

/// The last is a border carrier, which is in no district of the others.
const HUBS: [District; 7] = [0, 0, 1, 1, 2, 2, 3];
const DISTRICTS: District = 3;
/// One in each district. Hub 1 is a standby, which publishes only while there are faults.
const PUBLISHERS: [usize; 3] = [0, 2, 4];
const ALL: usize = usize::MAX;
const WORLDS: u64 = 20_000;

struct World {
    hubs: Vec<Hub>,
    phones: Vec<Phone>,
}

impl World {
    fn feed(&mut self, from: usize, to: usize, kept: usize, most: usize) -> Verdict {
        match self.hubs.get_disjoint_mut([from, to]) {
            Ok([from, to]) => from.feed(to, kept, most),
            Err(_) => Ok(()),
        }
    }

    fn take_a_step(&mut self, rng: &mut ChaCha8Rng, may_wipe: bool) -> Verdict {
        let (phone, hub) = (rng.gen_range(0..self.phones.len()), rng.gen_range(0..HUBS.len()));
        let (camp, few) = (rng.gen_range(0..HUBS.len() - 1), [1, 2, ALL][rng.gen_range(0..3)]);
        match rng.gen_range(0..74) {
            0..10 => self.phones[phone].write(),
            10..24 => self.phones[phone].visit(&mut self.hubs[camp])?,
            24..52 => self.feed(hub, rng.gen_range(0..HUBS.len()), ALL, few)?,
            // The sender has let go of all but the end of its log.
            52..58 => self.feed(hub, rng.gen_range(0..HUBS.len()), rng.gen_range(1..4), ALL)?,
            58..66 => self.hubs[[0, 1, 2, 4][rng.gen_range(0..4)]].publish(few)?,
            66..68 => self.hubs[camp].district = rng.gen_range(0..DISTRICTS),
            68..70 if may_wipe => self.hubs[hub].wipe(),
            70 => self.hubs[hub].age(),
            _ => self.phones[phone].hear_receipts(),
        }
        Ok(())
    }

    fn progress(&self) -> usize {
        self.hubs.iter().map(Hub::progress).sum()
    }

    /// Segments become overdue only when nothing else can happen.
    fn settle(&mut self, chain: &[usize]) -> Verdict {
        let home = |phone: &Phone| self.hubs.iter().position(|hub| hub.district == phone.district).unwrap_or(0);
        let homes: Vec<_> = self.phones.iter().map(home).collect();
        for _ in 0..200 {
            let before = self.progress();
            for (phone, &home) in self.phones.iter_mut().zip(&homes) {
                phone.visit(&mut self.hubs[home])?;
                phone.hear_receipts();
            }
            PUBLISHERS.iter().try_for_each(|&hub| self.hubs[hub].publish(ALL))?;
            for pair in chain.windows(2).chain(chain.windows(2).rev()) {
                self.feed(pair[0], pair[1], ALL, ALL)?;
                self.feed(pair[1], pair[0], ALL, ALL)?;
            }
            if self.progress() == before {
                self.hubs.iter_mut().for_each(Hub::age);
            }
            if self.progress() == before {
                return Ok(());
            }
        }
        Err("editions never stop")
    }

    fn check_convergence(&self) -> Verdict {
        let surviving: BTreeSet<_> = self.hubs.iter().flat_map(|hub| &hub.shown).copied().collect();
        let mut known = VersionVector::default();
        for hub in &self.hubs {
            ensure(hub.shown == surviving, "a surviving update never reaches some hub")?;
            ensure(hub.uncovered().next().is_none(), "a slice is never covered, and so floods the province")?;
            known.merge(&hub.known());
        }
        for phone in &self.phones {
            for update in &phone.writes {
                let (is_settled, has_past) = (phone.settled.contains(&update.id), known.covers(&update.needs));
                if !surviving.contains(&update.id) && (is_settled || !has_past) {
                    // It went with the disks, or its past did. The phone's later writes follow it.
                    break;
                }
                ensure(surviving.contains(&update.id), "a write is held back for ever, though its past survives")?;
                ensure(is_settled || !has_past, "a write never gets receipts")?;
            }
        }
        Ok(())
    }
}

fn play(seed: u64, rules: Rules, may_wipe: bool) -> Verdict {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World {
        hubs: HUBS.iter().enumerate().map(|(number, &district)| Hub::new(rules, number, district)).collect(),
        phones: (0..DISTRICTS).map(|district| Phone::new(rules, district.into(), district)).collect(),
    };
    for _ in 0..[25, 60, 100][rng.gen_range(0..3)] {
        world.take_a_step(&mut rng, may_wipe)?;
    }
    let mut chain = Vec::from_iter(0..HUBS.len());
    chain.shuffle(&mut rng);
    world.settle(&chain)?;
    world.check_convergence()
}

#[test]
fn the_rules_keep_causal_order_and_converge() {
    for seed in 0..WORLDS {
        assert_eq!(play(seed, Rules { without: None }, true), Ok(()), "in world {seed}");
    }
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    let (out_of_order, never_arrives) =
        ("a hub shows an update before its past", "a surviving update never reaches some hub");
    let (counted_twice, no_receipts) = ("a cache applies an update twice", "a write never gets receipts");
    for (rule, harm) in [
        (SlicesDependOnEditions, out_of_order),
        (OverdueSlicesLeaveTheirDistrict, never_arrives),
        (EditionsHaveVisitorsUpdates, never_arrives),
        (OnlyOwnEditionsCountAsCover, out_of_order),
        (GrownCutsArePublished, "a slice is never covered, and so floods the province"),
        (EditionsDependOnEditions, out_of_order),
        (CutsAreNotDependencies, never_arrives),
        (EachEditionClaimsOnlyItsOwnCut, "a cache goes backward"),
        (EachRunHasANewStream, out_of_order),
        (UpdatesAreAppliedOnce, "a hub applies an update twice"),
        (CutsAdmitSlices, never_arrives),
        (CutsAdmitWrites, no_receipts),
        (WritesWaitForTheirPast, out_of_order),
        (CachesMetByACutGetCopies, counted_twice),
        (CachesOlderThanASkipGetCopies, counted_twice),
        (MovedPhonesHandInAgain, no_receipts),
    ] {
        // A wipe could explain a missing receipt by itself.
        let breaks = |seed| play(seed, Rules { without: Some(rule) }, harm != no_receipts) == Err(harm);
        assert!((0..WORLDS).any(breaks), "without {rule:?}, no world shows that {harm}");
    }
}
