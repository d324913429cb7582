//! When this device last heard of each other one, and which release that one runs.
//!
//! It is all first-hand, so it costs no gossip. Any device notes those that it meets. A shelter also notes the writer of
//! each update that reaches it, and keeps its notes on disk. They are advice for people: no decision rests on them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodline_fleet::{Claims, Role};
use floodline_record::{DeviceId, Timestamp};
use floodline_replica::{Action, Release};

use crate::DeskRows;

/// Of the desk's rows. A key is this and a device's number.
const ROWS: &[u8] = b"\0last heard/";
/// A crash forgets this much. In a large fleet each save rewrites most of the rows' pages, so it must be rare.
const SAVE_EVERY_S: u64 = 15 * 60;
/// An idle link shows that its peer is there only while this device is awake, which it checks this often.
const CHECK_AWAKE_EVERY_S: u64 = 30;
/// A link that died during a sleep has been found dead this long after waking.
const DEAD_LINKS_CLOSE_WITHIN_S: i64 = 120;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Note {
    pub at: Timestamp,
    pub release: Option<Release>,
    pub is_unprotected: bool,
    /// How many links and beacons show that it is in range now.
    presences: u32,
    is_unsaved: bool,
}

impl Note {
    pub fn is_in_range(&self) -> bool {
        self.presences > 0
    }
}

#[derive(Default)]
struct State {
    notes: HashMap<DeviceId, Note>,
    saved_at: Option<Timestamp>,
    awake_at: Option<Timestamp>,
    /// When the last sleep began and ended.
    sleep: Option<(Timestamp, Timestamp)>,
}

/// Clones share their notes.
#[derive(Clone)]
pub struct LastHeard {
    me: DeviceId,
    is_shelter: bool,
    state: Arc<Mutex<State>>,
}

