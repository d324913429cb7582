//! The commands that write.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use floodline_api::{
    Create, Edit, EntryId, GUEST, Kind, MAX_RESULTS, Reading, RecordId, Refusal, Reply, Request, SEEN_AT, Scope,
    Search, UpdateId, ValueView, check_exact,
};
use floodline_desk::{Seen, check_in_note, settlement_notes};
use serde_json::{Value, json};

use crate::connection::{Connection, unexpected};
use crate::output::Output;
use crate::showing;

#[derive(Subcommand)]
pub enum Command {
    /// Report someone missing
    Report {
        #[command(flatten)]
        person: Person,
        /// What they look like, and what happened
        #[arg(long)]
        description: Option<String>,
        /// How to reach whoever is looking for them
        #[arg(long)]
        contact: Option<String>,
        #[command(flatten)]
        more: More,
    },
    /// Log that someone has been seen
    Sighting {
        #[command(flatten)]
        person: Person,
        /// Such as alive, injured, missing or dead
        #[arg(long, default_value = "alive")]
        status: String,
        /// The missing-person report that this answers
        #[arg(long, value_name = "RECORD")]
        about: Option<RecordId>,
        /// When they were seen, if not just now: a local day or time, as in 2027-01-05 or "2027-01-05 14:30"
        #[arg(long, value_name = "WHEN", value_parser = past_time)]
        seen_at: Option<String>,
        /// What was seen
        #[arg(long)]
        text: Option<String>,
        #[command(flatten)]
        more: More,
    },
    /// Keep a shelter's list of guests
    #[command(subcommand)]
    Roster(Roster),
    /// Keep count of supplies
    #[command(subcommand)]
    Supply(Supply),
    /// Change some fields of a record, or settle values that disagree
    Edit {
        record: RecordId,
        /// Remove a field
        #[arg(long, value_name = "FIELD")]
        unset: Vec<String>,
        /// Add to a count. Amounts from different devices all count
        #[arg(long, value_name = "FIELD=AMOUNT", value_parser = amount)]
        add: Vec<(String, i64)>,
        /// Replace only the value that this update set, as `read` shows it. Without it, all that are here now
        #[arg(long, value_name = "UPDATE")]
        seen: Vec<UpdateId>,
        #[command(flatten)]
        more: More,
    },
    /// Stop keeping a record that this device wrote, once it is safe elsewhere
    Release { record: RecordId },
    /// Go on without updates that this device has shown, and that have been given up for lost or that damage has taken
    ///
    /// Records may then be older than it has shown them. Values that only it still has are written again.
    CarryOn,
}

#[derive(Subcommand)]
pub enum Roster {
    /// Start an empty roster
    Create {
        place: String,
        #[command(flatten)]
        more: More,
    },
    /// Add a guest, who can then be found by name
    CheckIn {
        roster: RecordId,
        name: String,
        #[arg(long)]
        age: Option<u8>,
        #[arg(long)]
        bed: Option<String>,
        #[command(flatten)]
        retry: Retry,
    },
    /// Take a guest off the roster
    CheckOut {
        roster: RecordId,
        /// Their name, or their `guest/...` field
        guest: String,
        #[command(flatten)]
        retry: Retry,
    },
}

#[derive(Subcommand)]
pub enum Supply {
    /// Start counting an item
    Create {
        item: String,
        quantity: i64,
        #[arg(long)]
        place: Option<String>,
        #[command(flatten)]
        more: More,
    },
    /// Count some in
    Receive(Movement),
    /// Count some out
    HandOut(Movement),
}

#[derive(Args)]
pub struct Movement {
    supply: RecordId,
    amount: u32,
    #[command(flatten)]
    retry: Retry,
}

#[derive(Args)]
pub struct Person {
    name: String,
    /// Where they were last seen
    #[arg(long)]
    place: Option<String>,
    /// The camp that the place is in, if it is not this device's
    #[arg(long)]
    camp: Option<String>,
    #[arg(long)]
    age: Option<u8>,
    #[arg(long)]
    sex: Option<String>,
}

