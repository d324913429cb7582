//! Adds people who are erased to a world. Their texts share bundles with the world's other writes.

use rand::Rng;

use super::world::{World, tell};

/// Takes some of the world's erasable people a step further. It comes before a burst, so that the burst's faults and cuts
/// land while the rulings and the tombstones are spreading.
pub(super) fn advance(world: &mut World, camp: &str) {
    let shelter =
        |world: &mut World| world.device(|name, _| name.starts_with('s')).unwrap_or(world.spared_shelter.clone());
    if world.erasable == 0 || world.rng.gen_bool(0.4) {
        let (writer, person, text) = (world.person(camp), world.erasable, world.prose());
        tell!(world, "create {writer} e{person} person name=Erasable_{person} status=missing text={text}\nwait 5s");
        world.erasable += 1;
    }
    for _ in 0..world.rng.gen_range(2..9) {
        let (person, device) = (world.rng.gen_range(0..world.erasable), world.person(camp));
        match world.rng.gen_range(0..16) {
            0..3 => tell!(world, "edit {device} e{person} notes={}\nwait 5s", world.prose()),
            3 => tell!(world, "read {device} e{person}"),
            4 => tell!(world, "fetch {device} e{person}"),
            5 => tell!(world, "search {device} Erasable {person}"),
            6..8 => tell!(world, "round"),
            8..10 => tell!(world, "erase {} e{person}", shelter(world)),
            10..12 => tell!(world, "confirm {} e{person}", shelter(world)),
            12 => tell!(world, "unerase {} e{person}", shelter(world)),
            _ => {
                tell!(world, "round\nerase {} e{person}\nround", shelter(world));
                (0..3).for_each(|_| tell!(world, "confirm {} e{person}", shelter(world)));
            }
        }
    }
}
