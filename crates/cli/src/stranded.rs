//! `floodline stranded`: the writes that follow one lost to disk damage, and making new writes of them.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};
use clap::Args;
use floodline_api::{Create, Edit, Refusal, Reply, Request, StrandedWrite, UpdateId};
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count};
use crate::showing;

const NONE: &str = "No write is stranded here.";
const WARNING: &str = "If the lost write turns up on some carrier, the old writes will appear as well as the new, and \
    amounts will count twice. So write them again only after this device has been back in its camp for a few passes.";

#[derive(Args)]
pub struct Stranded {
    /// Make a new write of each, in order. Running it again does not write them twice
    #[arg(long, long_help = format!("Make a new write of each, in order. {WARNING}"))]
    write_again: bool,
}

impl Stranded {
    pub fn run(self, device: &mut Connection, output: Output) -> Result<()> {
        let (mut writes, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let Reply::Stranded(page) = device.ask(Request::Stranded { from })? else { return unexpected() };
            writes.extend(page.writes);
            next = page.next;
        }
        match self.write_again {
            true => write_again(writes, device, output),
            false => output.show(&writes, || listing(&writes)),
        }
    }
}

fn listing(writes: &[StrandedWrite]) -> String {
    let entry = |write: &StrandedWrite| {
        let what = write.kind.map_or(format!("edit to {}", write.record), |kind| showing::kind(Some(kind)).into());
        let about = write.about.map(|about| format!(" about {about}")).unwrap_or_default();
        let again = write.written_again.map(|new| format!(", written again as {new}")).unwrap_or_default();
        format!("{}: {what}{about}{again}\n{}", write.update, showing::changes(&write.changes))
    };
    let advice = match writes.iter().filter(|write| write.written_again.is_none()).count() {
        _ if writes.is_empty() => NONE.into(),
        0 => "They have all been written again.".into(),
        left => format!(
            "Nobody can read {}, because an earlier one was lost to disk damage. \
            `floodline stranded --write-again` makes new writes of them.\n{WARNING}",
            count(left as u64, "write")
        ),
    };
    writes.iter().map(entry).chain([advice]).collect()
}

/// Says what it has done as it goes, since the device may fill up on the way.
fn write_again(writes: Vec<StrandedWrite>, device: &mut Connection, output: Output) -> Result<()> {
    eprintln!("{}", if writes.is_empty() { NONE.into() } else { format!("warning: {WARNING}") });
    let (mut renamed, mut refused) = (BTreeMap::new(), 0);
    for write in writes {
        let old = write.update;
        match device.ask(request(write, &renamed)) {
            Ok(Reply::Written(written)) => {
                let (new, retried) = (written.update, written.retried);
                renamed.insert(old, new);
                let note = if retried { " (done before)" } else { "" };
                output
                    .show(&json!({"old": old, "new": new, "retried": retried}), || format!("{old} -> {new}{note}"))?;
            }
            Ok(_) => return unexpected(),
            Err(error) => match error.downcast_ref() {
                // Such as an amount for a field that only the lost write made a count. It need not hold up the rest.
                Some(Refusal::Invalid(_)) => {
                    output.fail(&anyhow!("{old} was not written again: {error}"));
                    refused += 1;
                }
                Some(Refusal::CatchingUp) => {
                    bail!("{error}. If it has, add --new-session: your session remembers the stranded writes")
                }
                _ => return Err(error),
            },
        }
    }
    if refused > 0 {
        bail!("{} could not be written again: see `floodline stranded`", count(refused, "write"));
    }
    Ok(())
}

/// The same write, naming the new ids of those that have been written again before it.
fn request(write: StrandedWrite, renamed: &BTreeMap<UpdateId, UpdateId>) -> Request {
    let StrandedWrite { record, kind, about, changes, .. } = write;
    let rename = |id| renamed.get(&id).copied().unwrap_or(id);
    match kind {
        Some(kind) => Request::Create(Create { kind, about: about.map(rename), fields: changes.set, key: changes.key }),
        None => {
            let seen = changes.seen.map(|seen| seen.into_iter().map(rename).collect());
            Request::Edit(rename(record), Edit { seen, ..changes })
        }
    }
}
