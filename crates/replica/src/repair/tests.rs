use floodline_api::{Create, Edit, Kind, Reading, Refusal, Reply, Request, Response, Session, Status, Written};
use floodline_disk::MemoryDisk;
use floodline_fleet::{Applicant, Authority};

use super::*;
use crate::gossip::state::Topic;
use crate::membership::rulings::Ruling;
use crate::{Action, Now, Options};

/// A device that is alone.
struct Device {
    enrolment: Enrolment,
    disk: MemoryDisk,
    replica: Replica,
    now: Now,
}

fn applicant(name: &str, role: Role) -> Applicant {
    Applicant { name: name.into(), role, camp: Some("north".into()), seed: [name.len() as u8; 32] }
}

fn sighting(name: &str) -> Request {
    let fields = [("name".into(), name.into())].into();
    Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: Some(name.into()) })
}

impl Device {
    fn on(enrolment: Enrolment, disk: MemoryDisk, seed: u8) -> Self {
        let (boxed, now) = (Box::new(disk.clone()), Now::default());
        let replica = Replica::open(enrolment.clone(), boxed, Options::default(), [seed; 32], now).unwrap();
        Self { enrolment, disk, replica, now }
    }

    fn new(role: Role) -> (Self, Authority) {
        let mut authority = Authority::found("valley", Default::default(), [2; 32]);
        let enrolment = authority.enrol([applicant("it", role), applicant("other", Role::Handheld)]).remove(0);
        (Self::on(enrolment, MemoryDisk::new(8 << 20), 1), authority)
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Refusal> {
        self.replica.request(request, None);
        loop {
            for action in self.replica.poll().unwrap() {
                if let Action::Respond { response, .. } = action {
                    return response.result;
                }
            }
            self.now.steady = self.now.steady + Millis(500);
            self.replica.tick(self.now);
        }
    }

    fn wait(&mut self, seconds: u64) {
        self.now.steady = self.now.steady + Millis::seconds(seconds);
        self.replica.tick(self.now);
        self.replica.poll().unwrap();
    }

    fn write(&mut self, request: Request) -> Written {
        let Ok(Reply::Written(written)) = self.ask(request) else { panic!("the write was refused") };
        written
    }

    fn status(&mut self) -> Status {
        let Ok(Reply::Status(status)) = self.ask(Request::Status) else { panic!("there is always a status") };
        *status
    }

    /// Starts again after a repair that could not copy the rows that are `lost`.
    fn repaired(self, lost: impl Fn(Table, &[u8]) -> bool) -> Self {
        let mut fresh = MemoryDisk::new(self.disk.capacity());
        for table in tables_to_salvage(self.replica.me.role) {
            self.disk.scan(table, &[], &mut |key, value| {
                if !lost(table, value) {
                    fresh.put(table, key, value);
                }
                true
            });
        }
        let bytes_before = Table::ALL.map(|table| self.disk.bytes(table)).to_vec();
        salvage(&mut fresh, &self.replica.enrolment, &Damage { bytes_before, ..Damage::default() });
        fresh.commit().unwrap();
        Self::on(self.enrolment, fresh, 2)
    }
}

fn has(row: &[u8], text: &str) -> bool {
    row.windows(text.len()).any(|window| window == text.as_bytes())
}

#[test]
fn a_repair_keeps_certificates_and_revocations() {
    let (mut shelter, mut authority) = Device::new(Role::Shelter);
    let (me, stolen) = (shelter.replica.me.device, *shelter.enrolment.fleet.members.keys().last().unwrap());
    let newcomer = authority.enrol([applicant("newcomer", Role::Handheld)]).remove(0).certificate;
    shelter.replica.publish(Topic::Enrolled, &vec![newcomer.clone()]);
    shelter.replica.publish(Topic::Ruling(Ruling::Revoked(stolen)), &());
    shelter.write(sighting("Ana Ruiz"));

    let membership = shelter.repaired(|table, _| table == Table::State).replica.membership;
    assert!(
        membership.get(newcomer.claims.device).is_some() && membership.is_revoked(stolen) && !membership.is_revoked(me)
    );
}

#[test]
fn a_lost_write_is_reported_and_its_retry_is_not_told_that_it_exists() {
    let (mut shelter, _) = Device::new(Role::Shelter);
    let kept = shelter.write(sighting("Ana Ruiz"));
    let hand_out = || {
        let add = [("blankets handed out".into(), 3)].into();
        Request::Edit(kept.record, Edit { add, key: Some("hand-out".into()), ..Edit::default() })
    };
    shelter.write(hand_out());
    let lost = shelter.write(sighting("Bo Chen"));
    assert_eq!(shelter.status().lost_writes, 0);

    let mut shelter = shelter.repaired(|_, row| has(row, "Bo Chen") || has(row, "blankets handed out"));
    let status = shelter.status();
    assert_eq!((status.lost_writes, status.may_have_lost_more), (1, false));
    assert!(shelter.write(sighting("Ana Ruiz")).retried);
    let again = shelter.write(sighting("Bo Chen"));
    assert!(!again.retried && again.update != lost.update);
    assert!(matches!(shelter.ask(hand_out()), Err(Refusal::Invalid(why)) if why.contains("count twice")));
}

#[test]
fn a_repair_that_loses_no_write_reports_none() {
    let (mut shelter, _) = Device::new(Role::Shelter);
    shelter.write(sighting("Ana Ruiz"));
    let status = shelter.repaired(|table, _| table == Table::State).status();
    assert_eq!((status.lost_writes, status.may_have_lost_more), (0, false));
}

#[test]
fn a_handheld_goes_on_keeping_its_records_whose_writes_have_left_its_outbox() {
    let (mut phone, _) = Device::new(Role::Handheld);
    let record = phone.write(sighting("Ana Ruiz")).record;
    let phone = phone.repaired(|table, _| table != Table::Cache);
    assert!(phone.replica.cache.owns(record));
}

/// A phone that has placed two writes as its own hub, and the first one's record.
fn phone_with_two_writes() -> (Device, Written) {
    let (mut phone, _) = Device::new(Role::Handheld);
    let (first, second) = (phone.write(sighting("Ana Ruiz")), phone.write(sighting("Bo Chen")));
    while !phone.replica.local().heads().has(second.update) {
        phone.wait(1);
        assert!(phone.ask(Request::Read(first.record)).is_ok() && phone.now.steady < Millis::minutes(10));
    }
    (phone, first)
}

#[test]
fn a_handheld_shows_its_records_at_once_if_the_damage_has_spared_them() {
    let (phone, first) = phone_with_two_writes();
    let mut phone =
        phone.repaired(|table, row| table == Table::Notices || (table == Table::Outbox && has(row, "Bo Chen")));
    assert!(matches!(phone.ask(Request::Read(first.record)), Ok(Reply::Reading(Reading::Whole(_)))));
    phone.write(sighting("Ife Okoro"));
    assert_eq!(phone.status().lost_writes, 0);
}

#[test]
fn a_handheld_whose_cache_is_damaged_shows_its_intact_writes() {
    shows_an_intact_write_after_losing(&[Table::Cache]);
}

#[test]
fn a_handheld_whose_state_is_damaged_shows_its_intact_writes() {
    shows_an_intact_write_after_losing(&[Table::State]);
}

#[test]
#[should_panic(expected = "an intact write is hidden")]
fn known_bug_a_handheld_that_loses_its_state_and_the_copies_hides_its_intact_writes_until_it_meets_a_hub() {
    shows_an_intact_write_after_losing(&[Table::State, Table::Retries]);
}

#[test]
fn a_handheld_that_hides_an_intact_write_still_says_what_is_in_it() {
    let (phone, written) = phone_with_a_write_that_follows_anothers();
    let mut phone = phone.repaired(|table, _| matches!(table, Table::State | Table::Retries));
    (0..30).for_each(|_| phone.wait(1));
    let reply = phone.ask(Request::Read(written.record));
    let Ok(Reply::Reading(Reading::UnavailableHere { own_edits: Some(edits), .. })) = reply else {
        panic!("{reply:?}")
    };
    assert_eq!(edits.set["name"], "Ana Ruiz");

    // That is no version, so the next write does not wait for it.
    let next = phone.write(sighting("Bo Chen")).update;
    assert!(!phone.replica.outbox.handed(&phone.disk, next).unwrap().seen.updates.has(written.update));
}

fn phone_with_a_write_that_follows_anothers() -> (Device, Written) {
    let (mut phone, _) = Device::new(Role::Handheld);
    // It has been shown another device's update, which its next write depends on.
    let writer = floodline_record::Writer { device: DeviceId(2), incarnation: 7 };
    phone.replica.recorder().note_updates(Some([UpdateId { writer, seq: 1 }]));
    phone.replica.cache.cut.frontier.raise(Stream(writer), 1);
    let written = phone.write(sighting("Ana Ruiz"));
    (phone, written)
}

fn shows_an_intact_write_after_losing(lost: &[Table]) {
    let (mut phone, written) = phone_with_a_write_that_follows_anothers();
    let is_shown =
        |phone: &mut Device| matches!(phone.ask(Request::Read(written.record)), Ok(Reply::Reading(Reading::Whole(_))));
    assert!(is_shown(&mut phone));

    let mut phone = phone.repaired(|table, _| lost.contains(&table));
    let is_shown_again = (0..60).any(|_| {
        phone.wait(1);
        is_shown(&mut phone)
    });
    assert!(is_shown_again, "an intact write is hidden");
}

#[test]
fn a_handheld_that_has_lost_its_state_does_not_show_a_lone_edit_as_a_version() {
    let record = UpdateId { writer: floodline_record::Writer { device: DeviceId(2), incarnation: 7 }, seq: 1 };
    let mut phone = phone_with_two_writes().0.repaired(|table, _| matches!(table, Table::State | Table::Retries));
    let edit = [("place".into(), "Mill".into())];
    let edit = Request::Edit(record, Edit { set: edit.into(), ..Edit::default() });
    phone.write(edit);
    for _ in 0..60 {
        let reply = phone.ask(Request::Read(record));
        let lists_it = matches!(reply, Ok(Reply::Reading(Reading::UnavailableHere { own_edits: Some(_), .. })));
        assert!(lists_it || reply == Err(Refusal::CatchingUp), "{reply:?}");
        phone.wait(1);
    }
}

#[test]
fn a_repaired_device_does_not_show_a_record_without_a_write_that_it_still_has() {
    let (mut device, _) = Device::new(Role::Handheld);
    let record = device.write(sighting("Ana Ruiz")).record;
    let set = [("place".into(), "North school".into())].into();
    device.write(Request::Edit(record, Edit { set, ..Edit::default() }));
    (0..30).for_each(|_| device.wait(1));

    let is_lost = |table, row: &[u8]| table == Table::State || (table == Table::Loose && has(row, "North school"));
    let mut device = device.repaired(is_lost);
    // On a full drive nothing is placed, so the write stays out of the view.
    let mut full = device.read_only();
    full.reclaim_while(|| true).unwrap();
    assert_eq!(respond(&mut full, Request::Read(record), None).result, Err(Refusal::CatchingUp));
    let list =
        Request::List(floodline_api::List { kind: Kind::Sighting, after: None, limit: 10, window: None, camp: None });
    assert_eq!(respond(&mut full, list, None).result, Err(Refusal::CatchingUp));

    let mut versions = Vec::new();
    for _ in 0..300 {
        device.now.steady = device.now.steady + Millis(100);
        if let Ok(Reply::Reading(reading)) = device.ask(Request::Read(record)) {
            versions.extend(reading.view().map(|view| view.version.updates));
        }
        device.replica.tick(device.now);
    }
    versions.dedup();
    assert_eq!(versions, [2]);
}

#[test]
fn no_role_shows_an_older_version_after_damage_to_its_log_and_journal() {
    for role in [Role::Handheld, Role::Shelter] {
        let (mut device, _) = Device::new(role);
        let record = device.write(sighting("Ana Ruiz")).record;
        let set = [("place".into(), "North school".into())].into();
        device.write(Request::Edit(record, Edit { set, ..Edit::default() }));
        (0..30).for_each(|_| device.wait(1));

        let is_lost =
            |table, row: &[u8]| table == Table::CacheJournal || (table == Table::Loose && has(row, "North school"));
        let mut device = device.repaired(is_lost);
        let mut versions = Vec::new();
        for _ in 0..300 {
            device.now.steady = device.now.steady + Millis(100);
            if let Ok(Reply::Reading(reading)) = device.ask(Request::Read(record)) {
                versions.extend(reading.view().map(|view| view.version.updates));
            }
            device.replica.tick(device.now);
        }
        versions.dedup();
        assert_eq!(versions, [2], "{role:?}");
    }
}

/// A lone device on which damage has stranded the edit of a record.
fn with_a_stranded_edit(role: Role) -> (Device, RecordId) {
    let (mut device, _) = Device::new(role);
    let record = device.write(sighting("Ana Ruiz")).record;
    device.write(sighting("Lost Forever"));
    let set = [("place".into(), "North school".into())].into();
    device.write(Request::Edit(record, Edit { set, ..Edit::default() }));

    let mut device = device.repaired(|table, row| table == Table::Parity || has(row, "Lost Forever"));
    (0..30).for_each(|_| device.wait(1));
    assert_eq!(device.status().stranded, 1);
    (device, record)
}

#[test]
fn a_lone_device_does_not_show_a_record_without_its_stranded_edit() {
    for role in [Role::Handheld, Role::Shelter] {
        let (mut device, record) = with_a_stranded_edit(role);
        assert_eq!(device.ask(Request::Read(record)), Err(Refusal::CatchingUp), "{role:?}");
    }
}

#[test]
fn a_stranded_write_does_not_hide_its_record_on_a_full_drive() {
    // The drive fills either before the repaired device has started, or when it has run for a while.
    for seconds in [0, 30] {
        let (mut device, _) = Device::new(Role::Shelter);
        let [record, untouched] = ["Ana Ruiz", "Bo Chen"].map(|name| device.write(sighting(name)).record);
        device.write(sighting("Lost Forever"));
        let set = [("place".into(), "North school".into())].into();
        device.write(Request::Edit(record, Edit { set, ..Edit::default() }));
        let mut device = device.repaired(|table, row| table == Table::Parity || has(row, "Lost Forever"));
        (0..seconds).for_each(|_| device.wait(1));

        let mut full = device.read_only();
        full.reclaim_while(|| true).unwrap();
        let mut ask = |request| respond(&mut full, request, None).result;
        assert!(matches!(ask(Request::Status), Ok(Reply::Status(status)) if status.stranded == 1));
        let reply = ask(Request::Read(untouched));
        assert!(matches!(reply, Ok(Reply::Reading(Reading::Whole(_)))), "{seconds}: {reply:?}");
        // It has shown the edit, so only a person may settle for less. That takes no room.
        assert_eq!(ask(Request::Read(record)), Err(Refusal::CatchingUp));
        assert_eq!(ask(Request::CarryOn), Ok(Reply::Done));
        let reply = ask(Request::Read(record));
        assert!(matches!(reply, Ok(Reply::Reading(Reading::Whole(_)))), "{seconds}: {reply:?}");
    }
}

#[test]
fn a_stranded_write_that_was_dealt_with_before_the_drive_filled_does_not_hide_its_record() {
    for is_written_again in [true, false] {
        let (mut device, record) = with_a_stranded_edit(Role::Shelter);
        let Ok(Reply::Stranded(mut stranded)) = device.ask(Request::Stranded { from: 0 }) else { panic!("no list") };
        let again = stranded.writes.remove(0).into_request(&BTreeMap::new());
        device.ask(if is_written_again { again } else { Request::CarryOn }).unwrap();
        let mut full = device.read_only();
        full.reclaim_while(|| true).unwrap();
        let reply = respond(&mut full, Request::Read(record), None).result;
        let Ok(Reply::Reading(Reading::Whole(view))) = reply else { panic!("{reply:?}") };
        assert_eq!(view.value("place").is_some(), is_written_again);
    }
}

#[test]
fn entries_segments_and_bundles_are_taken_back_without_their_keys() {
    let (mut shelter, _) = Device::new(Role::Shelter);
    let mut records = Vec::new();
    for number in 0..6 {
        let fields = [("name".into(), "Ana Ruiz".into()), ("text".into(), "seen ".repeat(100).into())].into();
        records.push(
            shelter.write(Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None })).record,
        );
        while !shelter.replica.log.heads().has(records[number]) {
            shelter.wait(1);
        }
        if number < 3 {
            shelter.replica.seal_all();
        }
    }
    shelter.wait(0);
    for table in [Table::Loose, Table::Segments, Table::Bundles] {
        let key = shelter.disk.keys(table, &[]).swap_remove(1);
        let value = shelter.disk.get(table, &key).unwrap();
        shelter.disk.delete(table, &key);
        shelter.disk.put(Table::State, &[KEYLESS, &[table as u8]].concat(), &value);
    }
    let mut shelter =
        shelter.repaired(|table, row| table == Table::Outbox || (table == Table::State && row.len() < 40));
    (0..30).for_each(|_| shelter.wait(1));
    for record in records {
        assert!(matches!(shelter.ask(Request::Read(record)), Ok(Reply::Reading(Reading::Whole(_)))), "{record}");
    }
}

