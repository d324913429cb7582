//! Putting what happened into words.

use std::fmt::Display;
use std::time::Duration;

use floodline_api::DeviceId;

use super::Judge;
use super::ledger::WriteNo;
use crate::history::{Change, Fate, Piece, View, What};

/// A piece on a disk, as a story names it.
#[derive(PartialEq)]
struct Stored<'h>(&'h Piece);

impl std::fmt::Debug for Stored<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if self.0.in_edition { f.write_str("Edition") } else { self.0.part.fmt(f) }
    }
}

impl Judge<'_> {
    pub(super) fn name(&self, device: DeviceId) -> &str {
        self.history.devices.get((device.0 as usize).wrapping_sub(1)).map_or("a stranger", |device| &device.name)
    }

    pub(super) fn names(&self, devices: impl Iterator<Item = DeviceId>) -> String {
        format!("[{}]", devices.map(|device| self.name(device)).collect::<Vec<_>>().join(" "))
    }

    pub(super) fn line(&self, at: Duration, device: DeviceId, words: impl Display) -> String {
        format!("{:>12.3} s  {:<4} {words}", at.as_secs_f64(), self.name(device))
    }

    pub(super) fn tell_write(&self, number: WriteNo) -> String {
        let (entry, write) = (&self.ledger.entries[number], self.ledger.entries[number].write);
        let changes = write.changes.iter().take(6).map(|(field, change)| match change {
            Change::Set(..) => format!("set {field}"),
            Change::Unset => format!("unset {field}"),
            Change::Add(amount) => format!("{field} {amount:+}"),
        });
        let changes = changes.collect::<Vec<_>>().join(", ");
        let does = match write.kind {
            Some(_) => format!("creates {}", write.id),
            None => format!("writes {} to {}", write.id, write.record),
        };
        self.line(entry.at, entry.device, format!("{does}: {changes}"))
    }

    pub(super) fn tell_view(&self, at: Duration, device: DeviceId, view: &View, complaint: impl Display) -> String {
        let copy = view.copy_of.map_or("its own".into(), |source| format!("{}'s", self.name(source)));
        let (record, extent, updates) = (view.record, view.extent, view.version.updates);
        self.line(at, device, format!("shows {copy} copy of {record} ({extent:?}, {updates} updates){complaint}"))
    }

    /// What has befallen a device since then, and the disks that any others have lost.
    pub(super) fn tell_fates(&self, device: DeviceId, since: Duration) -> Vec<String> {
        let events = self.history.events[..self.event].iter().filter(|event| event.at >= since && !event.at.is_zero());
        let lines = events.filter_map(|event| match &event.what {
            What::Befell(fate) if event.device == device || matches!(fate, Fate::Destroyed | Fate::DiskLost) => {
                Some(self.line(event.at, event.device, format!("{fate:?}")))
            }
            What::Ruled { on, revoked } => {
                let verb = if *revoked { "revokes" } else { "declares lost" };
                Some(self.line(event.at, event.device, format!("{verb} {}", self.name(*on))))
            }
            _ => None,
        });
        lines.collect()
    }

    /// A write, where it has been since, and how the story ends.
    pub(super) fn tell_travels(&self, number: WriteNo, device: DeviceId, ending: impl Display) -> Vec<String> {
        let entry = &self.ledger.entries[number];
        let parts = |rows: &[u32]| -> Vec<Stored> {
            let pieces = rows.iter().flat_map(|row| &self.history.rows[*row as usize]);
            pieces.filter(|piece| piece.id == entry.write.id).map(Stored).collect()
        };
        let mut story = self.tell_fates(entry.device, entry.at);
        for event in self.history.events[..=self.event].iter().filter(|event| event.at >= entry.at) {
            let words = match &event.what {
                What::Disk { gained, dropped, .. } => match (parts(gained), parts(dropped)) {
                    (gained, dropped) if gained == dropped => continue,
                    (gained, dropped) if dropped.is_empty() => format!("stores {gained:?}"),
                    (gained, dropped) if gained.is_empty() => format!("drops {dropped:?}"),
                    (gained, dropped) => format!("stores {gained:?}, and drops {dropped:?}"),
                },
                What::Carried { kind, gained, dropped } => match (parts(gained), parts(dropped)) {
                    (gained, dropped) if gained == dropped => continue,
                    (gained, dropped) if gained.is_empty() => format!("drops {dropped:?} as a {kind:?}"),
                    (gained, _) => format!("stores {gained:?} as a {kind:?}"),
                },
                What::Reached(id, stage) if *id == entry.write.id => format!("says {stage:?}"),
                _ => continue,
            };
            story.push(self.line(event.at, event.device, words));
        }
        story.insert(0, self.tell_write(number));
        story.push(self.line(self.now, device, ending));
        in_time_order(story)
    }

    /// How a write came to be in a device's past, and how the story ends.
    pub(super) fn tell_past(&self, device: DeviceId, number: WriteNo, ending: String) -> Vec<String> {
        let mut story = vec![self.tell_write(number)];
        let mut since = self.now;
        for (who, (learnt, at)) in self.pasts.explain(self.ledger, device, number) {
            let entry = &self.ledger.entries[learnt];
            if learnt != number {
                story.push(self.tell_write(learnt));
            }
            if (who, at) != (entry.device, entry.at) {
                story.push(self.line(at, who, format!("shows {} with {}", entry.write.record, entry.write.id)));
            }
            since = at;
        }
        story.extend(self.tell_fates(device, since));
        story.push(ending);
        in_time_order(story)
    }
}

/// Lines begin with their time, right-aligned.
fn in_time_order(mut story: Vec<String>) -> Vec<String> {
    story.sort_by(|a, b| a[..12].cmp(&b[..12]));
    story
}
