//! Reading all that a shelter has into an archive.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use floodline_api::{EntryId, Erasure, ErasureState, Follow, Reading, RecordId, Reply, Request};

use super::format::{Line, Writer};
use crate::connection::{Connection, unexpected};
use crate::output::table;

/// What the archive lacks.
#[derive(Default)]
struct LeftOut {
    /// The records that lack a text or their create.
    partial: Vec<RecordId>,
    hidden: BTreeSet<RecordId>,
}

/// With no names.
fn erasures(device: &mut Connection) -> Result<Vec<Erasure>> {
    let Reply::Erasures(mut list) = device.ask(Request::Erasures)? else { return unexpected() };
    for erasure in &mut list.erasures {
        erasure.entries.iter_mut().for_each(|entry| entry.names.clear());
        erasure.stragglers.iter_mut().for_each(|straggler| straggler.names.clear());
    }
    Ok(list.erasures)
}

/// The feed has every record, even one whose create has not come, and none that is erased.
fn add_records(device: &mut Connection, archive: &mut Writer) -> Result<LeftOut> {
    let (mut follow, mut added, mut left_out) = (Follow::default(), BTreeSet::new(), LeftOut::default());
    loop {
        let Reply::Changes(page) = device.ask(Request::Changes(follow.clone()))? else { return unexpected() };
        ensure!(page.rewound == 0, "the shelter has lost updates meanwhile: try again once it has caught up");
        left_out.hidden.extend(page.erased);
        for mut view in page.records.into_iter().filter(|view| added.insert(view.id)) {
            let id = view.id;
            if !view.pending.is_empty() {
                view = match device.ask(Request::Read(id))? {
                    Reply::Reading(Reading::Whole(view) | Reading::Partial(view)) => view,
                    Reply::Reading(Reading::Erased) => {
                        left_out.hidden.insert(id);
                        continue;
                    }
                    _ => return unexpected(),
                };
            }
            if view.kind.is_none() || !view.pending.is_empty() {
                left_out.partial.push(id);
            }
            archive.add(Line::Record(view))?;
        }
        follow.cursor = Some(page.cursor);
        if !page.more {
            return Ok(left_out);
        }
    }
}

fn add_unplaced_writes(device: &mut Connection, archive: &mut Writer) -> Result<()> {
    for request in [|from| Request::HeldBack { from }, |from| Request::Stranded { from }] {
        let mut next = Some(0);
        while let Some(from) = next {
            let Reply::Stranded(page) = device.ask(request(from))? else { return unexpected() };
            page.writes.into_iter().try_for_each(|write| archive.add(Line::UnplacedWrite(write)))?;
            next = page.next;
        }
    }
    Ok(())
}

/// Returns the records that lack a text or their create. Whatever else it leaves out, an erasure in the archive names.
pub fn add_all(device: &mut Connection, archive: &mut Writer) -> Result<Vec<RecordId>> {
    let before = erasures(device)?;
    let LeftOut { partial, mut hidden } = add_records(device, archive)?;
    add_unplaced_writes(device, archive)?;
    let after = erasures(device)?;
    ensure!(after == before, "nothing was written, because the erasures changed meanwhile: repeat the command");
    for erasure in after {
        let entries = erasure.entries.iter().map(|it| &it.entry).chain(erasure.stragglers.iter().map(|it| &it.entry));
        let is_a_record = |entry: &&EntryId| entry.guest.is_none() && erasure.state != ErasureState::Undone;
        entries.filter(is_a_record).for_each(|entry| _ = hidden.remove(&entry.record));
        archive.add(Line::Erasure(erasure))?;
    }
    ensure!(
        hidden.is_empty(),
        "nothing was written, because these records are hidden, and no erasure lists them. Repeat the command, and erase \
         any that it names again:\n{}",
        table(hidden.iter().map(|id| [id.to_string()]))
    );
    Ok(partial)
}
