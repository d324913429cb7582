use floodline_api::{Create, Edit, Kind, Refusal, Reply, Request, Status, Written};
use floodline_disk::MemoryDisk;
use floodline_fleet::{Applicant, Authority};

use super::*;
use crate::board::Topic;
use crate::rulings::Ruling;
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
        for table in Table::repaired() {
            self.disk.scan(table, &[], &mut |key, value| {
                if !lost(table, value) {
                    fresh.put(table, key, value);
                }
                true
            });
        }
        let bytes_before = Table::ALL.map(|table| self.disk.bytes(table)).to_vec();
        salvage(&mut fresh, &Damage { bytes_before, took_commits: false });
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

    let roll = shelter.repaired(|table, _| table == Table::State).replica.roll;
    assert!(roll.get(newcomer.claims.device).is_some() && roll.is_revoked(stolen) && !roll.is_revoked(me));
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
    let phone = phone.repaired(|table, _| table != Table::Pocket);
    assert!(phone.replica.pocket.owns(record));
}
