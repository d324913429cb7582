//! The judge on histories made by hand. `scripts/planted-bugs` tries it on real bugs.

use std::time::Duration;

use floodline_api::{Age, DeviceId, Kind, Stage, UpdateId, VersionView};
use floodline_check::history::{
    Change, Decision, Event, Extent, Owed, OwnWrite, Part, Piece, Shown, Value, View, What, Write,
};
use floodline_check::{Clause, Device, Fate, History, MAX_STEP, Recorder, judge};
use floodline_fleet::Role;
use floodline_meter::{Step, Work};
use floodline_record::Writer;

const SHELTER: DeviceId = DeviceId(1);
const ANA: DeviceId = DeviceId(2);
const BEN: DeviceId = DeviceId(3);
const CHE: DeviceId = DeviceId(4);

/// Each event comes a second after the last. Each write has a row of its own, with the same number.
struct Tale {
    history: History,
    writes: Vec<(Write, i64)>,
}

impl Tale {
    fn new() -> Self {
        let device = |(name, role): (&str, _)| Device {
            name: name.into(),
            role,
            capacity_bytes: 1000,
            camp: None,
            is_headquarters: false,
        };
        let devices =
            [("s0", Role::Shelter), ("ana", Role::Handheld), ("ben", Role::Handheld), ("che", Role::Handheld)];
        let history =
            History { one_record_in: 1, every_commit: true, devices: devices.map(device).into(), ..History::default() };
        Self { history, writes: Vec::new() }
    }

    fn now(&self) -> i64 {
        self.history.events.len() as i64
    }

    fn tell(&mut self, device: DeviceId, what: What) {
        self.history.events.push(Event { at: Duration::from_secs(self.now() as u64), device, what });
    }

    fn store(&mut self, device: DeviceId, write: usize) {
        self.tell(device, What::Disk { gained: vec![write as u32], dropped: Vec::new(), bytes: 1 });
    }

    fn drop(&mut self, device: DeviceId, write: usize) {
        self.tell(device, What::Disk { gained: Vec::new(), dropped: vec![write as u32], bytes: 1 });
    }

    /// Creates a record, or sets its one field in the place of its first value.
    fn write(&mut self, device: DeviceId, edits: Option<usize>) -> usize {
        let number = self.writes.len();
        let is_loss = |event: &&Event| event.device == device && matches!(event.what, What::Befell(Fate::DiskLost));
        let incarnation = 1 + self.history.events.iter().filter(is_loss).count() as u32;
        let id = UpdateId { writer: Writer { device, incarnation }, seq: number as u32 + 1 };
        let create = edits.map(|create| self.writes[create].0.id);
        self.history.rows.push(vec![Piece { id, part: Part::Whole, in_edition: false, mark: 0, notes: Some(0) }]);
        self.store(device, number);
        let write = Write {
            id,
            record: create.unwrap_or(id),
            asked: Some(Duration::from_secs(self.now() as u64)),
            kind: create.is_none().then_some(Kind::Person),
            about: None,
            changes: vec![("status".into(), Change::Set(Value::Hashed(number as u64), None))],
            seen: None,
            replaced: create.into_iter().collect(),
            spared: Vec::new(),
            key: None,
            retried: false,
            bytes: 1,
            mark: 0,
        };
        self.writes.push((write.clone(), self.now()));
        self.tell(device, What::Wrote(Box::new(write)));
        number
    }

    /// A version with these writes, and the values of those in `values`.
    fn show(&mut self, device: DeviceId, version: &[usize], values: &[usize]) {
        let share = |write: &usize| {
            let [a, b, c, d, ..] = *blake3::hash(&self.writes[*write].0.id.to_key()).as_bytes();
            u32::from_le_bytes([a, b, c, d])
        };
        let shown = |&write: &usize| {
            let (by, at) = (Some(self.writes[write].0.id), self.writes[write].1);
            Shown { value: Value::Hashed(write as u64), removed: false, by, at, revoked: false }
        };
        let view = View {
            record: self.writes[version[0]].0.record,
            extent: Extent::Whole,
            kind: Some(Kind::Person),
            about: None,
            version: VersionView {
                updates: version.len() as u32,
                digest: version.iter().map(share).fold(0, u32::wrapping_add),
            },
            age: Age { seconds: (self.now() - self.writes[version[version.len() - 1]].1) as u64, ..Age::default() },
            news_age_s: None,
            copy_of: None,
            fields: vec![("status".into(), values.iter().map(shown).collect())],
            pending: Vec::new(),
            outdated: false,
        };
        self.tell(device, What::Read { record: view.record, view: Some(Box::new(view)), own_writes: Vec::new() });
    }

    fn alter_last_view(&mut self, alter: impl FnOnce(&mut View)) {
        let Some(Event { what: What::Read { view: Some(view), .. }, .. }) = self.history.events.last_mut() else {
            panic!("the last event is no view")
        };
        alter(view);
    }

    fn wait(&mut self, seconds: usize) {
        (0..seconds).for_each(|_| self.tell(SHELTER, What::Census));
    }

