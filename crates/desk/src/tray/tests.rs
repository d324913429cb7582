use std::net::Ipv4Addr;

use floodline_disk::MemoryDisk;
use floodline_node::DeskRows;

use super::ledger::{DRAFTS_REMEMBERED, LATEST};
use super::*;

fn with_rows(capacity: u64, test: impl FnOnce(&mut Rows)) {
    test(&mut Rows(&mut DeskRows::on(&mut MemoryDisk::new(capacity))));
}

fn submission(draft: usize) -> Submission {
    let fields = [("name".into(), format!("Person {draft}").into())].into();
    let (kind, language) = (Kind::Person, "en".into());
    Submission {
        kind,
        fields,
        language,
        written_at: 0,
        acceptance: None,
        first_key: None,
        is_correction: false,
        is_recovered: false,
    }
}

fn send_version(rows: &mut Rows, draft: usize, number: u32, phone: usize, contents: Contents) -> Outcome<bool> {
    let version = Version { draft: draft.to_string(), number: Some(number), words: format!("{draft}.{number}") };
    receive(rows, version, Ipv4Addr::from_bits(phone as u32).into(), contents)
}

fn send(rows: &mut Rows, draft: usize, phone: usize) -> bool {
    send_version(rows, draft, 0, phone, Contents::Valid(submission(draft))).is_ok()
}

fn versions(rows: &mut Rows) -> Vec<(String, u32)> {
    tickets(rows).iter().map(|ticket| ticket.version(rows)).collect()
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
            let ticket = &tickets(rows)[0];
            remove(rows, ticket);
        }
        assert_eq!(rows.keys(LATEST).len() as u64, DRAFTS_REMEMBERED);
        assert!(send(rows, 10, 1) && tickets(rows).is_empty());
    });
}

#[test]
fn a_changed_draft_takes_the_place_of_its_earlier_version() {
    with_rows(1 << 30, |rows| {
        (0..2).for_each(|draft| assert!(send(rows, draft, 0)));
        let mut changed = get(rows, &waiting(rows)[0]).unwrap();
        changed.fields.insert("withheld".into(), true.into());
        for _ in 0..2 {
            send_version(rows, 0, 1, 1, Contents::Valid(changed.clone())).unwrap();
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
        send_version(rows, 0, 1, 0, Contents::Valid(submission(refused))).unwrap();
        assert_eq!(get(rows, &waiting(rows)[0]).unwrap().fields["name"], "Person 1");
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

#[test]
fn a_stranger_with_many_addresses_neither_shuts_a_visitor_out_nor_buries_her() {
    for (addresses, family) in [(20, 6), (253, 1)] {
        with_rows(1 << 30, |rows| {
            let mut drafts = 0..;
            for address in 0..addresses {
                while send(rows, drafts.next().unwrap(), address) {}
            }
            assert!(drafts.take(family).all(|draft| send(rows, draft, addresses)), "{addresses} addresses");
            let all = tickets(rows);
            assert!(addresses >= 50 || foremost(&all, 50).contains(&&all[all.len() - family]));
        });
    }
}

/// Each of three versions comes by a request, or in the backup of a desk that had it.
#[test]
fn only_the_latest_version_waits_whatever_the_order_of_requests_and_backups() {
    for (steps, ends_withdrawn) in (0..6_u32.pow(4)).flat_map(|steps| [(steps, false), (steps, true)]) {
        let steps = [1, 6, 36, 216].map(|place| steps / place % 6).map(|step| (step / 2, step % 2 == 1));
        let is_withdrawal = |number| ends_withdrawn && number == 2;
        let request = |rows: &mut Rows, number| {
            let contents = if is_withdrawal(number) { Contents::Withdrawn } else { Contents::Valid(submission(0)) };
            send_version(rows, 0, number, 0, contents).unwrap();
        };
        with_rows(1 << 30, |rows| {
            for (backup, (number, is_restored)) in steps.into_iter().enumerate() {
                if !is_restored {
                    request(rows, number);
                    continue;
                }
                with_rows(1 << 30, |lost| {
                    (0..=number).for_each(|number| request(lost, number));
                    for (key, row) in lost.all::<Value>("") {
                        rows.put(&format!("{}{backup}/{key}", floodline_node::DeskBackup::RESTORED_TRAY), &row)
                            .unwrap();
                    }
                });
            }
            let latest = steps.iter().map(|step| step.0).max().filter(|&number| !is_withdrawal(number));
            assert_eq!(versions(rows), Vec::from_iter(latest.map(|number| ("0".into(), number))), "{steps:?}");
        });
    }
}

#[test]
fn a_draft_whose_row_was_lost_is_asked_for_and_taken_again() {
    with_rows(1 << 30, |rows| {
        let fate = |rows: &mut Rows| fates(rows, &[("0".into(), 0)])[0];
        send(rows, 0, 0);
        rows.delete(&waiting(rows)[0].row());
        assert_eq!(fate(rows), Fate::Absent);
        send(rows, 0, 0);
        assert_eq!(fate(rows), Fate::Waiting);
        let ticket = &tickets(rows)[0];
        discard(rows, ticket);
        assert_eq!(fate(rows), Fate::Closed);
    });
}

#[test]
fn a_tray_from_before_versions_keeps_its_items_and_its_memory() {
    with_rows(1 << 30, |rows| {
        let stored = Submission { first_key: Some("0".into()), ..submission(0) };
        rows.put("tray/waiting/000000000007-abc", &stored).unwrap();
        ["0.0", "1.0"].iter().for_each(|words| rows.put(&format!("tray/arrived/{words}"), &true).unwrap());
        assert!(send(rows, 0, 0) && send(rows, 1, 0));
        assert_eq!(tickets(rows), [Ticket("000000000007-abc".into())]);
        send_version(rows, 0, 1, 0, Contents::Valid(submission(0))).unwrap();
        assert_eq!(versions(rows), [("0".into(), 1)]);
    });
}

#[test]
#[should_panic(expected = "the visitor is shut out")]
fn limit_a_stranger_with_any_number_of_addresses_leaves_a_place_for_a_visitor() {
    with_rows(1 << 30, |rows| {
        (0..MAX_WAITING).for_each(|address| _ = send(rows, address, address));
        assert!(send(rows, MAX_WAITING, MAX_WAITING), "the visitor is shut out");
    });
}

#[test]
fn a_repeat_of_an_item_from_before_versions_is_not_late_once_it_is_accepted() {
    with_rows(1 << 30, |rows| {
        let ticket = Ticket("000000000007-abc".into());
        rows.put(&ticket.row(), &Submission { first_key: Some("0".into()), ..submission(0) }).unwrap();
        rows.put("tray/arrived/0.0", &true).unwrap();
        begin_accepting(rows, &ticket, Acceptance { staff: None, key: "key".into() }).unwrap();
        remove(rows, &ticket);
        let lateness = [0, 1].map(|number| send_version(rows, 0, number, 0, Contents::Valid(submission(0))).unwrap());
        assert_eq!(lateness, [false, true]);
    });
}

#[test]
#[should_panic(expected = "the change is not called late")]
fn known_bug_a_change_to_an_item_that_was_accepted_before_versions_is_late() {
    with_rows(1 << 30, |rows| {
        rows.put("tray/arrived/0.0", &true).unwrap();
        assert!(send_version(rows, 0, 1, 0, Contents::Valid(submission(0))).unwrap(), "the change is not called late");
    });
}