impl Device {
    /// The same device on a full drive, whose changes are never saved.
    fn read_only(&self) -> Replica {
        let (unsaved, options) = (Box::new(self.disk.image()), Options { is_read_only: true, ..Options::default() });
        Replica::open(self.enrolment.clone(), unsaved, options, [3; 32], Now::default()).unwrap()
    }
}

fn respond(replica: &mut Replica, request: Request, session: Option<&Session>) -> Response {
    replica.request(request, session);
    let mut actions = (0..100).flat_map(|second| {
        replica.tick(Now { steady: Millis::seconds(second), ..Now::default() });
        replica.poll().unwrap()
    });
    actions.find_map(|it| if let Action::Respond { response, .. } = it { Some(response) } else { None }).unwrap()
}

#[test]
fn a_session_that_read_from_a_full_drive_still_reveals_an_older_disk() {
    let (mut phone, _) = Device::new(Role::Handheld);
    let (backup, other) = (phone.disk.image(), floodline_record::Writer { device: DeviceId(2), incarnation: 7 });
    phone.replica.recorder().take_for_write();
    phone.wait(0);
    let session = respond(&mut phone.read_only(), Request::Status, None).session;

    let mut phone = Device::on(phone.enrolment, backup, 4);
    phone.replica.attach(None);
    respond(&mut phone.replica, Request::Status, Some(&session));
    assert!(phone.replica.history.may_have_shown(&phone.disk, UpdateId { writer: other, seq: 1 }));
}

