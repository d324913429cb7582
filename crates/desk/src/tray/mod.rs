//! What visitors have sent from their own phones, until staff accept or discard it.
//!
//! The tray is in the desk's own rows. They are synced to disk, but are not records: no search reads them, and no link
//! carries them. A drive has them only as this desk's backup.
//!
//! A draft has one id for life, and its versions are numbered. A withdrawal is a version with no contents. The tray
//! holds only the latest version of a draft, in whatever order requests and backups arrive.

mod ledger;
mod restoring;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::IpAddr;

use axum::http::StatusCode;
use floodline_api::{CAMP, EntryId, Kind, SAME, SEEN_AT, SOURCE_DATE, WITHHELD};
use floodline_names::{Agreement, compare};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::ledger::Latest;
use crate::ids::fingerprint;
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;

/// About a day's reading for one desk.
pub const MAX_WAITING: usize = 1000;
/// Enough for a phone that is passed round a large family, and a twentieth of the tray.
const MAX_FROM_ONE_SENDER: usize = 50;
/// While the tray is less than so many percent full, one address may have so many items waiting. The last places are
/// thus kept for newcomers, and it takes more addresses to fill the tray than a /24 network has.
const ALLOWANCES: [(u64, usize); 4] = [(30, MAX_FROM_ONE_SENDER), (60, 6), (80, 2), (100, 1)];

/// A phone says only how long a draft has waited, so the date differs a little each time that it is handed in.
pub const SAME_TIME_WITHIN_S: u64 = 120;

/// Followed by a `Ticket`: a `Submission`.
const WAITING: &str = "tray/waiting/";
/// The number of the last ticket.
const LAST_NUMBER: &str = "tray/last-number";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    pub kind: Kind,
    pub fields: BTreeMap<String, Value>,
    /// The code of the language in which the visitor read the form.
    pub language: String,
    pub written_at: i64,
    pub acceptance: Option<Acceptance>,
    /// Its draft's id.
    #[serde(default)]
    pub first_key: Option<String>,
    /// Staff had accepted an earlier version of its draft.
    #[serde(default)]
    pub is_correction: bool,
    /// It has come back from a backup or a phone after the tray was lost, so staff may have accepted it before.
    #[serde(default)]
    pub is_recovered: bool,
}

impl Submission {
    pub fn name(&self) -> Option<&str> {
        self.fields.get("name")?.as_str()
    }

    /// Every record that is made from these words of this draft is linked to this key, at whichever desk. The date and the
    /// camp depend on when and where the draft is handed in, and a desk may add the mark.
    pub fn key(&self) -> Option<EntryId> {
        let said =
            self.fields.iter().filter(|(field, _)| ![SEEN_AT, SOURCE_DATE, CAMP, WITHHELD].contains(&field.as_str()));
        let said = said.filter(|(field, _)| !field.starts_with(SAME));
        let said: String = said.map(|(field, value)| format!("{field}={value}")).collect();
        Some(EntryId::imported_as(&fingerprint(["draft", self.first_key.as_ref()?, &said])))
    }

    /// Its visitor has asked that the person be kept off public screens.
    pub fn is_withheld(&self) -> bool {
        self.fields.contains_key(WITHHELD)
    }

    pub fn request(&self) -> Option<Request> {
        Some(Request { name: self.name().filter(|_| self.is_withheld())?.into(), sex: self.sex().into() })
    }

    fn sex(&self) -> &str {
        self.fields.get("sex").and_then(Value::as_str).unwrap_or_default()
    }
}

/// Whom a card asks to keep from the public.
#[derive(Clone, PartialEq)]
pub struct Request {
    pub name: String,
    /// Empty if the card gives none.
    pub sex: String,
}

/// Which version of which draft a request carries.
pub struct Version {
    pub draft: String,
    /// Missing for a change that gives no number, which follows whatever the tray has.
    pub number: Option<u32>,
    /// The fingerprint of all that the request says.
    pub words: String,
}

