//! The commands that read, and how records are shown.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Subcommand;
use floodline_api::{
    Coverage, Found, Hit, Kind, List, Listing, Reading, RecordId, RecordView, Reply, Request, Scope, Search, Stage,
    UpdateId, ValueView,
};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::output::{Output, count, plain, span, table};

const ASK_AGAIN_EVERY: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum Command {
    /// Find people by name, however it was spelt
    Search {
        #[arg(required = true)]
        name: Vec<String>,
        #[arg(long, default_value_t = 20)]
        limit: u32,
        /// With no shelter in range, also send the search out to one. Its results join later searches
        #[arg(long)]
        send_out: bool,
    },
    /// Show a record, as far as it is known here
    Read { record: RecordId },
    /// Show a record, and send for whatever of it is missing
    Fetch {
        record: RecordId,
        /// Wait this long for it to be whole, and fail if it is not
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u32>,
    },
    /// List the records of one kind: person, sighting, roster or supply
    List {
        #[arg(value_parser = word::<Kind>)]
        kind: Kind,
        #[arg(long, default_value_t = 50)]
        limit: u32,
        /// Start after this record
        #[arg(long, value_name = "RECORD")]
        after: Option<RecordId>,
    },
    /// Say how safe one of this device's writes is: saved, custodied or lasting
    Stage {
        update: UpdateId,
        /// Wait for this stage
        #[arg(long, value_name = "STAGE", value_parser = word::<Stage>)]
        until: Option<Stage>,
        /// Wait no longer than this, and fail if it has not been reached
        #[arg(long, value_name = "SECONDS", requires = "until")]
        wait: Option<u32>,
    },
}

/// Reads a word as the API does.
fn word<T: DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

/// Returns the last reply, and whether it was the one that was waited for.
fn ask_until(
    device: &mut Connection,
    request: Request,
    seconds: u32,
    wanted: impl Fn(&Reply) -> bool,
) -> Result<(Reply, bool)> {
    let deadline = Instant::now() + Duration::from_secs(seconds.into());
    loop {
        let reply = device.ask(request.clone())?;
        let reached = wanted(&reply);
        if reached || Instant::now() >= deadline {
            return Ok((reply, reached));
        }
        std::thread::sleep(ASK_AGAIN_EVERY);
    }
}

impl Command {
    pub fn run(self, device: &mut Connection, output: Output) -> Result<()> {
        let (reply, reached) = match &self {
            Self::Search { name, limit, send_out } => (
                device.ask(Request::Search(Search { name: name.join(" "), limit: *limit, send_out: *send_out }))?,
                true,
            ),
            &Self::Read { record } => (device.ask(Request::Read(record))?, true),
            &Self::List { kind, limit, after } => (list(device, List { kind, after, limit })?, true),
            &Self::Fetch { record, wait } => ask_until(device, Request::Fetch(record), wait.unwrap_or(0), |reply| {
                wait.is_none() || matches!(reply, Reply::Reading(Reading::Whole(_)))
            })?,
            &Self::Stage { update, until, wait } => {
                let far_enough = |reply: &Reply| matches!(reply, Reply::Stage(stage) if Some(*stage) >= until);
                ask_until(device, Request::Stage(update), wait.unwrap_or(u32::MAX), far_enough)?
            }
        };
        match &reply {
            Reply::Found(found) => output.show(found, || show_found(found)),
            Reply::Reading(reading) => {
                output.show(reading, || show_reading(reading, matches!(self, Self::Fetch { .. })))
            }
            Reply::Listing(listing) => output.show(listing, || show_listing(listing)),
            Reply::Stage(stage) => output.show(&json!({"stage": stage}), || show_stage(*stage).into()),
            _ => unexpected(),
        }?;
        if !reached {
            bail!("the time to wait ran out: try again after the next vehicle has passed");
        }
        Ok(())
    }
}

/// A page may come back short before the end.
fn list(device: &mut Connection, mut wanted: List) -> Result<Reply> {
    let mut records = Vec::new();
    loop {
        let Reply::Listing(page) = device.ask(Request::List(wanted.clone()))? else { return unexpected() };
        wanted = List { after: page.next, limit: wanted.limit.saturating_sub(page.records.len() as u32), ..wanted };
        records.extend(page.records);
        if wanted.after.is_none() || wanted.limit == 0 {
            return Ok(Reply::Listing(Listing { records, ..page }));
        }
    }
}

fn show_stage(stage: Stage) -> &'static str {
    match stage {
        Stage::Saved => "saved: it is on this device, and no shelter has yet vouched for it",
        Stage::Custodied => "custodied: it is on three devices, one of them a shelter",
        Stage::Lasting => "lasting: it is at three shelters in different camps, or at all that there are",
    }
}

fn kind(view: &RecordView) -> &'static str {
    match view.kind {
        Some(Kind::Person) => "missing-person report",
        Some(Kind::Sighting) => "sighting",
        Some(Kind::Roster) => "roster",
        Some(Kind::Supply) => "supply",
        None => "record",
    }
}

fn age(view: &RecordView) -> String {
    format!("{} ago{}", span(view.age.seconds), if view.age.clock_suspect { " (by a clock that is wrong)" } else { "" })
}

