//! Keeping revoked devices out of a box.
//!
//! Every device has the fleet's password, and it cannot be changed. So once a filler knows of a revocation, it draws a
//! key for its boxes, and wraps that for each device that it still accepts, and for the fleet's root.

use std::collections::BTreeSet;

use floodline_api::DeviceId;
use floodline_fleet::{Authority, Enrolment, SecretKey};
use floodline_node::{Readers, random};
use serde::{Deserialize, Serialize};

type Key = [u8; 32];

#[derive(Serialize, Deserialize)]
pub struct Lock {
    /// The public half of a key that was used for this lock alone.
    ephemeral: Key,
    /// For each reader, a tag by which it finds its slot, and the box's key under a pad.
    slots: Vec<([u8; 8], Key)>,
    pub refused: BTreeSet<DeviceId>,
}

/// The tag and the pad of the reader that shares this secret with the lock.
fn slot(shared: &Key) -> ([u8; 8], Key) {
    let tag = blake3::derive_key("floodline 1 drive slot tag", shared);
    (std::array::from_fn(|at| tag[at]), blake3::derive_key("floodline 1 drive slot pad", shared))
}

fn xor(one: Key, other: Key) -> Key {
    std::array::from_fn(|at| one[at] ^ other[at])
}

impl Lock {
    /// Also returns the key that it holds. The filler can always open it.
    pub fn new(filler: &Enrolment, Readers { keys, refused }: Readers) -> (Self, Key) {
        let (key, ephemeral) = (random(), SecretKey::from(random::<32>()));
        let mut readers = BTreeSet::from_iter(keys);
        readers.extend(filler.fleet.root.exchange_key().into_iter().chain([filler.certificate.claims.link_key]));
        // A key of low order would share its secret with everybody.
        let secrets = readers.iter().map(|reader| ephemeral.agree(reader)).filter(|shared| *shared != [0; 32]);
        let slots = secrets.map(|shared| slot(&shared)).map(|(tag, pad)| (tag, xor(key, pad))).collect();
        (Self { ephemeral: ephemeral.link_key(), slots, refused }, key)
    }

    /// The fleet's key opens it for any device. For one that the filler refused, the flag beside that key must be set.
    pub fn open(&self, device: &Enrolment, fleet_key: Option<&(Authority, bool)>) -> Option<Key> {
        let certificate = &device.certificate;
        let mut numbers = certificate.sponsor().into_iter().chain([certificate.claims.device]);
        let is_refused = numbers.any(|number| self.refused.contains(&number));
        let root =
            fleet_key.filter(|(_, even_so)| *even_so || !is_refused).map(|(root, _)| root.agree(&self.ephemeral));
        [device.secret.agree(&self.ephemeral)].into_iter().chain(root).find_map(|shared| {
            let (tag, pad) = slot(&shared);
            self.slots.iter().find(|(found, _)| *found == tag).map(|&(_, wrapped)| xor(wrapped, pad))
        })
    }
}
