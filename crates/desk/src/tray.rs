//! What visitors have sent from their own phones, until staff accept or discard it.
//!
//! The tray is in the desk's own rows. They are synced to disk, but are not records: no search reads them, and no link
//! or drive carries them.

use std::collections::BTreeMap;
use std::net::IpAddr;

use axum::http::StatusCode;
use floodline_api::Kind;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::ids::fingerprint;
use crate::problem::{Outcome, Problem};
use crate::rows::Rows;

/// About a day's reading for one desk.
pub const MAX_WAITING: usize = 1000;
/// Enough for a phone that is passed round a large family, and a twentieth of the tray.
const MAX_FROM_ONE_SENDER: usize = 50;
/// A draft that is sent again counts once, unless this many others have arrived in between.
const DRAFTS_REMEMBERED: u64 = 50_000;

/// Followed by a `Ticket`: a `Submission`.
const WAITING: &str = "tray/waiting/";
/// Followed by the fingerprint of a draft that has arrived.
const ARRIVED: &str = "tray/arrived/";
/// Followed by a slot of a ring buffer: the fingerprint to forget when that slot is next used.
const RING: &str = "tray/ring/";
/// How many drafts have ever arrived.
const COUNT: &str = "tray/count";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    pub kind: Kind,
    pub fields: BTreeMap<String, Value>,
    /// The code of the language in which the visitor read the form.
    pub language: String,
    pub written_at: i64,
    pub acceptance: Option<Acceptance>,
    /// The fingerprint of its draft's first key, which a changed draft still names.
    #[serde(default)]
    pub first_key: Option<String>,
}

/// Stored before the record is written, so that after a crash any member of staff repeats exactly the same write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    pub staff: Option<String>,
    pub key: String,
}

/// Names a submission: its number in order of arrival, a hyphen, and a hash of its sender's address.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Ticket(pub String);

impl Ticket {
    fn new(number: u64, sender: IpAddr) -> Self {
        Self(format!("{number:012}-{}", fingerprint([&*sender.to_string()])))
    }

    pub fn has_sender_of(&self, other: &Self) -> bool {
        self.0.split('-').nth(1) == other.0.split('-').nth(1)
    }

    fn row(&self) -> String {
        format!("{WAITING}{}", self.0)
    }
}

/// Oldest first.
pub fn tickets(rows: &Rows) -> Vec<Ticket> {
    rows.keys(WAITING).into_iter().map(Ticket).collect()
}

pub fn get(rows: &Rows, ticket: &Ticket) -> Option<Submission> {
    rows.get(&ticket.row())
}

/// Does nothing if the draft with this fingerprint has arrived before. A full tray refuses, and drops nothing.
pub fn add(rows: &mut Rows, draft: &str, sender: IpAddr, submission: &Submission) -> Outcome<()> {
    if has_arrived(rows, draft) {
        return Ok(());
    }
    let waiting = tickets(rows);
    // A repair may have lost the count, and a number that is in use must not be given out again.
    let last = waiting.last().and_then(|last| last.0.split('-').next()?.parse::<u64>().ok());
    let number = rows.get(COUNT).max(last).unwrap_or(0) + 1;
    let ticket = Ticket::new(number, sender);
    let from_sender = waiting.iter().filter(|other| other.has_sender_of(&ticket)).count();
    if is_full(rows, waiting.len()) || from_sender >= MAX_FROM_ONE_SENDER {
        return Err(Problem::new(StatusCode::TOO_MANY_REQUESTS, say!("tray.full")));
    }
    let slot = format!("{RING}{}", number % DRAFTS_REMEMBERED);
    if let Some(oldest) = rows.get::<String>(&slot) {
        rows.delete(&format!("{ARRIVED}{oldest}"));
    }
    rows.put(&ticket.row(), submission)?;
    rows.put(&format!("{ARRIVED}{draft}"), &true)?;
    rows.put(&slot, &draft)?;
    rows.put(COUNT, &number)
}

fn has_arrived(rows: &Rows, draft: &str) -> bool {
    rows.get::<bool>(&format!("{ARRIVED}{draft}")).is_some()
}

/// Discards the versions of a draft that its visitor has since changed or deleted. One may have arrived though its receipt
/// did not, and staff must not accept it: it may lack a mark of "do not disclose".
/// `successor` is the fingerprint of the request that says so. If it has arrived before, this is only a repeat.
pub fn withdraw(rows: &mut Rows, first_key: &str, successor: &str) {
    if has_arrived(rows, successor) {
        return;
    }
    for ticket in tickets(rows) {
        if get(rows, &ticket).is_some_and(|earlier| earlier.first_key.as_deref() == Some(first_key)) {
            discard(rows, &ticket);
        }
    }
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
    let Some(mut submission) = get(rows, ticket) else { return Ok(None) };
    let first = submission.acceptance.get_or_insert(acceptance).clone();
    rows.put(&ticket.row(), &submission)?;
    Ok(Some((submission, first)))
}

