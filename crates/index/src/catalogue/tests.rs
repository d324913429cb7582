use std::sync::Arc;

use floodline_api::{Description, SortKey};
use floodline_context::Millis;
use floodline_disk::MemoryDisk;
use floodline_fleet::{Applicant, Authority, Certificate, Role};
use floodline_log::Log;
use floodline_record::{Draft, Target, Timestamp, Writer};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::*;

const KINDS: [Kind; 4] = [Kind::Person, Kind::Sighting, Kind::Roster, Kind::Supply];
const NAMES: [&str; 8] = ["Ana", "Anna Maria", "Al-Sayed", "Zoë", "Иван", "Ruiz", "Clinic", ""];
const WORDS: [&str; 6] = ["yellow sandals", "red dress, scar", "穿黄色凉鞋", "凉鞋", "sandal clinic clinics ruiz", ""];
const FILTERS: [&str; 10] = ["", "", "", "a", "alsayed", "namar", "ivan north", "isle", "gym rice", "nobody"];

/// A shelter's records, written by its own device and by one in a camp that it has not heard of yet.
struct Shelter {
    disk: MemoryDisk,
    records: Records,
    membership: Membership,
    stranger: Certificate,
    catalogue: Catalogue,
    ids: Vec<RecordId>,
    writes: u32,
    rng: ChaCha8Rng,
}

impl Shelter {
    fn new() -> Self {
        let applicant = |camp: &str, seed| {
            [Applicant { name: camp.into(), role: Role::Shelter, camp: Some(camp.into()), seed: [seed; 32] }]
        };
        let mut authority = Authority::found("valley", Timestamp(0), [255; 32]);
        let membership = Membership::new(&authority.enrol(applicant("North", 1))[0], Default::default());
        let stranger = authority.enrol(applicant("Isle", 2)).remove(0).certificate;
        let disk = MemoryDisk::new(1 << 30);
        let (records, _) = Records::open(&disk, &Log::default(), Role::Shelter, DeviceId(1));
        let (catalogue, ids, writes) = Default::default();
        Self { disk, records, membership, stranger, catalogue, ids, writes, rng: ChaCha8Rng::seed_from_u64(1) }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).unwrap()
    }

    fn name(&mut self) -> String {
        format!("{} {}", self.pick(&NAMES), self.pick(&NAMES))
    }

    /// A create or an edit. Some edits have not seen the record, and so make disputes.
    fn write(&mut self) {
        let Value::Object(mut fields) = json!({
            "name": self.name(), "name/1": self.name(), "relatives": [self.name()], "looks": [self.pick(&WORDS)],
            "place": self.pick(&["Gym", "gym", "Clinic"]), "camp": self.pick(&["North", "Far"]),
            "item": self.pick(&["Rice", "rope", &"long ".repeat(99)]), "status": "alive",
            "age": self.rng.gen_range(0..30), "sex": self.pick(&["f", "m", "x"]),
        }) else {
            unreachable!()
        };
        let edited = self.ids.choose(&mut self.rng).copied().filter(|_| self.rng.gen_bool(0.4));
        fields.retain(|field, _| field == "status" || self.rng.gen_bool(if edited.is_some() { 0.15 } else { 0.6 }));
        self.writes += 1;
        let device = self.pick(&[DeviceId(1), self.stranger.claims.device]);
        let id = RecordId { writer: Writer { device, incarnation: 0 }, seq: self.writes };
        let seen = edited.filter(|_| self.rng.r#gen()).and_then(|id| self.records.get(&self.disk, id));
        let target = edited.map_or(Target::Create { kind: self.pick(&KINDS), about: None }, Target::Edit);
        let draft = Draft { set: fields.into_iter().collect(), ..Draft::default() };
        let update = Arc::new(draft.into_update(id, Timestamp(0), target, &seen.unwrap_or_default()).unwrap().0);
        self.ids.extend(edited.is_none().then_some(id));
        self.records.gather(&Log::default(), &update);
        self.catalogue.note(&update);
        if self.writes.is_multiple_of(700) {
            self.fold();
        }
    }

    fn fold(&mut self) {
        self.records.begin_batch(&mut self.disk, &Default::default());
        self.catalogue.save(&mut self.disk, &self.records);
        while self.records.backlog() > 0 {
            self.records.step(&mut self.disk, Millis(0));
        }
    }

    /// Returns how many rows it finds on disk.
    fn restart(&mut self) -> u64 {
        self.fold();
        self.catalogue = Catalogue::open(&self.disk, &self.records);
        self.catalogue.progress.rows
    }

    fn build(&mut self) {
        while self.page(Kind::Person, &Window::default()).1.is_some() {}
    }

    fn window(&mut self) -> Window {
        let mut window = Window::new(self.pick(&FILTERS), self.pick(&["North", "Isle", ""]));
        if self.rng.r#gen() {
            window.after = Some(SortKey { text: self.pick(&["", "ana ruiz", " far"]).into(), record: self.ids[9] });
            return window;
        }
        window.best_fits(Description {
            age: self.pick(&[None, Some((3, 4)), Some((25, 25))]),
            sex: self.pick(&["", "f"]).into(),
            relatives: self.pick(&["", "Ivan Ruiz"]).into(),
            words: self.pick(&WORDS).into(),
        })
    }

    fn page(&mut self, kind: Kind, window: &Window) -> Page {
        let from = Sources { disk: &self.disk, records: &self.records, membership: &self.membership };
        self.catalogue.page(from, kind, window, None, 12).unwrap()
    }

    fn check_some_windows(&mut self) {
        let all = Vec::from_iter(self.ids.iter().map(|&id| (id, self.records.get(&self.disk, id).unwrap())));
        for _ in 0..60 {
            let (kind, window) = (self.pick(&KINDS), self.window());
            let mut expected = First::new(&window, 12);
            for (id, record) in all.iter().filter(|(_, record)| record.origin.unwrap().kind == kind) {
                expected.offer(*id, record.clone(), |device| self.membership.home_camp(device));
            }
            let page = (0..10).map(|_| self.page(kind, &window)).find(|(_, next)| next.is_none());
            assert!(page == Some((expected.into_records(), None)), "{kind:?} {window:?}");
        }
    }
}