pub enum Contents {
    Valid(Submission),
    /// The visitor has to change it.
    Invalid,
    /// The visitor has begun to change the draft, or has taken it to another shelter.
    Changing,
    /// The visitor has deleted the draft.
    Withdrawn,
}

/// What has become of a version. It does not tell an acceptance from a discard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    Waiting,
    /// Staff have dealt with it, or its visitor has withdrawn or replaced it.
    Closed,
    /// It never entered the tray, or the tray has lost it.
    Absent,
}

/// Stored before the record is written, so that after a crash any member of staff repeats exactly the same write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    pub staff: Option<String>,
    pub key: String,
}

/// Names a submission: its number in order of arrival, a hash of its sender's address, its draft's id and its version,
/// with hyphens between them. A ticket from before drafts had versions has only the first two.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Ticket(pub String);

impl Ticket {
    fn new(number: u64, sender: IpAddr, draft: &str, version: u32) -> Self {
        Self(format!("{number:012}-{}-{draft}-{version}", fingerprint([&*sender.to_string()])))
    }

    fn part(&self, index: usize) -> Option<&str> {
        self.0.split('-').nth(index)
    }

    pub fn has_sender_of(&self, other: &Self) -> bool {
        self.part(1) == other.part(1)
    }

    /// Its draft's id, and its version's number.
    fn version(&self, rows: &Rows) -> (String, u32) {
        self.version_given(|| get(rows, self)?.first_key)
    }

    fn version_given(&self, first_key: impl FnOnce() -> Option<String>) -> (String, u32) {
        let draft = self.part(2).map(str::to_owned).or_else(first_key).unwrap_or_else(|| fingerprint([&*self.0]));
        (draft, self.part(3).and_then(|number| number.parse().ok()).unwrap_or(0))
    }

    fn row(&self) -> String {
        format!("{WAITING}{}", self.0)
    }
}

fn waiting(rows: &Rows) -> Vec<Ticket> {
    rows.keys(WAITING).into_iter().map(Ticket).collect()
}

/// Oldest first, with any that a restore has brought.
pub fn tickets(rows: &mut Rows) -> Vec<Ticket> {
    // What there is no room for is merged later, once staff have dealt with the rest.
    restoring::merge(rows).ok();
    waiting(rows)
}

/// The `count` tickets that staff are shown, oldest first. Senders take turns, so that a flood buries nobody.
pub fn foremost(tickets: &[Ticket], count: usize) -> Vec<&Ticket> {
    let mut turns = BTreeMap::new();
    let mut turn_of = |ticket| *turns.entry(Ticket::part(ticket, 1)).and_modify(|turn| *turn += 1).or_insert(0);
    let mut chosen: Vec<_> = tickets.iter().map(|ticket| (turn_of(ticket), ticket)).collect();
    chosen.sort_by_key(|&(turn, _)| turn);
    chosen.truncate(count);
    chosen.sort_by_key(|&(_, ticket)| &ticket.0);
    chosen.into_iter().map(|(_, ticket)| ticket).collect()
}

pub fn get(rows: &Rows, ticket: &Ticket) -> Option<Submission> {
    rows.get(&ticket.row())
}

/// The requests of the waiting cards, which count until staff deal with them.
pub fn requests(rows: &mut Rows) -> Vec<Request> {
    tickets(rows).into_iter().filter_map(|ticket| get(rows, &ticket)?.request()).collect()
}

/// Adds "do not disclose" to each waiting card that is likely to be of this request's person.
pub fn withhold_cards_of(rows: &mut Rows, Request { name, sex }: &Request) -> Outcome<()> {
    for ticket in tickets(rows) {
        // A card that somebody has begun to accept must go on repeating the same write.
        let card = get(rows, &ticket).filter(|card| card.acceptance.is_none());
        let is_theirs = |card: &Submission| {
            card.name().is_some_and(|theirs| compare(name, theirs) >= Agreement::Likely)
                && !matches!((card.sex(), &**sex), ("f", "m") | ("m", "f"))
        };
        if let Some(mut card) = card.filter(is_theirs) {
            card.fields.insert(WITHHELD.into(), true.into());
            rows.put(&ticket.row(), &card)?;
        }
    }
    Ok(())
}

