//! The log of who signed in, exported, changed an account or saw a protected person.
//!
//! Its events are desk rows, so they are encrypted and backed up with those. An event gives a person only by their
//! entry's id, so an erasure has nothing to take out of it.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use floodline_disk::{DiskError, Table};
use serde::{Deserialize, Serialize};

use crate::{DeskRows, Handle, Unavailable};

/// Followed by an event's place. Later events have lower places, so a scan begins with the newest.
pub(crate) const EVENTS: &[u8] = b"log/";
const COUNT: &[u8] = b"\0log/count";
/// A backup holds the whole log, and this many events take about 5 MB of it.
const MAX_EVENTS: u64 = 50_000;
/// A small disk has room for one event for each so many bytes of the desk's share.
const SHARE_FOR_AN_EVENT: u64 = 1024;
/// An open page asks for itself every few seconds, so an act that repeats is logged only once in this time.
const REPEATS_WITHIN: Duration = Duration::from_secs(3600);
const MAX_REMEMBERED: usize = 20_000;

/// Whether a desk row is one of the log's.
pub(crate) fn has_key(key: &[u8]) -> bool {
    key.starts_with(EVENTS) || key == COUNT
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    SignedIn,
    WrongPassword,
    AddedAccount,
    SetPassword,
    SetRole,
    RemovedAccount,
    PairedBrowser,
    UnpairedBrowser,
    Exported,
    Printed,
    FilledDrive,
    SawProtected,
    /// The device could not tell whether the person was protected.
    SawUnscreened,
    UsedApi,
}

impl Act {
    /// Events and exports have these names, so none may change.
    pub fn name(self) -> &'static str {
        match self {
            Self::SignedIn => "signed_in",
            Self::WrongPassword => "wrong_password",
            Self::AddedAccount => "added_account",
            Self::SetPassword => "set_password",
            Self::SetRole => "set_role",
            Self::RemovedAccount => "removed_account",
            Self::PairedBrowser => "paired_browser",
            Self::UnpairedBrowser => "unpaired_browser",
            Self::Exported => "exported",
            Self::Printed => "printed",
            Self::FilledDrive => "filled_drive",
            Self::SawProtected => "saw_protected",
            Self::SawUnscreened => "saw_unscreened",
            Self::UsedApi => "used_api",
        }
    }

    fn repeats(self) -> bool {
        matches!(self, Self::WrongPassword | Self::SawProtected | Self::SawUnscreened | Self::UsedApi)
    }
}

/// Who did something, where and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    /// In seconds since 1970.
    pub at: i64,
    /// The name of the device, since a laptop takes over the log of the one that it replaces.
    pub device: String,
    pub name: String,
    pub address: IpAddr,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessEvent {
    pub by: Actor,
    /// The name of an `Act`, which may be a later release's.
    pub act: String,
    /// An account, an entry's id or a path. It must never have anything from a record.
    pub subject: String,
    /// An account's new role, or else empty.
    pub detail: String,
}

impl Actor {
    pub fn did(&self, act: Act, subject: &str) -> AccessEvent {
        AccessEvent { by: self.clone(), act: act.name().into(), subject: subject.into(), detail: String::new() }
    }
}

impl DeskRows<'_> {
    /// Adds an event. Once the log is full, its oldest tenth makes way.
    pub fn log(&mut self, event: &AccessEvent) -> Result<(), DiskError> {
        // Places follow the time, so that two laptops' logs interleave, but a clock that is set back reorders nothing.
        let by_time = !((event.by.at.clamp(0, 1 << 40) as u64) << 16);
        let newest = self.events(0, 1).first().map(|(place, _)| (place >> 64) as u64);
        let order = newest.map_or(by_time, |newest| by_time.min(newest.saturating_sub(1)));
        let key = [EVENTS, &order.to_be_bytes(), &crate::random::<8>()].concat();
        self.put_reserved(&key, &postcard::to_stdvec(event).expect("an event always encodes"))?;
        let count = self.get(COUNT).and_then(|count| count.try_into().ok()).map_or(0, u64::from_be_bytes) + 1;
        match count > self.most_events() {
            true => self.trim_log(self.most_events() * 9 / 10),
            false => self.put_reserved(COUNT, &count.to_be_bytes()),
        }
    }

    /// Up to `limit` events with their places, newest first, from the place `from` on. One that is damaged is `None`.
    pub fn events(&self, from: u128, limit: usize) -> Vec<(u128, Option<AccessEvent>)> {
        let mut events = Vec::new();
        self.0.scan(Table::Desk, &[EVENTS, &from.to_be_bytes()].concat(), &mut |key, value| {
            let Some(place) = key.strip_prefix(EVENTS) else { return false };
            events.extend(place.try_into().map(|place| (u128::from_be_bytes(place), postcard::from_bytes(value).ok())));
            events.len() < limit
        });
        events
    }

    fn most_events(&self) -> u64 {
        (self.share() / SHARE_FOR_AN_EVENT).clamp(10, MAX_EVENTS)
    }

    /// Keeps the newest `most` events, and counts them afresh.
    fn trim_log(&mut self, most: u64) -> Result<(), DiskError> {
        let (mut count, mut oldest) = (0, Vec::new());
        self.scan(EVENTS, |key, _| {
            if count < most {
                count += 1
            } else {
                oldest.push(key.to_vec())
            }
            true
        });
        oldest.iter().for_each(|key| self.0.delete(Table::Desk, key));
        self.put_reserved(COUNT, &count.to_be_bytes())
    }

    /// Adds those of a backup's rows that are events. No event is ever changed, so two logs merge as sets do.
    pub(crate) fn merge_log(&mut self, rows: &[(Vec<u8>, Vec<u8>)]) -> Result<(), DiskError> {
        let mut has_grown = false;
        for (key, value) in rows.iter().filter(|(key, _)| key.starts_with(EVENTS)).take(self.most_events() as usize) {
            if self.get(key).is_none() {
                self.put_reserved(key, value)?;
                has_grown = true;
            }
        }
        if has_grown { self.trim_log(self.most_events()) } else { Ok(()) }
    }
}