#[test]
fn writes_after_a_full_drive_depend_on_the_cached_updates_and_not_on_their_places() {
    let (mut phone, _) = Device::new(Role::Handheld);
    let writer = floodline_record::Writer { device: DeviceId(2), incarnation: 7 };
    let (id, mut copy) = (UpdateId { writer, seq: 1 }, Record::default());
    let target = floodline_record::Target::Create { kind: Kind::Sighting, about: None };
    let at = Default::default();
    copy.apply(&floodline_record::Update { id, at, target, changes: vec![], replaces: vec![], body: None });
    phone.replica.cache.keep(&mut phone.disk, id, Pinning::Lent, &copy);
    phone.replica.cache.cut.frontier.raise(Stream(writer), 5);
    phone.replica.resume_writing(false);
    let written = phone.write(sighting("Bo Chen")).update;
    let seen = phone.replica.outbox.handed(&phone.disk, written).unwrap().seen;
    assert!(seen.base.is_empty() && seen.updates.has(id));
}

#[test]
fn a_session_that_read_from_a_full_drive_is_not_taken_for_one_of_a_lost_disk() {
    let (mut phone, _) = Device::new(Role::Handheld);
    let writer = floodline_record::Writer { device: DeviceId(2), incarnation: 7 };
    let (lease, supply) = (UpdateId { writer, seq: 1 }, UpdateId { writer, seq: 2 });
    phone.replica.cache.keep(&mut phone.disk, lease, Pinning::Lent, &Record::default());
    phone.wait(0);
    let mut full = phone.read_only();
    full.recorder().note_unkept(lease);
    full.recorder().take_for_write();
    let session = respond(&mut full, Request::Status, None).session;

    let mut phone = Device::on(phone.enrolment, phone.disk, 4);
    phone.replica.resume_writing(false);
    // No log can answer for it, as when its cache is ahead of its own.
    phone.replica.attach(None);
    let hand_out = Edit { add: [("blankets".into(), -3)].into(), ..Edit::default() };
    respond(&mut phone.replica, Request::Edit(supply, hand_out), Some(&session)).result.unwrap();
    respond(&mut phone.replica, Request::Read(supply), Some(&session)).result.unwrap();
}

#[test]
fn a_write_depends_on_the_whole_view_once_that_is_assumed_to_have_been_shown() {
    let (mut phone, _) = Device::new(Role::Handheld);
    let anothers = Stream(floodline_record::Writer { device: DeviceId(2), incarnation: 7 });
    phone.replica.cache.cut.frontier.raise(anothers, 5);
    let depends_on = |phone: &mut Device, name| {
        let id = phone.write(sighting(name)).update;
        phone.replica.outbox.handed(&phone.disk, id).unwrap().seen.base.get(anothers)
    };
    assert_eq!(depends_on(&mut phone, "Ana Ruiz"), 0);
    phone.replica.cache.cut.frontier.raise(anothers, 5);
    phone.replica.recorder().assume_all_was_shown();
    assert_eq!(depends_on(&mut phone, "Bo Chen"), 5);
}
