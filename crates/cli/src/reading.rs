//! The commands that read.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Subcommand;
use floodline_api::{
    Kind, List, Listing, MAX_RESULTS, Reading, RecordId, Reply, Request, Scope, Search, Stage, UpdateId,
};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::cautions::Cautions;
use crate::connection::{Connection, unexpected};
use crate::output::Output;
use crate::showing;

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
                search(
                    device,
                    &Search {
                        name: name.join(" "),
                        limit: *limit,
                        send_out: *send_out,
                        // A program that reads the JSON takes each hit for somebody who is there now, as the API's are.
                        departed: !output.json,
                        ..Search::default()
                    },
                )?,
                true,
            ),
            &Self::Read { record } => (device.ask(Request::Read(record))?, true),
            &Self::List { kind, limit, after } => {
                (list(device, List { kind, after, limit, window: None, camp: None })?, true)
            }
            &Self::Fetch { record, wait } => ask_until(device, Request::Fetch(record), wait.unwrap_or(0), |reply| {
                wait.is_none() || matches!(reply, Reply::Reading(Reading::Whole(_) | Reading::Erased))
            })?,
            &Self::Stage { update, until, wait } => {
                let far_enough = |reply: &Reply| matches!(reply, Reply::Stage(stage) if Some(*stage) >= until);
                ask_until(device, Request::Stage(update), wait.unwrap_or(u32::MAX), far_enough)?
            }
        };
        match &reply {
            Reply::Found(found) => output.show(found, || showing::found(found, &Cautions::of_hits(device, found))),
            Reply::Reading(reading) => {
                let warning = || reading.view().map(|view| Cautions::heading(device, view)).unwrap_or_default();
                output.show(reading, || warning() + &showing::reading(reading, matches!(self, Self::Fetch { .. })))
            }
            Reply::Listing(listing) => {
                output.show(listing, || showing::listing(listing, &Cautions::of_listing(device, listing)))
            }
            Reply::Stage(stage) => output.show(&json!({"stage": stage}), || showing::stage(*stage).into()),
            _ => unexpected(),
        }?;
        if let (Self::Search { send_out: true, .. }, Reply::Found(found)) = (&self, &reply)
            && !found.sent_out
            && found.coverage.scope != Scope::AllArrived
        {
            bail!("the search could not be sent out just now: try again in a minute, or after the next vehicle");
        }
        if !reached {
            bail!("the time to wait ran out: try again after the next vehicle has passed");
        }
        Ok(())
    }
}

/// A phone's page may come back short of the limit, so this joins as many as it takes.
fn search(device: &mut Connection, wanted: &Search) -> Result<Reply> {
    let Reply::Found(mut found) = device.ask(Request::Search(wanted.clone()))? else { return unexpected() };
    let mut given: BTreeSet<_> = found.hits.iter().map(|hit| (hit.record, hit.field.clone())).collect();
    let (limit, mut skip) = (wanted.limit.clamp(1, MAX_RESULTS) as usize, wanted.skip);
    while found.more && found.hits.len() < limit && found.next > skip {
        skip = found.next;
        let request = Request::Search(Search { skip, send_out: false, ..wanted.clone() });
        let Reply::Found(page) = device.ask(request)? else { return unexpected() };
        found.hits.extend(page.hits.into_iter().filter(|hit| given.insert((hit.record, hit.field.clone()))));
        // If some of this page is left out, whoever goes on from `next` has to start with it.
        (found.more, found.next) = if found.hits.len() > limit { (true, skip) } else { (page.more, page.next) };
        found.hits.truncate(limit);
        if page.coverage.scope != Scope::AllArrived {
            found.coverage = page.coverage;
        }
    }
    found.hits.sort_by(|a, b| b.score.total_cmp(&a.score));
    Ok(Reply::Found(found))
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