/// The fate of each of these versions, given as a draft's id and a number.
pub fn fates(rows: &mut Rows, versions: &[(String, u32)]) -> Vec<Fate> {
    let waiting: BTreeMap<_, _> = tickets(rows).iter().map(|ticket| ticket.version(rows)).collect();
    versions
        .iter()
        .map(|(draft, number)| fate(*number, waiting.get(draft).copied(), &ledger::get(rows, draft)))
        .collect()
}

/// A repair can lose any row, so only a draft's own row shows that it is waiting.
fn fate(number: u32, in_tray: Option<u32>, latest: &Option<Latest>) -> Fate {
    if in_tray > Some(number) || latest.as_ref().is_some_and(|latest| latest.closes(number)) {
        Fate::Closed
    } else if in_tray == Some(number) {
        Fate::Waiting
    } else {
        Fate::Absent
    }
}

/// Puts a version in place of the earlier ones. If it is invalid, or if a full tray refuses it, they go all the
/// same: they may lack a mark of "do not disclose", and the phone still has the draft. A card that has the mark stays,
/// under the new number, until its visitor deletes it or sends a valid version.
///
/// Returns whether that came too late, because staff had accepted another version.
pub fn receive(rows: &mut Rows, version: Version, sender: IpAddr, contents: Contents) -> Outcome<bool> {
    let Version { draft, number, words } = version;
    let (earlier, others): (Vec<_>, Vec<_>) = tickets(rows).into_iter().partition(|it| it.version(rows).0 == draft);
    let known = ledger::get(rows, &draft);
    let next = known.as_ref().map_or(1, |known| known.version.saturating_add((known.words != words).into()));
    let number = number.unwrap_or(next);
    let accepted = known.as_ref().and_then(|known| known.accepted.clone());
    // The words of a submission from before the ledger are known only as some that have arrived.
    let is_an_old_repeat = accepted.as_deref() == Some("") && ledger::arrived_before_versions(rows, &words);
    let accepted = if is_an_old_repeat { Some(words.clone()) } else { accepted };
    let is_late = accepted.as_ref().is_some_and(|accepted| *accepted != words);
    if fate(number, earlier.iter().map(|ticket| ticket.version(rows).1).max(), &known) != Fate::Absent {
        // Other words under a key and a number that have been used are not a repeat, and must not be dropped as one.
        if known.is_some_and(|it| it.version == number && !it.words.is_empty() && it.words != words) && draft != words {
            return receive(rows, Version { draft: words.clone(), number: Some(0), words }, sender, contents);
        }
        return Ok(is_late);
    }

    let marked = earlier.iter().filter_map(|it| get(rows, it)).rfind(|it| it.is_withheld() && it.acceptance.is_none());
    let (contents, words, is_late) = match (contents, marked) {
        (Contents::Changing | Contents::Invalid, Some(card)) => {
            let (words, is_late) = (known.as_ref().map_or(words, |known| known.words.clone()), card.is_correction);
            (Contents::Valid(card), words, is_late)
        }
        (contents, _) => (contents, words, is_late),
    };
    let arrival = next_number(rows);
    let ticket = Ticket::new(arrival, sender, &draft, number);
    let has_place = !earlier.is_empty() || has_place_for(rows, &ticket, &others);
    let is_closed = matches!(contents, Contents::Withdrawn | Contents::Changing)
        || accepted.as_ref() == Some(&words)
        || (number == 0 && ledger::arrived_before_versions(rows, &words));
    for ticket in &earlier {
        if is_unclaimed(rows, ticket) {
            rows.delete(&ticket.row());
        }
    }
    let full = || Problem::new(StatusCode::TOO_MANY_REQUESTS, say!("tray.full"));
    if known.is_none() && earlier.is_empty() && !rows.0.has_room_to_spare() {
        return Err(full());
    }
    // A first version that is turned away has none before it to keep out, so it need not use up the ledger.
    if number > 0 || is_closed || (has_place && matches!(contents, Contents::Valid(_))) {
        ledger::put(rows, &draft, &Latest { version: number, is_closed, words, accepted })?;
    }
    match contents {
        Contents::Valid(_) if !is_closed && !has_place => return Err(full()),
        Contents::Valid(submission) if !is_closed => {
            rows.put(LAST_NUMBER, &arrival)?;
            rows.put(&ticket.row(), &Submission { first_key: Some(draft), is_correction: is_late, ..submission })?;
        }
        _ => {}
    }
    Ok(is_late)
}