pub fn remove(rows: &mut Rows, ticket: &Ticket) {
    rows.delete(&ticket.row());
}

/// Returns false if it is too late, because the submission has gone or somebody has begun to accept it.
pub fn discard(rows: &mut Rows, ticket: &Ticket) -> bool {
    let is_waiting = get(rows, ticket).is_some_and(|submission| submission.acceptance.is_none());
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

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use floodline_disk::MemoryDisk;
    use floodline_node::DeskRows;

    use super::*;

    fn with_rows(capacity: u64, test: impl FnOnce(&mut Rows)) {
        test(&mut Rows(&mut DeskRows::on(&mut MemoryDisk::new(capacity))));
    }

    fn send(rows: &mut Rows, draft: usize, phone: usize) -> bool {
        let fields = [("name".into(), format!("Person {draft}").into())].into();
        let submission = Submission {
            kind: Kind::Person,
            fields,
            language: "en".into(),
            written_at: 0,
            acceptance: None,
            first_key: Some(draft.to_string()),
        };
        add(rows, &draft.to_string(), Ipv4Addr::from_bits(phone as u32).into(), &submission).is_ok()
    }

    #[test]
    fn neither_one_phone_nor_many_can_overfill_the_tray() {
        with_rows(1 << 30, |rows| {
            assert_eq!((0..200).filter(|&draft| send(rows, draft, 0)).count(), MAX_FROM_ONE_SENDER);
            (200..2000).for_each(|draft| _ = send(rows, draft, draft));
            let waiting = tickets(rows);
            assert_eq!(waiting.len(), MAX_WAITING);
            assert_eq!(get(rows, &waiting[0]).unwrap().fields["name"], "Person 0");
            assert!(send(rows, 0, 0), "a draft that has arrived is acknowledged even now");

            discard_up_to(rows, &waiting[MAX_FROM_ONE_SENDER - 2]);
            assert_eq!(tickets(rows), waiting[MAX_FROM_ONE_SENDER - 1..]);
            assert!(send(rows, 1999, 1999));
        });
    }

    #[test]
    fn a_small_disk_keeps_room_for_the_staff() {
        with_rows(1 << 20, |rows| {
            let taken = (0..MAX_WAITING).filter(|&draft| send(rows, draft, draft)).count();
            assert!((1..MAX_WAITING).contains(&taken));
            assert!(rows.put("watch/1", &"x".repeat(30_000)).is_ok());
        });
    }

    #[test]
    fn the_memory_of_past_drafts_is_bounded() {
        with_rows(1 << 30, |rows| {
            let sent = DRAFTS_REMEMBERED as usize + 10;
            for draft in 0..sent {
                assert!(send(rows, draft, 0));
                remove(rows, &tickets(rows)[0]);
            }
            assert_eq!(rows.keys(ARRIVED).len() as u64, DRAFTS_REMEMBERED);
            assert!(send(rows, 10, 1) && tickets(rows).is_empty());
        });
    }

    #[test]
    fn a_changed_draft_takes_the_place_of_its_earlier_version() {
        with_rows(1 << 30, |rows| {
            (0..2).for_each(|draft| assert!(send(rows, draft, 0)));
            let mut changed = get(rows, &tickets(rows)[0]).unwrap();
            changed.fields.insert("withheld".into(), true.into());
            for _ in 0..2 {
                withdraw(rows, "0", "changed");
                add(rows, "changed", Ipv4Addr::LOCALHOST.into(), &changed).unwrap();
                let waiting: Vec<_> = tickets(rows).iter().map(|ticket| get(rows, ticket).unwrap()).collect();
                assert_eq!(waiting[0].fields["name"], "Person 1");
                assert_eq!(waiting[1..], *std::slice::from_ref(&changed));
            }
        });
    }

    #[test]
    fn a_full_tray_has_room_for_a_changed_draft() {
        with_rows(1 << 30, |rows| {
            let refused = (0..).find(|&draft| !send(rows, draft, 0)).unwrap();
            withdraw(rows, "0", &refused.to_string());
            assert!(send(rows, refused, 0));
            assert_eq!(get(rows, &tickets(rows)[0]).unwrap().fields["name"], "Person 1");
        });
    }

    #[test]
    fn a_second_acceptance_repeats_the_first() {
        with_rows(1 << 30, |rows| {
            send(rows, 0, 0);
            let ticket = &tickets(rows)[0];
            let by = |staff: &str| Acceptance { staff: Some(staff.into()), key: staff.into() };
            for staff in ["Ana", "Bo"] {
                assert_eq!(begin_accepting(rows, ticket, by(staff)).unwrap().unwrap().1, by("Ana"));
            }
            assert!(!discard(rows, ticket), "its record may have been written");
            remove(rows, ticket);
            assert_eq!(begin_accepting(rows, ticket, by("Bo")).unwrap(), None);
        });
    }
}