    /// An edit that replaces nothing, to a record that the device has not shown.
    fn write_blind(&mut self, device: DeviceId, create: usize) -> usize {
        let number = self.write(device, Some(create));
        let Some(Event { what: What::Wrote(write), .. }) = self.history.events.last_mut() else { unreachable!() };
        write.replaced.clear();
        number
    }

    fn listed(&self, write: usize) -> OwnWrite {
        let (write, at) = &self.writes[write];
        let age = Age { seconds: (self.now() - at) as u64, clock_suspect: false, at: *at };
        OwnWrite { id: write.id, age, changes: write.changes.clone() }
    }

    fn say_unavailable(&mut self, device: DeviceId, create: usize, lists_own_edits: bool) {
        let record = self.writes[create].0.id;
        let is_own = |write: &Write| lists_own_edits && write.record == record && write.id.writer.device == device;
        let own = (0..self.writes.len()).filter(|&write| is_own(&self.writes[write].0));
        let own_writes = own.map(|write| self.listed(write)).collect();
        self.tell(device, What::Read { record, view: None, own_writes });
    }

    fn broken(&self) -> Vec<Clause> {
        judge(&self.history).violated().map(|(clause, _)| clause).collect()
    }
}

#[test]
fn custody_needs_three_disks_and_a_shelter() {
    for (holders, broken) in [(&[BEN, SHELTER][..], false), (&[SHELTER], true), (&[BEN, CHE], true)] {
        let mut tale = Tale::new();
        let write = tale.write(ANA, None);
        holders.iter().for_each(|holder| tale.store(*holder, write));
        tale.tell(ANA, What::Reached(tale.writes[write].0.id, Stage::Custodied));
        assert_eq!(tale.broken() == [Clause::Custodied], broken, "{holders:?}");
    }
}

#[test]
fn an_edition_is_no_copy_for_custody_or_for_eviction() {
    let mut tale = Tale::new();
    let write = tale.write(ANA, None);
    let edition = tale.history.rows.len();
    tale.history.rows.push(vec![Piece { in_edition: true, ..tale.history.rows[write][0] }]);
    tale.store(SHELTER, write);
    tale.store(CHE, edition);
    tale.tell(ANA, What::Reached(tale.writes[write].0.id, Stage::Custodied));
    assert_eq!(tale.broken(), [Clause::Custodied]);
    tale.store(BEN, write);
    tale.drop(ANA, write);
    assert!(tale.broken().contains(&Clause::Eviction));
}

#[test]
fn the_second_of_four_holders_may_not_let_go() {
    let mut tale = Tale::new();
    let write = tale.write(ANA, None);
    [SHELTER, BEN, CHE].into_iter().for_each(|holder| tale.store(holder, write));
    tale.drop(ANA, write);
    assert_eq!(tale.broken(), []);
    tale.drop(BEN, write);
    assert_eq!(tale.broken(), [Clause::Eviction]);
}

#[test]
fn a_dependency_is_followed_through_other_records_and_devices() {
    let mut tale = Tale::new();
    let report = tale.write(SHELTER, None);
    let correction = tale.write(SHELTER, Some(report));
    tale.show(ANA, &[report, correction], &[correction]);
    let sighting = tale.write(ANA, None);
    tale.show(BEN, &[sighting], &[sighting]);
    let roster = tale.write(BEN, None);
    tale.show(CHE, &[report], &[report]);
    tale.show(CHE, &[roster], &[roster]);
    assert_eq!(tale.broken(), []);

    tale.show(CHE, &[report], &[report]);
    let verdict = judge(&tale.history);
    let (clause, tally) = verdict.violated().next().unwrap();
    let actors: Vec<_> = tally.story.iter().map(|line| line.split_whitespace().nth(2).unwrap()).collect();
    assert_eq!((clause, &actors[..]), (Clause::Dependencies, &["s0", "ana", "ana", "ben", "ben", "che", "che"][..]));
}