/// A number is not given out twice, since "discard all" goes by the last that staff saw. A repair may have lost the count.
fn next_number(rows: &Rows) -> u64 {
    let last = waiting(rows).last().and_then(|last| last.part(0)?.parse::<u64>().ok());
    rows.get(LAST_NUMBER).max(last).unwrap_or(0) + 1
}

fn has_place_for(rows: &Rows, ticket: &Ticket, waiting: &[Ticket]) -> bool {
    let percent_full = rows.0.percent_of_spare_room_used().max((100 * waiting.len() / MAX_WAITING) as u64);
    let allowance = ALLOWANCES.iter().find(|(below, _)| percent_full < *below).map_or(0, |&(_, items)| items);
    waiting.iter().filter(|other| other.has_sender_of(ticket)).count() < allowance
}

pub fn is_full(rows: &Rows, waiting: usize) -> bool {
    waiting >= MAX_WAITING || !rows.0.has_room_to_spare()
}

/// Gives the submission with its first acceptance, or nothing if it has left the tray.
pub fn begin_accepting(
    rows: &mut Rows,
    ticket: &Ticket,
    acceptance: Acceptance,
) -> Outcome<Option<(Submission, Acceptance)>> {
    let is_current = tickets(rows).contains(ticket);
    let Some(mut submission) = get(rows, ticket).filter(|_| is_current) else { return Ok(None) };
    if submission.acceptance.is_none() {
        submission.fields.extend(submission.key().map(|key| (format!("{SAME}{key}"), true.into())));
        let (draft, version) = ticket.version(rows);
        let latest = ledger::get(rows, &draft).unwrap_or(Latest { version, ..Latest::default() });
        ledger::put(rows, &draft, &Latest { accepted: Some(latest.words.clone()), ..latest })?;
    }
    let first = submission.acceptance.get_or_insert(acceptance).clone();
    rows.put(&ticket.row(), &submission)?;
    Ok(Some((submission, first)))
}

/// Staff have dealt with it, so its phone may drop its copy.
pub fn remove(rows: &mut Rows, ticket: &Ticket) {
    let (draft, version) = ticket.version(rows);
    rows.delete(&ticket.row());
    let known = ledger::get(rows, &draft).unwrap_or_default();
    if known.version <= version {
        // A full disk must not keep staff from emptying the tray. At worst, the phone hands the draft in again.
        ledger::put(rows, &draft, &Latest { version, is_closed: true, ..known }).ok();
    }
}

/// Whether it is in the tray, and nobody has begun to accept it.
fn is_unclaimed(rows: &Rows, ticket: &Ticket) -> bool {
    get(rows, ticket).is_some_and(|submission| submission.acceptance.is_none())
}

/// Returns false if it is too late, because the submission has gone or somebody has begun to accept it.
pub fn discard(rows: &mut Rows, ticket: &Ticket) -> bool {
    let is_waiting = is_unclaimed(rows, ticket);
    if is_waiting {
        remove(rows, ticket);
    }
    is_waiting
}

/// Discards `last`, and all that its sender sent before it. Staff have not been told of anything later.
pub fn discard_up_to(rows: &mut Rows, last: &Ticket) {
    for ticket in tickets(rows).iter().filter(|ticket| ticket.has_sender_of(last) && ticket.0 <= last.0) {
        discard(rows, ticket);
    }
}