fn value(value: &ValueView) -> String {
    let text = if value.removed { "(removed)".into() } else { plain(&value.value) };
    if value.revoked { text + " (from a device since revoked)" } else { text }
}

/// Every value of a field on one line.
fn brief(view: &RecordView, field: &str) -> String {
    view.fields.get(field).into_iter().flatten().map(value).collect::<Vec<_>>().join(" or ")
}

fn show_reading(reading: &Reading, sent_for: bool) -> String {
    let advice = if sent_for { "It has been sent for." } else { "`floodline fetch` sends for it." };
    let Some(view) = reading.view() else {
        let mut text = format!("Unavailable here. That does not mean that it does not exist. {advice}\n");
        if let Reading::UnavailableHere { own_edits: Some(edits) } = reading {
            let set = edits.set.iter().map(|(field, value)| [field.clone(), plain(value)]);
            let unset = edits.unset.iter().map(|field| [field.clone(), "(removed)".into()]);
            let added = edits.add.iter().map(|(field, amount)| [field.clone(), format!("{amount:+}")]);
            text += "This device's own edits to it are saved:\n";
            text += &table(Vec::from_iter(set.chain(unset).chain(added)));
        }
        return text;
    };
    let mut text = format!("{} {}, version {}, written {}\n", kind(view), view.id, view.version.updates, age(view));
    let mut rows = Vec::from_iter(view.about.map(|about| ["about".into(), about.to_string()]));
    for (field, values) in &view.fields {
        rows.extend(values.iter().map(|one| match (values.len(), one.by) {
            (2.., Some(by)) => {
                [field.clone(), format!("{}  [{}, {by}]", value(one), one.device.as_deref().unwrap_or("?"))]
            }
            _ => [field.clone(), value(one)],
        }));
    }
    rows.extend(view.pending.iter().map(|field| [field.clone(), "(on its way)".into()]));
    text += &table(rows);
    if view.fields.values().any(|values| values.len() > 1) {
        text += "Writers disagreed, and every value is shown. `floodline edit` settles it.\n";
    }
    if matches!(reading, Reading::Partial(_)) {
        text += &format!("Part of this record has not arrived. {advice}\n");
    }
    text.extend(view.copy_of.iter().map(|neighbour| format!("This is {neighbour}'s copy.\n")));
    text.extend(view.news_age_s.map(|age| format!("The latest news from its writer's camp is {} old.", span(age))));
    text
}

fn show_found(found: &Found) -> String {
    let row = |hit: &Hit| {
        let (name, record) = (hit.name.clone(), hit.record.to_string());
        let Some(view) = &hit.summary else {
            return [name, "a lead: fetch it".into(), String::new(), String::new(), String::new(), record];
        };
        let (status, years) = match view.value(&hit.field).filter(|_| view.kind == Some(Kind::Roster)) {
            Some(guest) => ("on a roster".into(), guest.get("age").map(plain).unwrap_or_default()),
            None => (brief(view, "status"), brief(view, "age")),
        };
        [name, status, format!("{years} {}", brief(view, "sex")).trim().into(), brief(view, "place"), age(view), record]
    };
    let hits = match found.hits.is_empty() {
        true => "No match here yet. That does not mean that they have not been found.\n".into(),
        false => table(found.hits.iter().map(row)),
    };
    hits + &show_coverage(&found.coverage)
}

fn show_listing(listing: &Listing) -> String {
    let row = |view: &RecordView| {
        let guests = view.fields.keys().filter(|field| field.starts_with("guest/")).count();
        let (what, state) = match view.kind {
            Some(Kind::Roster) => (String::new(), count(guests as u64, "guest")),
            Some(Kind::Supply) => (brief(view, "item"), brief(view, "quantity")),
            _ => (brief(view, "name"), brief(view, "status")),
        };
        [what, state, brief(view, "place"), age(view), view.id.to_string()]
    };
    let mut text =
        if listing.records.is_empty() { "None here yet.\n".into() } else { table(listing.records.iter().map(row)) };
    text.extend(listing.next.map(|next| format!("For more, add --after {next}\n")));
    text + &show_coverage(&listing.coverage)
}

fn show_coverage(coverage: &Coverage) -> String {
    let scope = match coverage.scope {
        Scope::AllArrived => "every record that has reached this camp",
        Scope::Recent => "only recent records, and this camp's own",
        Scope::OwnRecords => "only the records that this device wrote",
    };
    let by = coverage.copy_of.as_ref().map(|neighbour| format!(", as {neighbour} has them")).unwrap_or_default();
    let mut text = format!("This covers {scope}{by}.");
    if let Some((age, camp)) = coverage.news.iter().filter_map(|news| Some((news.age_s?, &news.camp))).max() {
        text += &format!(" The oldest news, from {camp}, is {} old.", span(age));
    }
    match coverage.news.iter().filter(|news| news.age_s.is_none()).map(|news| &*news.camp).collect::<Vec<_>>()[..] {
        [] => text,
        ref camps @ ([_] | [_, _] | [_, _, _]) => format!("{text} Nothing has come from {}.", camps.join(", ")),
        ref camps => format!("{text} Nothing has come from {} camps.", camps.len()),
    }
}
