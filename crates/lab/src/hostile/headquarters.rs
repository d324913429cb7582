//! Gives a world of several districts a headquarters and a standby. Their links last from milliseconds to an hour, carry
//! from a few bytes to megabytes, and often all return at once.

use rand::Rng;
use rand::seq::SliceRandom;

use super::world::{World, tell};

/// They are not among the world's devices, so its bursts neither write on them nor move anybody there.
const FIRST: &str = "s98";
const STANDBY: &str = "s99";

pub(super) struct Headquarters {
    /// Those that can be dialled now.
    running: Vec<&'static str>,
    has_been_struck: bool,
}

impl Headquarters {
    pub fn found(world: &mut World) -> Self {
        tell!(world, "headquarters base {FIRST}\nheadquarters standby {STANDBY}");
        Self { running: vec![FIRST], has_been_struck: false }
    }

    /// Opens some links, which then last into whatever the story does next.
    pub fn flicker(&mut self, world: &mut World) {
        let together = world.rng.gen_bool(0.5);
        for _ in 0..world.pick(&[0, 1, 3, 6, 10]) {
            // One phone may be its camp's only way out.
            let (device, camp) = world.pick(&world.devices.clone());
            let way_out = camp.filter(|_| world.rng.gen_bool(0.7)).unwrap_or(device);
            let (shelter, millis) = (world.pick(&self.running), world.between(50.0, 3_600_000.0));
            let bytes = (millis as f64 * world.pick(&[0.02, 1.5, 30.0])).max(1.0) as u64;
            tell!(world, "meet {way_out} {shelter} {millis}ms {bytes}B");
            if !together {
                tell!(world, "wait {}ms", world.between(10.0, 120_000.0));
            }
        }
        if world.rng.gen_bool(0.3) {
            tell!(world, "wait {}ms", world.between(10.0, 60_000.0));
            self.strike(world);
        }
    }

    /// Its receipts count towards custody, so the loss of its disk is one of the world's losses.
    fn strike(&mut self, world: &mut World) {
        if self.has_been_struck || world.losses_left == 0 {
            return tell!(world, "{} {FIRST} {}ms", world.pick(&["crash", "power"]), world.between(10.0, 1e7));
        }
        (self.has_been_struck, world.losses_left) = (true, world.losses_left - 1);
        self.running.push(STANDBY);
        match world.pick(&["lose", "lose", "wipe", "rollback"]) {
            "lose" => {
                tell!(world, "lose {FIRST}");
                self.running.remove(0);
            }
            fault => tell!(world, "{fault} {FIRST} {}ms", world.between(10.0, 1e7)),
        }
    }

    /// In half of the worlds no link ever returns. In the rest some camps reach the standby at last, and must fill it.
    pub fn settle(self, world: &mut World) {
        if world.rng.gen_bool(0.5) {
            let camps = Vec::from_iter(world.camps.choose_multiple(&mut world.rng, 3).cloned());
            tell!(world, "linked {}", camps.join(" "));
        }
    }
}
