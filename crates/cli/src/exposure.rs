//! `floodline held-by`: the records that a lost device may have held, as far as this one can tell.

use anyhow::Result;
use floodline_api::{Kind, List, MAX_RESULTS, RecordId, RecordView, Reply, Request};
use floodline_fleet::Role;
use floodline_node::Enrolled;
use serde::Serialize;
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count, table};

/// From the most certain to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Reason {
    /// It made the record, or set one of its present values.
    Wrote,
    /// A hub or a keeper has its camp's records whole.
    OwnCamp,
    /// A shelter or a vehicle has every summary. A handheld has any that it looked up, or that it kept as a hub.
    Other,
}

#[derive(Serialize)]
struct Held {
    record: RecordId,
    kind: Kind,
    name: Option<String>,
    reason: Reason,
}

fn reason(view: &RecordView, lost: &Enrolled) -> Reason {
    let mut updates = view.fields.values().flatten().filter_map(|value| value.by).chain([view.id]);
    if updates.any(|update| update.writer.device == lost.device) {
        Reason::Wrote
    } else if lost.camp.is_some() && view.camp == lost.camp {
        Reason::OwnCamp
    } else {
        Reason::Other
    }
}

/// A handheld's list leaves out the records of other camps, unless `all` are wanted.
pub fn list(device: &mut Connection, lost: &Enrolled, all: bool, output: Output) -> Result<()> {
    let (lists_others, mut held, mut others) = (all || lost.role != Role::Handheld, Vec::new(), 0);
    for kind in [Kind::Person, Kind::Sighting, Kind::Roster, Kind::Supply] {
        let mut after = None;
        loop {
            let page = List { kind, after, limit: MAX_RESULTS, window: None, camp: None };
            let Reply::Listing(listing) = device.ask(Request::List(page))? else { return unexpected() };
            for view in &listing.records {
                let (name, reason) =
                    (view.value("name").and_then(|name| name.as_str()).map(String::from), reason(view, lost));
                match reason != Reason::Other || lists_others {
                    true => held.push(Held { record: view.id, kind, name, reason }),
                    false => others += 1,
                }
            }
            after = listing.next;
            if after.is_none() {
                break;
            }
        }
    }
    held.sort_by_key(|held| held.reason);
    output.show(&json!({"device": lost.device, "records": held, "others": others}), || {
        let rows = held.iter().map(|held| {
            let why = match held.reason {
                Reason::Wrote => "it wrote this",
                Reason::OwnCamp => "from its camp",
                Reason::Other => "from elsewhere",
            };
            [
                held.record.to_string(),
                format!("{:?}", held.kind).to_lowercase(),
                held.name.clone().unwrap_or_default(),
                why.into(),
            ]
        });
        let rest = match others {
            0 => String::new(),
            _ => format!("\nIt could also have looked up any of {}, which --all lists.", count(others, "other record")),
        };
        format!(
            "{} may have held these. Writes of its own that never arrived here are not listed.\n{}{rest}",
            lost.name,
            table(rows)
        )
    })
}