impl LastHeard {
    pub fn new(me: &Claims) -> Self {
        Self { me: me.device, is_shelter: me.role == Role::Shelter, state: Arc::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn of(&self, device: DeviceId) -> Option<Note> {
        self.state().notes.get(&device).copied()
    }

    /// A replica has been opened, so any links of the last one are gone.
    pub fn open(&self, rows: &DeskRows) {
        let notes = &mut self.state().notes;
        notes.values_mut().for_each(|note| note.presences = 0);
        if !self.is_shelter {
            return;
        }
        rows.scan(ROWS, |key, value| {
            if let (Ok(number), Ok(((at, release), rest))) =
                (key[ROWS.len()..].try_into(), postcard::take_from_bytes(value))
            {
                // Earlier releases wrote nothing after the release.
                let note = Note { at, release, is_unprotected: rest == [1], ..Note::default() };
                notes.entry(DeviceId(u32::from_be_bytes(number))).or_insert(note);
            }
            true
        });
    }

    pub async fn watch_for_sleep(self) {
        loop {
            self.state().note_awake(crate::wall_clock());
            tokio::time::sleep(Duration::from_secs(CHECK_AWAKE_EVERY_S)).await;
        }
    }

    pub fn note(&self, action: &Action, now: Timestamp) {
        match *action {
            Action::Present { device, release, is_unprotected } => {
                let mut state = self.state();
                let note = state.notes.entry(device).or_default();
                let presences = note.presences + 1;
                *note = Note { at: now, release: Some(release), is_unprotected, presences, is_unsaved: true };
            }
            Action::Absent(device) => {
                let mut state = self.state();
                let linked_until = state.linked_until(now);
                if let Some(note) = state.notes.get_mut(&device) {
                    let at = linked_until.max(note.at).min(now);
                    *note = Note { at, presences: note.presences.saturating_sub(1), is_unsaved: true, ..*note };
                }
            }
            Action::News(ref updates) if self.is_shelter => {
                let mut state = self.state();
                for update in updates.iter().filter(|update| update.id.writer.device != self.me) {
                    state.note_write(update.id.writer.device, update.at, now);
                }
            }
            _ => {}
        }
    }

    /// Adds the notes that have changed to the commit that is about to be made, if they are due.
    pub fn save(&self, rows: &mut DeskRows, now: Timestamp, is_stopping: bool) {
        let mut state = self.state();
        let is_due = is_stopping || state.saved_at.get_or_insert(now).0.abs_diff(now.0) >= SAVE_EVERY_S;
        if !self.is_shelter || !is_due {
            return;
        }
        state.saved_at = Some(now);
        for (device, note) in state.notes.iter_mut().filter(|(_, note)| note.is_unsaved || note.is_in_range()) {
            if !rows.has_room_to_spare() {
                return;
            }
            if note.is_in_range() {
                note.at = now;
            }
            let value =
                postcard::to_stdvec(&(note.at, note.release, note.is_unprotected)).expect("a note always encodes");
            note.is_unsaved = rows.put(&[ROWS, &device.0.to_be_bytes()].concat(), &value).is_err();
        }
    }
}

impl State {
    fn note_awake(&mut self, now: Timestamp) {
        (self.sleep, self.awake_at) = (self.last_sleep(now), Some(now));
    }

    fn last_sleep(&self, now: Timestamp) -> Option<(Timestamp, Timestamp)> {
        let has_missed_a_check = |awake_at: &Timestamp| now.0 - awake_at.0 >= 2 * CHECK_AWAKE_EVERY_S as i64;
        self.awake_at.filter(has_missed_a_check).zip(Some(now)).or(self.sleep)
    }

    /// When a link that has just closed was last known to work.
    fn linked_until(&self, now: Timestamp) -> Timestamp {
        let sleep = self.last_sleep(now).filter(|(_, woke)| now.0 - woke.0 < DEAD_LINKS_CLOSE_WITHIN_S);
        sleep.map_or(now, |(began, _)| began)
    }

    /// A write is dated by its writer's clock, but cannot have been made after it arrived.
    fn note_write(&mut self, writer: DeviceId, at: Timestamp, now: Timestamp) {
        let note = self.notes.entry(writer).or_default();
        if at.min(now) > note.at {
            (note.at, note.is_unsaved) = (at.min(now), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;

    const PHONE: DeviceId = DeviceId(2);
    const RELEASE: Release = Release::Numbered([0, 2, 1]);

    fn shelter() -> LastHeard {
        LastHeard { me: DeviceId(1), is_shelter: true, state: Arc::default() }
    }

    #[test]
    fn a_crash_during_a_long_link_forgets_only_the_time_since_the_last_save() {
        let (heard, mut disk) = (shelter(), MemoryDisk::new(1 << 20));
        let rows = &mut DeskRows::on(&mut disk);
        for _link in 0..2 {
            heard.note(&Action::Present { device: PHONE, release: RELEASE, is_unprotected: false }, Timestamp(0));
        }
        heard.note(&Action::Absent(PHONE), Timestamp(5));
        assert!(heard.of(PHONE).unwrap().is_in_range());
        (0..2000).for_each(|second| heard.save(rows, Timestamp(second), false));

        let restarted = shelter();
        restarted.open(rows);
        assert_eq!(restarted.of(PHONE), Some(Note { at: Timestamp(1800), release: Some(RELEASE), ..Note::default() }));
    }

    #[test]
    fn a_phone_that_went_during_a_sleep_was_last_heard_before_it() {
        let (night, morning) = (vec![0, 30], Vec::from_iter([0, 30].into_iter().chain((9000..9200).step_by(30))));
        for (checks, closed, expected) in
            [(&night[..], 40, 40), (&night, 9000, 30), (&morning[..3], 9010, 30), (&morning, 9200, 9200)]
        {
            let heard = shelter();
            heard.note(&Action::Present { device: PHONE, release: RELEASE, is_unprotected: false }, Timestamp(0));
            checks.iter().for_each(|&at| heard.state().note_awake(Timestamp(at)));
            heard.note(&Action::Absent(PHONE), Timestamp(closed));
            assert_eq!(heard.of(PHONE).unwrap().at, Timestamp(expected));
        }
    }

    #[test]
    fn neither_a_late_write_nor_a_fast_clock_gives_a_wrong_time() {
        let mut state = State::default();
        for (written, arrived, expected) in [(50, 100, 50), (10, 200, 50), (9999, 300, 300)] {
            state.note_write(PHONE, Timestamp(written), Timestamp(arrived));
            assert_eq!(state.notes[&PHONE].at, Timestamp(expected));
        }
    }
}