type Repeat = (String, IpAddr, &'static str, String);

/// When each act that repeats was last logged.
#[derive(Default)]
pub(crate) struct RecentActs(Mutex<HashMap<Repeat, Instant>>);

impl RecentActs {
    fn lock(&self) -> MutexGuard<'_, HashMap<Repeat, Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Handle {
    pub fn actor(&self, name: &str, address: IpAddr) -> Actor {
        Actor { at: self.now().0, device: self.claims().name.clone(), name: name.into(), address }
    }

    /// Logs each act with its subject, and returns once they are synced. Show or send nothing if it fails.
    pub async fn log_acts(&self, by: &Actor, mut acts: Vec<(Act, String)>) -> Result<(), Unavailable> {
        let repeat = |(act, subject): &(Act, String)| (by.name.clone(), by.address, act.name(), subject.clone());
        let recent = &self.access.recent_acts;
        acts.retain(|act| recent.lock().get(&repeat(act)).is_none_or(|at| at.elapsed() >= REPEATS_WITHIN));
        if acts.is_empty() {
            return Ok(());
        }
        let events = Vec::from_iter(acts.iter().map(|(act, subject)| by.did(*act, subject)));
        let write = move |rows: &mut DeskRows| events.iter().try_for_each(|event| rows.log(event));
        match self.desk(write.clone()).await {
            Ok(written) => written?,
            // The write that finds the drive full fails. From then on the device keeps events in its `LogReserve`.
            Err(_) => self.desk(write).await??,
        }
        let mut recent = recent.lock();
        if recent.len() > MAX_REMEMBERED {
            recent.clear();
        }
        recent.extend(acts.iter().filter(|(act, _)| act.repeats()).map(|act| (repeat(act), Instant::now())));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;

    use super::*;
    use crate::DeskBackup;

    fn log(rows: &mut DeskRows, at: i64, subject: impl ToString) {
        let by = Actor { at, device: "desk".into(), name: "Noor".into(), address: [127, 0, 0, 1].into() };
        rows.log(&by.did(Act::Exported, &subject.to_string())).unwrap();
    }

    fn subjects(rows: &DeskRows) -> Vec<String> {
        rows.events(0, usize::MAX).into_iter().map(|(_, event)| event.unwrap().subject).collect()
    }

    #[test]
    fn a_full_log_drops_its_oldest_events_whatever_the_clock_does() {
        let mut disk = MemoryDisk::new(1 << 20);
        let rows = &mut DeskRows(&mut disk);
        (0..500).for_each(|n| log(rows, 1_000_000 - n * 3000, n));
        let kept = subjects(rows);
        assert!((57..=64).contains(&kept.len()) && rows.has_room_to_spare(), "{}", kept.len());
        assert_eq!(kept, Vec::from_iter((0..500).rev().take(kept.len()).map(|n| n.to_string())));
        assert_eq!(rows.events(rows.events(0, 2)[1].0, 1)[0].1.as_ref().unwrap().subject, "498");
    }

    #[test]
    fn a_backups_events_join_the_log_once_and_in_order() {
        let [mut lost, mut new] = [(); 2].map(|()| MemoryDisk::new(1 << 20));
        let (lost, new) = (&mut DeskRows(&mut lost), &mut DeskRows(&mut new));
        log(lost, 10, "first");
        let earlier = DeskBackup::make(lost).unwrap().unwrap();
        log(lost, 30, "third");
        log(new, 20, "second");
        earlier.restore(new).unwrap();
        DeskBackup::make(lost).unwrap().unwrap().restore(new).unwrap();
        assert_eq!(subjects(new), ["third", "second", "first"]);
    }
}