#[test]
fn an_old_disk_excuses_an_old_answer_only_in_a_new_session() {
    for (new_session, broken) in [(true, vec![]), (false, vec![Clause::NeverBackward])] {
        let mut tale = Tale::new();
        let report = tale.write(SHELTER, None);
        let correction = tale.write(SHELTER, Some(report));
        tale.show(ANA, &[report, correction], &[correction]);
        tale.tell(ANA, What::Befell(Fate::DiskLost));
        if new_session {
            tale.tell(ANA, What::NewSession);
        }
        tale.show(ANA, &[report], &[report]);
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn an_old_answer_is_not_excused_by_a_loss_that_comes_after_it() {
    let mut tale = Tale::new();
    let report = tale.write(BEN, None);
    let correction = tale.write(SHELTER, Some(report));
    tale.show(ANA, &[report, correction], &[correction]);
    tale.tell(ANA, What::Befell(Fate::DiskLost));
    tale.show(ANA, &[report], &[report]);
    tale.tell(SHELTER, What::Befell(Fate::DiskLost));
    assert_eq!(tale.broken(), [Clause::NeverBackward]);
}

#[test]
fn a_session_goes_on_after_a_lost_disk_only_if_its_writes_were_on_another() {
    for (copied, new_session, broken) in
        [(true, false, vec![]), (false, true, vec![]), (false, false, vec![Clause::OwnWrites])]
    {
        let mut tale = Tale::new();
        let first = tale.write(ANA, None);
        if copied {
            tale.store(SHELTER, first);
        }
        tale.tell(ANA, What::Befell(Fate::DiskLost));
        if new_session {
            tale.tell(ANA, What::NewSession);
        }
        tale.write(ANA, None);
        tale.tell(SHELTER, What::Befell(Fate::DiskLost));
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn concurrent_values_must_both_be_shown() {
    let mut tale = Tale::new();
    let report = tale.write(SHELTER, None);
    let (alive, injured) = (tale.write(ANA, Some(report)), tale.write(BEN, Some(report)));
    tale.show(CHE, &[report, alive, injured], &[alive, injured]);
    assert_eq!(tale.broken(), []);
    tale.show(CHE, &[report, alive, injured], &[injured]);
    assert_eq!(tale.broken(), [Clause::Concurrent]);
}

#[test]
fn a_shelter_may_not_count_on_a_device_that_it_has_revoked() {
    for (past_holders, holders, broken) in [
        ([ANA, BEN], [ANA, BEN], vec![]),
        ([ANA, BEN], [ANA, CHE], vec![Clause::Custodied]),
        ([ANA, CHE], [ANA, BEN], vec![Clause::Survives]),
    ] {
        let mut tale = Tale::new();
        let report = tale.write(SHELTER, None);
        past_holders.into_iter().for_each(|holder| tale.store(holder, report));
        tale.tell(SHELTER, What::Ruled { on: CHE, revoked: true });
        let correction = tale.write(SHELTER, Some(report));
        holders.into_iter().for_each(|holder| tale.store(holder, correction));
        tale.tell(SHELTER, What::Reached(tale.writes[correction].0.id, Stage::Custodied));
        tale.tell(SHELTER, What::Closing);
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn what_a_handheld_accepted_from_a_revoked_device_is_owed_to_the_shelter() {
    let mut tale = Tale::new();
    [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, What::Befell(Fate::Moved(Some("north".into())))));
    let report = tale.write(SHELTER, None);
    let correction = tale.write(CHE, Some(report));
    tale.show(ANA, &[report, correction], &[correction]);
    tale.tell(SHELTER, What::Ruled { on: CHE, revoked: true });
    let own = tale.write(ANA, Some(report));
    tale.tell(SHELTER, What::Closing);
    tale.show(SHELTER, &[report], &[report]);
    tale.show(ANA, &[report, correction, own], &[correction, own]);
    assert!(tale.broken().contains(&Clause::Identical));
}

#[test]
fn a_blind_edit_may_be_unavailable_only_if_it_is_listed_and_never_at_a_shelter() {
    for (device, lists, is_broken) in [(ANA, true, false), (ANA, false, true), (SHELTER, true, true)] {
        let mut tale = Tale::new();
        let report = tale.write(BEN, None);
        tale.write_blind(device, report);
        tale.say_unavailable(device, report, lists);
        assert_eq!(tale.broken().contains(&Clause::OwnWrites), is_broken, "{device} {lists}");
    }
}

#[test]
fn only_a_shelter_may_show_its_own_edit_alone() {
    for (writer, reader, broken) in
        [(ANA, ANA, vec![Clause::Availability]), (SHELTER, SHELTER, vec![]), (CHE, ANA, vec![])]
    {
        let mut tale = Tale::new();
        let report = tale.write(BEN, None);
        let edit = tale.write_blind(writer, report);
        tale.show(reader, &[edit], &[edit]);
        tale.alter_last_view(|view| (view.kind, view.extent) = (None, Extent::Partial));
        assert_eq!(tale.broken(), broken, "{writer} {reader}");
    }
}

#[test]
fn replacing_anothers_value_unseen_brings_its_past() {
    for (replaces, broken) in [(false, vec![]), (true, vec![Clause::Dependencies])] {
        let mut tale = Tale::new();
        let (report, sighting) = (tale.write(SHELTER, None), tale.write(SHELTER, None));
        _ = if replaces { tale.write(ANA, Some(sighting)) } else { tale.write_blind(ANA, sighting) };
        let edit = tale.write_blind(CHE, report);
        tale.show(ANA, &[edit], &[edit]);
        tale.alter_last_view(|view| (view.kind, view.extent) = (None, Extent::Partial));
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn an_unavailable_record_must_list_every_edit_even_after_a_lost_disk() {
    for (loses_disk, listed) in [(false, 1), (false, 2), (true, 0), (true, 2)] {
        let mut tale = Tale::new();
        let (report, sighting) = (tale.write(SHELTER, None), tale.write(SHELTER, None));
        tale.show(ANA, &[sighting], &[sighting]);
        if loses_disk {
            tale.tell(ANA, What::Befell(Fate::DiskLost));
        }
        let edits = [tale.write_blind(ANA, report), tale.write_blind(ANA, report)];
        let own_writes = edits[..listed].iter().map(|&edit| tale.listed(edit)).collect();
        tale.tell(ANA, What::Read { record: tale.writes[report].0.id, view: None, own_writes });
        assert_eq!(tale.broken() == [Clause::OwnWrites], listed < 2, "{loses_disk} {listed}");
    }
}

#[test]
fn an_edit_may_not_make_a_readable_record_unavailable() {
    let mut tale = Tale::new();
    tale.history.devices.iter_mut().for_each(|device| device.capacity_bytes = 1 << 30);
    let report = tale.write(SHELTER, None);
    tale.show(ANA, &[report], &[report]);
    tale.wait(60);
    tale.write(ANA, Some(report));
    assert_eq!(tale.broken(), []);
    tale.say_unavailable(ANA, report, true);
    assert_eq!(tale.broken(), [Clause::OwnWrites, Clause::Availability]);
}

#[test]
fn a_devices_own_record_may_be_unavailable_only_after_a_release() {
    for is_released in [false, true] {
        let mut tale = Tale::new();
        let (report, sighting) = (tale.write(ANA, None), tale.write(SHELTER, None));
        tale.show(ANA, &[sighting], &[sighting]);
        if is_released {
            tale.tell(ANA, What::Released(tale.writes[report].0.id));
        }
        tale.write_blind(ANA, report);
        tale.say_unavailable(ANA, report, true);
        assert_eq!(tale.broken() == [Clause::OwnWrites], !is_released);
    }
}

#[test]
fn a_blind_edit_must_be_readable_after_two_minutes_beside_a_shelter() {
    let mut tale = Tale::new();
    [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, What::Befell(Fate::Moved(Some("north".into())))));
    let (report, sighting) = (tale.write(SHELTER, None), tale.write(SHELTER, None));
    // They have their second copies in time.
    [report, sighting].into_iter().for_each(|write| tale.store(BEN, write));
    tale.show(ANA, &[sighting], &[sighting]);
    let edit = tale.write_blind(ANA, report);
    tale.store(SHELTER, edit);
    tale.wait(100);
    tale.say_unavailable(ANA, report, true);
    assert_eq!(tale.broken(), []);
    // What befalls another device does not start the two minutes again.
    tale.tell(BEN, What::Befell(Fate::Down));
    tale.wait(30);
    tale.say_unavailable(ANA, report, true);
    assert_eq!(tale.broken(), [Clause::OwnWrites]);
}

#[test]
fn a_sample_excuses_a_late_copy_only_while_the_shelter_lacks_what_the_device_had_seen() {
    let hidden = |seq| UpdateId { writer: Writer { device: BEN, incarnation: 1 }, seq };
    for (owed, learnt_at, arrived_at, is_broken) in [
        (Owed::Update(hidden(2)), 0, 100, false),
        (Owed::AtLeast(2), 0, 100, false),
        (Owed::Update(hidden(2)), 0, 10, true),
        (Owed::AtLeast(2), 0, 10, true),
        (Owed::AtLeast(1), 0, 100, true),
        (Owed::AtLeast(2), 6, 100, true),
        (Owed::AtLeast(3), 500, 100, true),
    ] {
        let mut tale = Tale::new();
        tale.history.one_record_in = 6;
        for (device, camp) in [(SHELTER, "north"), (ANA, "south"), (ANA, "north")] {
            tale.tell(device, What::Befell(Fate::Moved(Some(camp.into()))));
        }
        let report = tale.write(SHELTER, None);
        let edit = tale.write_blind(ANA, report);
        tale.store(SHELTER, edit);
        tale.history.rows.push(vec![Piece { in_edition: true, ..tale.history.rows[report][0] }]);
        tale.wait(130);
        tale.say_unavailable(ANA, report, true);

        let unsampled = &mut tale.history.unsampled;
        // The device edits the hidden record after 5 seconds, and the shelter has that edit with the create.
        let own = UpdateId { writer: Writer { device: ANA, incarnation: 1 }, seq: 9 };
        let past = [(owed, learnt_at), (Owed::Update(own), 5)];
        unsampled.pasts.insert(ANA, past.map(|(owed, at)| ((hidden(1), owed), Duration::from_secs(at))).into());
        unsampled.rows.insert(1, [hidden(1), own].map(|update| (hidden(1), update)).into());
        unsampled.rows.insert(2, [(hidden(1), hidden(2))].into());
        unsampled.gains.insert(SHELTER, [(1, Duration::ZERO), (2, Duration::from_secs(arrived_at))].into());
        assert_eq!(tale.broken().contains(&Clause::OwnWrites), is_broken, "{owed:?} {learnt_at} {arrived_at}");
    }
}

#[test]
fn a_bare_name_in_a_search_counts_as_shown() {
    for is_hit in [false, true] {
        let (mut tale, name) = (Tale::new(), 7);
        let report = tale.write(BEN, None);
        tale.write(BEN, Some(report));
        let Some(Event { what: What::Wrote(renaming), .. }) = tale.history.events.last_mut() else { unreachable!() };
        renaming.changes[0].1 = Change::Set(Value::Hashed(1), Some(name));
        let leads = Vec::from_iter(is_hit.then_some((renaming.record, name)));
        let (scope, views) = (floodline_api::Scope::Recent, Vec::new());
        let search = floodline_check::history::Search { name, scope, copy_of: None, cut_short: false, views, leads };
        tale.tell(ANA, What::Searched(Box::new(search)));
        tale.show(ANA, &[report], &[report]);
        assert_eq!(tale.broken().contains(&Clause::Dependencies), is_hit);
    }
}

#[test]
fn only_a_full_handheld_that_lacks_a_write_may_call_its_copy_outdated() {
    for (device, bytes, lacks_one, broken) in
        [(ANA, 900, true, false), (ANA, 1, true, true), (ANA, 900, false, true), (SHELTER, 900, true, true)]
    {
        let mut tale = Tale::new();
        let report = tale.write(BEN, None);
        if lacks_one {
            tale.write(BEN, Some(report));
        }
        tale.tell(device, What::Disk { gained: Vec::new(), dropped: Vec::new(), bytes });
        tale.show(device, &[report], &[report]);
        tale.alter_last_view(|view| (view.extent, view.outdated) = (Extent::Partial, true));
        assert_eq!(tale.broken() == [Clause::Availability], broken, "{device} {bytes} {lacks_one}");
    }
}

#[test]
fn a_blind_edit_may_be_unavailable_in_the_end_only_if_no_shelter_may_show_its_record() {
    for (has_create, has_its_past) in [(true, true), (true, false), (false, true)] {
        let mut tale = Tale::new();
        let north = || What::Befell(Fate::Moved(Some("north".into())));
        [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, north()));
        let (earlier, report) = (tale.write(BEN, None), tale.write(BEN, None));
        for (write, is_there) in [(earlier, has_its_past), (report, has_create)] {
            is_there.then(|| tale.store(SHELTER, write));
        }
        tale.write_blind(ANA, report);
        tale.tell(SHELTER, What::Closing);
        tale.say_unavailable(ANA, report, true);
        assert_eq!(tale.broken().contains(&Clause::OwnWrites), has_create && has_its_past);
    }
}

#[test]
fn a_session_goes_on_after_damage_only_if_the_device_still_shows_the_write_that_no_disk_holds() {
    for (is_damage, shows_it) in [(true, true), (true, false), (false, true)] {
        let mut tale = Tale::new();
        let first = tale.write(ANA, None);
        tale.tell(ANA, What::Befell(Fate::DiskLost));
        is_damage.then(|| tale.tell(ANA, What::Befell(Fate::Salvaged)));
        tale.write(ANA, None);
        shows_it.then(|| tale.show(ANA, &[first], &[first]));
        assert_eq!(tale.broken().contains(&Clause::OwnWrites), !(is_damage && shows_it));
    }
}

#[test]
fn a_new_session_may_be_refused_in_the_end_only_after_damage_that_took_the_last_copy_of_a_write() {
    for (fate, is_on_another_disk) in [(Fate::Salvaged, false), (Fate::Salvaged, true), (Fate::DiskLost, false)] {
        let mut tale = Tale::new();
        let north = || What::Befell(Fate::Moved(Some("north".into())));
        [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, north()));
        let write = tale.write(ANA, None);
        is_on_another_disk.then(|| tale.store(SHELTER, write));
        let is_excused = fate == Fate::Salvaged && !is_on_another_disk;
        tale.tell(ANA, What::Befell(fate));
        tale.tell(SHELTER, What::Closing);
        tale.tell(ANA, What::RefusedAsCatchingUp { with_session: false });
        assert_eq!(tale.broken().contains(&Clause::Running), !is_excused);
    }
}

#[test]
fn a_listed_edit_has_its_own_values_and_age() {
    type Alteration = fn(&mut Vec<OwnWrite>, OwnWrite);
    let alterations: [(Alteration, &[Clause]); 5] = [
        (|_, _| {}, &[]),
        (|listed, _| listed[0].changes.clear(), &[Clause::OwnWrites]),
        (|listed, _| listed[0].changes[0].1 = Change::Set(Value::Hashed(99), None), &[Clause::OwnWrites]),
        (|listed, anothers| listed.push(anothers), &[Clause::OwnWrites]),
        (|listed, _| listed[0].age.seconds += 60, &[Clause::Age]),
    ];
    for (alter, broken) in alterations {
        let mut tale = Tale::new();
        let report = tale.write(SHELTER, None);
        let edit = tale.write_blind(ANA, report);
        let mut own_writes = vec![tale.listed(edit)];
        alter(&mut own_writes, tale.listed(report));
        tale.tell(ANA, What::Read { record: tale.writes[report].0.id, view: None, own_writes });
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn a_record_that_a_lost_disk_created_may_be_unavailable_only_to_a_new_session() {
    for is_new_session in [false, true] {
        let mut tale = Tale::new();
        let report = tale.write(ANA, None);
        tale.store(SHELTER, report);
        tale.tell(ANA, What::Befell(Fate::DiskLost));
        is_new_session.then(|| tale.tell(ANA, What::NewSession));
        tale.write_blind(ANA, report);
        tale.say_unavailable(ANA, report, true);
        assert_eq!(tale.broken().contains(&Clause::OwnWrites), !is_new_session);
    }
}

#[test]
fn showing_a_write_later_does_not_excuse_a_repaired_device_that_called_it_unavailable() {
    let mut tale = Tale::new();
    let first = tale.write(ANA, None);
    tale.tell(ANA, What::Befell(Fate::DiskLost));
    tale.tell(ANA, What::Befell(Fate::Salvaged));
    tale.write(ANA, None);
    tale.say_unavailable(ANA, first, false);
    tale.show(ANA, &[first], &[first]);
    assert!(tale.broken().contains(&Clause::OwnWrites));
}

#[test]
fn a_repaired_device_may_not_refuse_once_it_has_been_told_to_carry_on() {
    for is_damaged_again in [false, true] {
        let mut tale = Tale::new();
        let north = || What::Befell(Fate::Moved(Some("north".into())));
        [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, north()));
        tale.write(ANA, None);
        tale.tell(ANA, What::Befell(Fate::Salvaged));
        tale.tell(ANA, What::ToldToCarryOn);
        is_damaged_again.then(|| tale.tell(ANA, What::Befell(Fate::Salvaged)));
        tale.tell(SHELTER, What::Closing);
        tale.tell(ANA, What::RefusedAsCatchingUp { with_session: false });
        assert_eq!(tale.broken().contains(&Clause::Running), !is_damaged_again);
    }
}

#[test]
fn a_write_is_excused_only_for_what_its_repaired_disk_had_shown_and_only_until_it_carries_on() {
    let (lost, repaired) = (|| What::Befell(Fate::DiskLost), || What::Befell(Fate::Salvaged));
    // What happens to the phone before its write and after it, and whether the write is then excused.
    let cases = [
        (vec![lost(), repaired()], vec![], true),
        (vec![lost(), repaired(), What::NewSession, lost(), repaired()], vec![], true),
        (vec![lost()], vec![], false),
        (vec![lost(), What::NewSession, lost(), repaired()], vec![], false),
        (vec![lost(), repaired(), What::ToldToCarryOn], vec![], false),
        (vec![lost(), repaired()], vec![What::ToldToCarryOn], false),
    ];
    for (case, (before, after, is_excused)) in cases.into_iter().enumerate() {
        let mut tale = Tale::new();
        let north = || What::Befell(Fate::Moved(Some("north".into())));
        [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, north()));
        let gone = tale.write(BEN, None);
        tale.show(ANA, &[gone], &[gone]);
        tale.tell(BEN, What::Befell(Fate::Destroyed));
        before.into_iter().chain([What::NewSession]).for_each(|what| tale.tell(ANA, what));
        let write = tale.write(ANA, None);
        after.into_iter().for_each(|what| tale.tell(ANA, what));
        tale.tell(SHELTER, What::Closing);
        tale.say_unavailable(SHELTER, write, false);
        assert_eq!(tale.broken().contains(&Clause::Arrives), !is_excused, "case {case}");
    }
}

#[test]
fn a_copy_that_no_receipt_speaks_of_goes_only_once_three_other_devices_have_it() {
    use floodline_replica::audit::CopyKind::{BundleInTransit, SecondCopy, SegmentInTransit, WriteInTransit};
    for kind in [SecondCopy, WriteInTransit, SegmentInTransit, BundleInTransit] {
        for (others, is_broken) in [(1, true), (2, false)] {
            let mut tale = Tale::new();
            let [shelter, writer, third, carrier] = [0, 1, 2, 3].map(|n| tale.history.device_ids().nth(n).unwrap());
            let write = tale.write(writer, None);
            [shelter, third].into_iter().take(others).for_each(|device| tale.store(device, write));
            tale.tell(carrier, What::Carried { kind, gained: vec![0], dropped: Vec::new() });
            tale.tell(carrier, What::Carried { kind, gained: Vec::new(), dropped: vec![0] });
            let broken = judge(&tale.history).violated().any(|(clause, _)| clause == Clause::Eviction);
            assert_eq!(broken, is_broken, "{kind:?}");
        }
    }
}

#[test]
fn a_carried_edition_goes_only_once_three_other_devices_have_its_summaries() {
    let kind = floodline_replica::audit::CopyKind::SegmentInTransit;
    for (besides_the_writer, broken) in [(&[SHELTER][..], &[Clause::Eviction][..]), (&[SHELTER, BEN], &[])] {
        let mut tale = Tale::new();
        let write = tale.write(ANA, None);
        let edition = tale.history.rows.len();
        tale.history.rows.push(vec![Piece { in_edition: true, ..tale.history.rows[write][0] }]);
        besides_the_writer.iter().for_each(|holder| tale.store(*holder, edition));
        tale.tell(CHE, What::Carried { kind, gained: vec![edition as u32], dropped: Vec::new() });
        tale.tell(CHE, What::Carried { kind, gained: Vec::new(), dropped: vec![edition as u32] });
        assert_eq!(tale.broken(), broken, "{besides_the_writer:?}");
    }
}

#[test]
fn a_repaired_device_is_held_to_its_past_in_a_new_session_and_so_is_whoever_shows_its_next_write() {
    for (reader, carries_on) in [(SHELTER, false), (SHELTER, true), (ANA, false), (ANA, true)] {
        let mut tale = Tale::new();
        let report = tale.write(BEN, None);
        let correction = tale.write(BEN, Some(report));
        tale.show(SHELTER, &[report, correction], &[correction]);
        [Fate::DiskLost, Fate::Salvaged].into_iter().for_each(|fate| tale.tell(SHELTER, What::Befell(fate)));
        tale.tell(SHELTER, What::NewSession);
        carries_on.then(|| tale.tell(SHELTER, What::ToldToCarryOn));
        let next = tale.write(SHELTER, None);
        tale.show(reader, &[next], &[next]);
        tale.show(reader, &[report], &[report]);
        assert_eq!(tale.broken().contains(&Clause::Dependencies), !carries_on);
    }
}

#[test]
fn a_shelter_in_company_may_not_go_on_catching_up_once_it_has_everything_back() {
    for is_back in [false, true] {
        let mut tale = Tale::new();
        [SHELTER, ANA]
            .into_iter()
            .for_each(|device| tale.tell(device, What::Befell(Fate::Moved(Some("north".into())))));
        let write = tale.write(ANA, None);
        tale.store(SHELTER, write);
        tale.tell(SHELTER, What::Befell(Fate::DiskLost));
        is_back.then(|| tale.store(SHELTER, write));
        let what = What::RefusedAsCatchingUp { with_session: false };
        tale.history.events.push(Event { at: Duration::from_secs(tale.now() as u64 + 700), device: SHELTER, what });
        assert_eq!(tale.broken().contains(&Clause::Running), is_back);
    }
}

#[test]
fn a_repaired_shelters_own_write_excuses_its_wait_only_until_the_remembered_past_is_back() {
    for is_back in [false, true] {
        let mut tale = Tale::new();
        let north = || What::Befell(Fate::Moved(Some("north".into())));
        [SHELTER, ANA].into_iter().for_each(|device| tale.tell(device, north()));
        let shown = tale.write(BEN, None);
        tale.show(SHELTER, &[shown], &[shown]);
        [Fate::DiskLost, Fate::Salvaged].into_iter().for_each(|fate| tale.tell(SHELTER, What::Befell(fate)));
        tale.tell(SHELTER, What::NewSession);
        tale.write(SHELTER, None);
        is_back.then(|| tale.store(SHELTER, shown));
        let what = What::RefusedAsCatchingUp { with_session: false };
        tale.history.events.push(Event { at: Duration::from_secs(tale.now() as u64 + 700), device: SHELTER, what });
        assert_eq!(tale.broken().contains(&Clause::Running), is_back);
    }
}

#[test]
fn every_copy_of_an_update_has_the_same_notes_of_its_device() {
    for (notes, broken) in [(0, &[][..]), (1, &[Clause::Intact])] {
        let mut tale = Tale::new();
        let write = tale.write(ANA, None);
        let copy = tale.history.rows.len();
        tale.history.rows.push(vec![Piece { notes: Some(notes), ..tale.history.rows[write][0] }]);
        tale.store(SHELTER, copy);
        assert_eq!(tale.broken(), broken);
    }
}

#[test]
fn an_unanswered_write_accounts_for_one_update_with_what_it_sent() {
    use floodline_record::{Draft, Record, Target, Timestamp};
    let fields = |status: &str| [("status".to_owned(), status.into())].into();
    for (stored, is_broken) in [(&["alive"][..], false), (&["dead"], true), (&["alive", "alive"], true)] {
        let mut tale = Tale::new();
        let create = floodline_api::Create { kind: Kind::Person, about: None, fields: fields("alive"), key: None };
        tale.tell(ANA, What::Unanswered(Box::new(floodline_check::reduce::create(&create, UpdateId::default()))));
        for (status, seq) in stored.iter().zip(1..) {
            let id = UpdateId { writer: Writer { device: ANA, incarnation: 1 }, seq };
            let (draft, target) =
                (Draft { set: fields(status), ..Draft::default() }, Target::Create { kind: Kind::Person, about: None });
            let (update, _) = draft.into_update(id, Timestamp(0), target, &Record::default()).unwrap();
            tale.history.rows.push(vec![floodline_check::reduce::summary(&update, false)]);
        }
        assert_eq!(tale.broken() == [Clause::Intact], is_broken, "{stored:?}");
    }
}

#[test]
fn a_record_that_was_just_read_stays_readable_if_it_fits_whatever_other_disks_there_are() {
    for (capacity, is_broken) in [(64 << 20, true), (500_000, true), (1000, false)] {
        let mut tale = Tale::new();
        tale.history.devices[1].capacity_bytes = capacity;
        let report = tale.write(SHELTER, None);
        tale.show(ANA, &[report], &[report]);
        tale.say_unavailable(ANA, report, false);
        assert_eq!(tale.broken() == [Clause::Availability], is_broken, "{capacity}");
    }
}

/// A shelter orders the erasure of its report so many times, and then says that the first order has been undone.
fn tale_of_an_undo(orders: usize) -> (Tale, UpdateId) {
    let mut tale = Tale::new();
    let report = tale.write(SHELTER, None);
    let record = tale.writes[report].0.record;
    (0..orders).for_each(|_| tale.tell(SHELTER, What::AskedToDecide(record, Decision::Order)));
    tale.tell(SHELTER, What::CalledErased { record, is_final: false, erasure: Some(1) });
    tale.tell(SHELTER, What::AskedToDecide(record, Decision::Undo));
    tale.tell(SHELTER, What::CalledUndone(record, 1));
    assert_eq!(tale.broken(), []);
    (tale, record)
}

#[test]
fn a_device_that_has_called_an_erasure_undone_hides_the_record_only_for_another() {
    for (orders, device, erasure, is_broken) in [
        (1, SHELTER, None, true),
        (1, ANA, None, false),
        (2, SHELTER, None, false),
        (2, SHELTER, Some(1), true),
        (2, SHELTER, Some(2), false),
    ] {
        let (mut tale, record) = tale_of_an_undo(orders);
        tale.tell(device, What::CalledErased { record, is_final: false, erasure });
        assert_eq!(tale.broken() == [Clause::Hidden], is_broken, "{orders} orders, {device:?}, {erasure:?}");
    }
}

#[test]
fn in_the_end_a_read_says_erased_only_if_its_device_lists_an_erasure_that_stands() {
    for stands in [false, true] {
        let (mut tale, record) = tale_of_an_undo(2);
        tale.tell(SHELTER, What::Closing);
        tale.tell(SHELTER, What::CalledErased { record, is_final: false, erasure: None });
        if stands {
            tale.tell(SHELTER, What::CalledErased { record, is_final: false, erasure: Some(2) });
        }
        tale.tell(SHELTER, What::ListedErasures(0));
        assert_eq!(tale.broken().contains(&Clause::Hidden), !stands);
    }
}

/// The shelter has ordered an erasure. Ana's device is a shelter of another camp, and Ben's is a truck.
fn tale_of_a_confirmation(is_accepted: bool) -> (Tale, UpdateId) {
    let mut tale = Tale::new();
    (tale.history.devices[1].role, tale.history.devices[1].camp) = (Role::Shelter, Some("south".into()));
    tale.history.devices[2].role = Role::Truck;
    let report = tale.write(SHELTER, None);
    let record = tale.writes[report].0.record;
    for (device, decision, erasure) in
        [(SHELTER, Decision::Order, Some(1)), (ANA, Decision::Confirm, is_accepted.then_some(1))]
    {
        tale.tell(device, What::AskedToDecide(record, decision));
        tale.tell(device, What::Decided(record, decision, erasure));
    }
    (tale, record)
}

#[test]
fn an_erasure_is_final_only_once_a_confirmation_has_been_accepted_and_witnessed() {
    for (is_accepted, witness, is_broken) in [
        (true, Some(BEN), false),
        (false, Some(BEN), true),
        (true, None, true),
        (true, Some(ANA), true),
        (true, Some(CHE), true),
    ] {
        let (mut tale, record) = tale_of_a_confirmation(is_accepted);
        witness.into_iter().for_each(|witness| tale.tell(witness, What::Witnessed(1)));
        tale.tell(SHELTER, What::CalledErased { record, is_final: true, erasure: Some(1) });
        assert_eq!(!tale.broken().is_empty(), is_broken, "{is_accepted}, {witness:?}");
    }
}

#[test]
fn a_lost_disk_does_not_free_a_witness_from_an_undo_that_has_reached_all_of_them() {
    for (has_reached_all, is_disk_lost, is_broken) in [(false, false, true), (true, true, true), (false, true, false)] {
        let (mut tale, _) = tale_of_a_confirmation(true);
        tale.tell(BEN, What::StoredUndo(1));
        if has_reached_all {
            tale.tell(SHELTER, What::StoredUndo(1));
        }
        if is_disk_lost {
            tale.tell(BEN, What::Befell(Fate::DiskLost));
        }
        tale.tell(BEN, What::Witnessed(1));
        assert_eq!(tale.broken() == [Clause::Destroyed], is_broken, "{has_reached_all}, {is_disk_lost}");
    }
}

#[test]
fn an_order_that_was_refused_hides_nothing() {
    let mut tale = Tale::new();
    let report = tale.write(SHELTER, None);
    let record = tale.writes[report].0.record;
    tale.tell(SHELTER, What::AskedToDecide(record, Decision::Order));
    tale.tell(SHELTER, What::Decided(record, Decision::Order, None));
    tale.tell(SHELTER, What::CalledErased { record, is_final: false, erasure: None });
    assert_eq!(tale.broken(), [Clause::Hidden]);
}

#[test]
fn one_step_that_passes_the_bound_breaks_its_clause_and_is_reported() {
    let searches = |count| floodline_meter::counting(|| floodline_meter::count(Work::Search, count)).1;
    let most = MAX_STEP.div_duration_f64(searches(1).cost()) as usize;
    for (worst, is_broken) in [(3, false), (most, false), (most + 1, true)] {
        let recorder = Recorder::new(Tale::new().history.devices, Default::default(), 0);
        for (cause, count) in [("poll", 1), ("Tidy", worst), ("poll", 2)] {
            recorder.worked(Duration::ZERO, ANA, &Step { cause: cause.into(), work: searches(count) });
        }
        let verdict = judge(&recorder.finish());
        assert_eq!((verdict.cases(Clause::Bounded), !verdict.passed()), (3, is_broken));
        assert!(verdict.worst_steps()[0].1.contains("Tidy"), "{verdict}");
    }
}
