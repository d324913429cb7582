//! `floodline stranded` and `floodline held-back`: writes that wait for something lost, and making new writes of them.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};
use clap::Args;
use floodline_api::{Refusal, Reply, Request, StrandedWrite};
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count};
use crate::showing;

const WARNING: &str = "They will be shown without what they wait for, so write them again only after a few passes. \
    Amounts will count once, and each record keeps its id, even if the old writes turn up or another device does the same.";

#[derive(Args)]
pub struct Stranded {
    /// Make a new write of each, in order. Running it again does not write them twice
    // It gets stranded writes shown, and the gain was not measured. It is off because they are then shown without the lost
    // write before them. Use it once that write cannot turn up. See journal/bugs/written-again-changes-its-meaning.md.
    #[arg(long, long_help = format!("Make a new write of each, in order. {WARNING}"))]
    write_again: bool,
}

/// Which writes are listed.
#[derive(Clone, Copy)]
pub enum Whose {
    /// This device's own, after damage to its disk or after it has carried on.
    Own,
    /// Those that a shelter holds back.
    HeldBack,
}

impl Whose {
    fn page(self, from: u64) -> Request {
        match self {
            Self::Own => Request::Stranded { from },
            Self::HeldBack => Request::HeldBack { from },
        }
    }

    fn none(self) -> &'static str {
        match self {
            Self::Own => "No write is stranded here.",
            Self::HeldBack => "No write is held back here.",
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Own => "an earlier one was lost to disk damage or a flood. `floodline stranded --write-again`",
            Self::HeldBack => {
                "what came before has not arrived. If it is gone for good, `floodline held-back --write-again`"
            }
        }
    }
}

impl Stranded {
    pub fn run(self, whose: Whose, device: &mut Connection, output: Output) -> Result<()> {
        let (mut writes, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let Reply::Stranded(page) = device.ask(whose.page(from))? else { return unexpected() };
            writes.extend(page.writes);
            next = page.next;
        }
        if !self.write_again {
            return output.show(&writes, || listing(whose, &writes));
        }
        eprintln!("{}", if writes.is_empty() { whose.none().into() } else { format!("warning: {WARNING}") });
        write_again(writes, device, output)
    }
}

fn listing(whose: Whose, writes: &[StrandedWrite]) -> String {
    let entry = |write: &StrandedWrite| {
        let what = write.kind.map_or(format!("edit to {}", write.record), |kind| showing::kind(Some(kind)).into());
        let about = write.about.map(|about| format!(" about {about}")).unwrap_or_default();
        let again = write.written_again.map(|new| if write.kind.is_some() { write.record } else { new });
        let again = again.map(|new| format!(", written again as {new}")).unwrap_or_default();
        let revoked = if write.revoked { ", from a revoked device" } else { "" };
        let remarks = [
            (write.hidden, ", hidden in part or whole by an erasure"),
            (write.lacks_text, ", without its long values, which are not on this device"),
            (write.needs_upgrade, ", with a part that only a later release can read"),
        ];
        let remarks = String::from_iter(remarks.into_iter().filter(|it| it.0).map(|it| it.1));
        format!("{}: {what}{about}{revoked}{remarks}{again}\n{}", write.update, showing::changes(&write.changes))
    };
    let advice = match writes.iter().filter(|write| write.written_again.is_none()).count() {
        _ if writes.is_empty() => whose.none().into(),
        0 => "They have all been written again.".into(),
        left => format!(
            "Nobody can read {}, because {} makes new writes of them.\n{WARNING}",
            count(left as u64, "write"),
            whose.advice()
        ),
    };
    writes.iter().map(entry).chain([advice]).collect()
}

/// Says what it has done as it goes, since the device may fill up on the way.
fn write_again(writes: Vec<StrandedWrite>, device: &mut Connection, output: Output) -> Result<()> {
    let (mut renamed, mut refused) = (BTreeMap::new(), 0);
    for write in writes {
        let (old, record) = (write.update, write.kind.map(|_| write.record));
        if write.lacks_text && write.written_again.is_none() {
            eprintln!("warning: {old} is written without its long values, which are not on this device");
        }
        let outcome = match write.written_again {
            Some(new) => Ok((new, true)),
            None => device.ask(write.into_request(&renamed)).and_then(|reply| match reply {
                Reply::Written(written) => Ok((written.update, written.retried)),
                _ => unexpected(),
            }),
        };
        match outcome {
            Ok((new, retried)) => {
                renamed.insert(old, new);
                // A new record is known by its own id, which stays the same.
                let new = record.unwrap_or(new);
                let note = if retried { " (done before)" } else { "" };
                output
                    .show(&json!({"old": old, "new": new, "retried": retried}), || format!("{old} -> {new}{note}"))?;
            }
            Err(error) => match error.downcast_ref() {
                // It need not hold up the rest.
                Some(Refusal::Invalid(_) | Refusal::TooLarge(_) | Refusal::Erased) => {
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
        bail!("{} could not be written again: run this without --write-again to see them", count(refused, "write"));
    }
    Ok(())
}
