//! What a repaired device remembers having shown. It is held to that even in a new session, and its writes depend on it.

use std::collections::HashMap;
use std::rc::Rc;

use floodline_api::DeviceId;

use super::ledger::WriteNo;

#[derive(Default)]
pub struct Repairs(HashMap<DeviceId, Memory>);

#[derive(Default)]
struct Memory {
    /// Other devices' writes that it had shown on the disk that it last lost.
    shown: Rc<Vec<WriteNo>>,
    /// That disk has been repaired, and nobody has told the device to carry on.
    is_repaired: bool,
    /// The writes that it made in that state, each with what it remembered then.
    writes: Vec<(WriteNo, Rc<Vec<WriteNo>>)>,
}

impl Repairs {
    /// Damage is first recorded as a lost disk, and then as a repair when the device finds it.
    pub fn lose_disk(&mut self, device: DeviceId, mut shown: Vec<WriteNo>, is_repair: bool) {
        let memory = self.0.entry(device).or_default();
        if is_repair || memory.is_repaired {
            shown.extend(memory.shown.iter());
        }
        (memory.shown, memory.is_repaired) = (shown.into(), is_repair);
    }

    pub fn wrote(&mut self, device: DeviceId, number: WriteNo) {
        if let Some(memory) = self.0.get_mut(&device).filter(|memory| memory.is_repaired) {
            memory.writes.push((number, memory.shown.clone()));
        }
    }

    /// The device must now write its held-back writes again, without that past.
    pub fn carry_on(&mut self, device: DeviceId) {
        self.0.remove(&device);
    }

    /// What a repaired device's views must include, whatever the session.
    pub fn remembered_by(&self, device: DeviceId) -> &[WriteNo] {
        self.0.get(&device).filter(|memory| memory.is_repaired).map_or(&[], |memory| &memory.shown)
    }

    /// What a write of that device's depends on because of a repair.
    pub fn past_of(&self, device: DeviceId, number: WriteNo) -> &[WriteNo] {
        let writes = self.0.get(&device).map_or(&[][..], |memory| &memory.writes);
        writes.binary_search_by_key(&number, |&(write, _)| write).map_or(&[], |at| &writes[at].1)
    }

    /// The writes whose device remembered an update that `is_gone`.
    pub fn held_back(&self, is_gone: impl Fn(WriteNo) -> bool) -> impl Iterator<Item = WriteNo> {
        let writes = self.0.values().flat_map(|memory| &memory.writes);
        writes.filter(move |(_, shown)| shown.iter().any(|&earlier| is_gone(earlier))).map(|&(number, _)| number)
    }
}