#[derive(Args)]
pub struct More {
    /// Set any field: FIELD=TEXT, or FIELD:=JSON for a number or an object
    #[arg(long, value_name = "FIELD=TEXT", value_parser = assignment)]
    set: Vec<(String, Value)>,
    #[command(flatten)]
    retry: Retry,
}

#[derive(Args)]
pub struct Retry {
    /// Any text. Running the command again with the same key does not write twice
    #[arg(long)]
    key: Option<String>,
}

fn assignment(text: &str) -> Result<(String, Value), String> {
    let (field, value) = text.split_once('=').ok_or("write it as FIELD=TEXT, or FIELD:=JSON")?;
    match field.strip_suffix(':') {
        Some(field) => {
            check_exact(value).map_err(|error| error.to_string())?;
            Ok((field.into(), serde_json::from_str(value).map_err(|error| format!("not JSON: {error}"))?))
        }
        None => Ok((field.into(), value.into())),
    }
}

fn past_time(text: &str) -> Result<String, &'static str> {
    let (seen, stored) =
        Seen::parse(text).zip(Seen::stored(text)).ok_or("write it as 2027-01-05 or \"2027-01-05 14:30\"")?;
    let now = std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as i64);
    if seen.is_in_the_future(now) { Err("that time has not come yet") } else { Ok(stored) }
}

fn amount(text: &str) -> Result<(String, i64), &'static str> {
    let parts = text.split_once('=').and_then(|(field, amount)| Some((field.into(), amount.parse().ok()?)));
    parts.ok_or("write it as FIELD=AMOUNT, as in quantity=-5")
}

/// Refuses a field that is given twice, since only one of its values could be written.
fn once_each<T>(given: impl IntoIterator<Item = (String, T)>) -> Result<BTreeMap<String, T>> {
    let mut fields = BTreeMap::new();
    for (field, value) in given {
        if fields.insert(field.clone(), value).is_some() {
            bail!("field {field:?} is given twice, and nothing was written: give it once");
        }
    }
    Ok(fields)
}

/// The members of a JSON object that were given.
fn given(object: Value) -> BTreeMap<String, Value> {
    let Value::Object(members) = object else { return BTreeMap::new() };
    members.into_iter().filter(|(_, value)| !value.is_null()).collect()
}

impl More {
    fn create(self, kind: Kind, about: Option<RecordId>, parts: impl IntoIterator<Item = Value>) -> Result<Request> {
        // `--set` takes the place of a default, such as a report's status.
        let fields = parts.into_iter().flat_map(given).chain(once_each(self.set)?).collect();
        Ok(Request::Create(Create { kind, about, fields, key: self.retry.key }))
    }
}

impl Retry {
    fn key_or_fresh(self, device: &mut Connection) -> Result<String> {
        self.key.map_or_else(|| Ok(device.client.fresh_key()?), Ok)
    }
}

impl Person {
    fn fields(self) -> Value {
        json!({"name": self.name, "place": self.place, "camp": self.camp, "age": self.age, "sex": self.sex})
    }
}

impl Movement {
    fn edit(self, sign: i64) -> Request {
        let add = [("quantity".into(), sign * i64::from(self.amount))].into();
        Request::Edit(self.supply, Edit { add, key: self.retry.key, ..Edit::default() })
    }
}

