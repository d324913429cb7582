//! Joins the tray of a backup to the one here.
//!
//! A restore only sets the backup's rows down beside the tray, since phones may have handed the same drafts in again,
//! and staff may have dealt with them. Each draft ends up with its latest version, once, whichever came first.

use std::collections::BTreeSet;

use floodline_node::DeskBackup;

use super::ledger::{self, LATEST, Latest};
use super::{Submission, Ticket, WAITING, waiting};
use crate::problem::Outcome;
use crate::rows::Rows;

/// A row is deleted only once it has been merged, so this can fail for lack of room and be repeated.
pub fn merge(rows: &mut Rows) -> Outcome<()> {
    let restored = rows.keys(DeskBackup::RESTORED_TRAY);
    if restored.is_empty() {
        return Ok(());
    }
    let mut here: BTreeSet<_> = waiting(rows).iter().map(|ticket| ticket.version(rows)).collect();
    let merged = restored.iter().try_for_each(|rest| merge_row(rows, rest, &mut here));
    for ticket in waiting(rows) {
        let (draft, version) = ticket.version(rows);
        let is_outdated = ledger::get(rows, &draft).is_some_and(|latest| latest.closes(version));
        if is_outdated && super::is_unclaimed(rows, &ticket) {
            rows.delete(&ticket.row());
        }
    }
    merged
}

fn merge_row(rows: &mut Rows, rest: &str, here: &mut BTreeSet<(String, u32)>) -> Outcome<()> {
    let row = format!("{}{rest}", DeskBackup::RESTORED_TRAY);
    if let Some(((_, draft), theirs)) = rest.split_once(LATEST).zip(rows.get::<Latest>(&row)) {
        let latest = ledger::get(rows, draft).map_or(theirs.clone(), |ours| ours.merge(theirs));
        ledger::put(rows, draft, &latest)?;
    } else if let Some(((_, ticket), submission)) = rest.split_once(WAITING).zip(rows.get::<Submission>(&row)) {
        let ticket = Ticket(ticket.into());
        let version = ticket.version_given(|| submission.first_key.clone());
        if !here.contains(&version) {
            // The retry key of an acceptance means nothing to another store.
            rows.put(&ticket.row(), &Submission { acceptance: None, is_recovered: true, ..submission })?;
            here.insert(version);
        }
    }
    rows.delete(&row);
    Ok(())
}