#[test]
fn it_gives_the_same_pages_as_reading_every_record_while_records_change_and_camps_get_their_names() {
    let mut shelter = Shelter::new();
    (0..3000).for_each(|_| shelter.write());
    let mut steps = 0;
    while shelter.page(Kind::Person, &Window::default()).1.is_some() {
        (0..200).for_each(|_| shelter.write());
        steps += 1;
    }
    assert!(steps > 1, "no write came while it was being built");
    shelter.check_some_windows();

    let stranger = shelter.stranger.clone();
    assert!(shelter.membership.admit(&stranger));
    (0..500).for_each(|_| shelter.write());
    shelter.check_some_windows();
    shelter.membership.name_camp_of(stranger.claims.device, "Isle".into());
    shelter.check_some_windows();
}

#[test]
fn a_start_loads_the_stored_rows_and_builds_them_again_if_any_are_lost() {
    let mut shelter = Shelter::new();
    (0..9000).for_each(|_| shelter.write());
    shelter.build();
    assert!(shelter.restart() >= shelter.ids.len() as u64);

    // These changes are saved, and a camp gets its name, before any row has been loaded.
    (0..800).for_each(|_| shelter.write());
    let stranger = shelter.stranger.clone();
    assert!(shelter.membership.admit(&stranger));
    shelter.membership.name_camp_of(stranger.claims.device, "Isle".into());
    assert!(shelter.restart() > 0);
    shelter.build();
    shelter.check_some_windows();
    let rows = shelter.restart();
    shelter.check_some_windows();
    assert_eq!(shelter.restart(), rows, "a start with no news adds rows");

    shelter.disk.delete(floodline_disk::Table::Names, b"c\0\0\0\x01");
    shelter.restart();
    shelter.build();
    shelter.check_some_windows();

    shelter.catalogue.discard(&mut shelter.disk, &shelter.records);
    assert_eq!((shelter.restart(), shelter.disk.bytes(floodline_disk::Table::Names)), (0, 0));
}