impl Command {
    pub fn run(self, device: &mut Connection, output: Output) -> Result<()> {
        let (wanted, mut request) = (self.kind_edited(), self.request(device)?);
        // As a person would, look before writing, so that the write comes after what this camp already knows.
        let looked = match request {
            Request::Edit(record, _) | Request::Create(Create { about: Some(record), .. }) => {
                match device.ask(Request::Read(record)) {
                    // A repaired device takes most writes to a record that it does not show yet.
                    Err(error) if error.downcast_ref() == Some(&Refusal::CatchingUp) => Some((record, None)),
                    reply => Some((record, Some(reply?))),
                }
            }
            _ => None,
        };
        if let Some((record, Some(Reply::Reading(reading)))) = &looked
            && let Some((found, wanted)) = reading.view().and_then(|view| view.kind).zip(wanted)
            && found != wanted
        {
            let [found, wanted] = [found, wanted].map(|kind| showing::kind(Some(kind)));
            bail!("{record} is a {found}, not a {wanted}, and nothing was written: check the id");
        }
        if request == Request::CarryOn {
            device.carry_on()?;
            return output.show(&json!({}), || "It will carry on, once its hub has answered.".into());
        }
        if let (Request::Edit(_, edit), Some((_, Some(Reply::Reading(reading))))) = (&mut request, &looked)
            && let Some(view) = reading.view()
        {
            edit.set.extend(settlement_notes(view, &edit.set, edit.key.is_some()));
        }
        let written = match device.ask(request.clone())? {
            Reply::Written(written) => written,
            Reply::Done => return output.show(&json!({}), || "Released.".into()),
            _ => return unexpected(),
        };
        if let Some((record, None | Some(Reply::Reading(Reading::UnavailableHere { .. })))) = &looked {
            eprintln!(
                "warning: {record} is unavailable here, so check that the id is right; the write was made anyway"
            );
        }
        output.show(&written, || {
            let (record, update) = (written.record, written.update);
            let what =
                if record == update { format!("record {record}") } else { format!("update {update} to {record}") };
            if written.retried {
                return format!("Already saved with that key, as {what}. Nothing new was written.");
            }
            let replaced = match (&request, &looked) {
                (Request::Edit(_, edit), Some((_, Some(Reply::Reading(before))))) => {
                    showing::replaced(edit, &written, before.view())
                }
                _ => String::new(),
            };
            format!("Saved on this device as {what}.\n{replaced}To see how safe it is: floodline stage {update}")
        })
    }

    /// Ids differ by a digit, and a guest who is checked in to a supply is on no roster.
    fn kind_edited(&self) -> Option<Kind> {
        match self {
            Self::Roster(_) => Some(Kind::Roster),
            Self::Supply(_) => Some(Kind::Supply),
            _ => None,
        }
    }

