//! Adds people who are erased to a world. Their texts share bundles with the world's other writes.

use rand::Rng;

use super::world::{Harm, World, tell};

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

/// A new person's erasure is both undone and confirmed, and the confirmation then meets a device that could misjudge it.
pub(super) fn cross_an_undo(world: &mut World, camp: &str) {
    let Some(confirmer) = world.device(|name, _| name.starts_with('s')) else { return };
    let its_camp = world.devices.iter().find(|(name, _)| *name == confirmer).and_then(|(_, camp)| camp.clone());
    let Some(orderer) = world.device(|name, at| name.starts_with('s') && at != its_camp.as_deref()) else { return };
    let witness = world.device(|name, _| !name.starts_with('h') && name != confirmer).unwrap_or(orderer.clone());
    let (writer, person, text) = (world.person(camp), format!("e{}", world.erasable), world.prose());
    tell!(world, "create {writer} {person} person name=Erasable_{} status=missing text={text}", world.erasable);
    world.erasable += 1;
    tell!(world, "wait 5s\nround\nround\nerase {orderer} {person}\nround\nround\nwait 5h");
    if world.harm < Harm::Passing || world.rng.gen_bool(0.3) {
        // The drive has the confirmation from its first filling, and the undo from its second.
        tell!(world, "confirm {confirmer} {person}\ndrive {confirmer}\nunerase {confirmer} {person}");
        return tell!(world, "drive {confirmer} {witness}");
    }
    // The undo reaches all but the confirmer's camp, which is switched off.
    let undoer = world.device(|name, at| name.starts_with('s') && at != its_camp.as_deref()).unwrap_or(orderer.clone());
    for (device, _) in world.devices.clone().iter().filter(|(_, at)| *at == its_camp) {
        tell!(world, "crash {device} 30h");
    }
    tell!(world, "wait 1m\nunerase {undoer} {person}\nround\nround\nwait 30h");
    tell!(world, "confirm {confirmer} {person}");
    if world.losses_left > 0 {
        world.losses_left -= 1;
        match world.pick(&["wipe", "wipe", "rollback", "rollback", "flip", "truncate"]) {
            // An older image of the orderer's whole disk is a known limit, which has an open story.
            "rollback" if witness == orderer && !world.keeps_mementos => tell!(world, "wipe {witness} 1s"),
            "rollback" => tell!(world, "rollback {witness} {}h", world.rng.gen_range(31..38)),
            fault => tell!(world, "{fault} {witness} 1s"),
        }
    }
    tell!(world, "wait 1m");
    match world.rng.gen_range(0..4) {
        0 => tell!(world, "drive {confirmer} {witness}"),
        1 => tell!(world, "meet {witness} {confirmer} 30s {}B\nwait 1m", world.between(500.0, 20_000.0)),
        _ => tell!(world, "pass {witness} {confirmer}"),
    }
}