    fn request(self, device: &mut Connection) -> Result<Request> {
        Ok(match self {
            Self::Report { person, description, contact, more } => {
                let report = json!({"status": "missing", "description": description, "contact": contact});
                more.create(Kind::Person, None, [person.fields(), report])?
            }
            Self::Sighting { person, status, about, seen_at, text, more } => {
                let mut news = std::collections::BTreeMap::from([(SEEN_AT.into(), json!(seen_at))]);
                news.extend(Seen::zone_note(&news));
                more.create(
                    Kind::Sighting,
                    about,
                    [person.fields(), json!({"status": status, "text": text}), json!(news)],
                )?
            }
            Self::Roster(Roster::Create { place, more }) => {
                more.create(Kind::Roster, None, [json!({"place": place})])?
            }
            Self::Roster(Roster::CheckIn { roster, name, age, bed, retry }) => {
                // Two desks may check guests in at once, so the field's name cannot be a count. A retry must name the
                // same field, so it comes from the key, which is this device's alone.
                let Reply::Status(status) = device.ask(Request::Status)? else { return unexpected() };
                let key = retry.key_or_fresh(device)?;
                let source = json!([status.device, key, name, age, bed]).to_string();
                let field = format!("{GUEST}{:.12}", blake3::hash(source.as_bytes()).to_hex());
                let set = [(field, json!(given(json!({"name": name, "age": age, "bed": bed}))))].into();
                Request::Edit(roster, Edit { set, key: Some(key), ..Edit::default() })
            }
            Self::Roster(Roster::CheckOut { roster, guest, retry }) => {
                // Once the guest has gone, their name leads to no field, or to a namesake's. An edit with only the key finds the first try,
                // so the key must say which guest it was for.
                let suffix = format!("-out-{:.8}", blake3::hash(guest.to_lowercase().as_bytes()).to_hex());
                let may_be_a_retry = retry.key.is_some();
                let key = Some(format!("{}{suffix}", retry.key_or_fresh(device)?.trim_end_matches(&suffix)));
                let inquiry = Request::Edit(roster, Edit { key: key.clone(), ..Edit::default() });
                if may_be_a_retry {
                    match device.ask(inquiry.clone()) {
                        Ok(_) => return Ok(inquiry),
                        // An edit that changes nothing is invalid unless its key has been used.
                        Err(error) if matches!(error.downcast_ref(), Some(Refusal::Invalid(_))) => {}
                        Err(error) => return Err(error),
                    }
                }
                let field = guest_field(device, roster, guest)?;
                let Reply::Reading(reading) = device.ask(Request::Read(roster))? else { return unexpected() };
                let (entry, mut set) = (EntryId::of_field(roster, &field), BTreeMap::new());
                if let Some(view) = reading.view() {
                    set.extend(check_in_note(view, &entry).map(|(field, check_in)| (field, json!(check_in))));
                }
                Request::Edit(roster, Edit { set, unset: vec![field], key, ..Edit::default() })
            }
            Self::Supply(Supply::Create { item, quantity, place, more }) => {
                more.create(Kind::Supply, None, [json!({"item": item, "quantity": quantity, "place": place})])?
            }
            Self::Supply(Supply::Receive(movement)) => movement.edit(1),
            Self::Supply(Supply::HandOut(movement)) => movement.edit(-1),
            Self::Edit { record, unset, add, seen, more } => {
                let (set, add) = (once_each(more.set)?, once_each(add)?);
                let seen = (!seen.is_empty()).then_some(seen);
                Request::Edit(record, Edit { set, unset, add, seen, key: more.retry.key, ..Edit::default() })
            }
            Self::Release { record } => Request::Release(record),
            Self::CarryOn => Request::CarryOn,
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("nobody of that name is on this device's copy of the roster: see `floodline read {0}`")]
struct NoSuchGuest(RecordId);

/// The field of the one guest who is meant.
fn guest_field(device: &mut Connection, roster: RecordId, guest: String) -> Result<String> {
    let Reply::Reading(reading) = device.ask(Request::Read(roster))? else { return unexpected() };
    let Some(view) = reading.view() else {
        if guest.starts_with(GUEST) {
            return Ok(guest);
        }
        bail!("that roster is unavailable here: send for it with `floodline fetch {roster}`")
    };
    let is_meant = |name: &str| name.to_lowercase() == guest.to_lowercase();
    let is_named = |one: &ValueView| one.value.get("name").unwrap_or(&one.value).as_str().is_some_and(is_meant);
    let guests = view.fields.iter().filter(|(field, _)| field.starts_with(GUEST));
    let named = guests.filter(|(field, values)| **field == guest || values.iter().any(is_named));
    let mut fields: Vec<_> = named.map(|(field, _)| field.clone()).collect();

    // A guest whose details are still on their way has a name that only a search shows.
    let pending: Vec<_> = view.pending.iter().filter(|field| field.starts_with(GUEST)).collect();
    if pending.contains(&&guest) {
        return Ok(guest);
    }
    if !pending.is_empty() && !guest.starts_with(GUEST) {
        let search = Search { name: guest.clone(), limit: MAX_RESULTS, ..Search::default() };
        let Reply::Found(found) = device.ask(Request::Search(search))? else { return unexpected() };
        if found.more || found.coverage.scope != Scope::AllArrived {
            let known = if fields.is_empty() { String::new() } else { format!(", such as {}", fields.join(" or ")) };
            bail!("some guests' details have not arrived, so one of them may have that name: give the field{known}");
        }
        let hits = found.hits.into_iter().filter(|hit| hit.record == roster && is_meant(&hit.name));
        fields.extend(hits.map(|hit| hit.field).filter(|field| pending.contains(&field)));
    }
    match &fields[..] {
        [field] => Ok(field.clone()),
        [] => Err(NoSuchGuest(roster).into()),
        _ => bail!("several guests have that name: say which of {}", fields.join(", ")),
    }
}
