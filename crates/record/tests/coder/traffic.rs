//! Model-made traffic that is unlike the benchmark's: people repeat one job in bursts, clocks disagree, devices restart,
//! and the fields are laid out as the desk and the importer lay them out, in several scripts.

use std::collections::BTreeMap;

use floodline_record::*;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const SYLLABLES: [&str; 4] = [
    "മ ണി ല ക്ഷ്മി രാ ജ ൻ സു നി ത",
    "عب د ال ر حم ن سل يم فا طم",
    "佐 藤 田 中 高 橋 美 子 太 郎",
    "Jo ão Con cei ção Sil va Ra mos Lú",
];
const CAMPS: usize = 5;
const DEVICES: usize = 6;

struct Camp {
    /// Each device's last id, and its clock's error.
    devices: Vec<(UpdateId, i64)>,
    now: i64,
    records: BTreeMap<Kind, Vec<(RecordId, Record)>>,
}

pub struct Traffic {
    rng: ChaCha8Rng,
    camps: Vec<Camp>,
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut device = |_| {
            let writer = Writer { device: DeviceId(rng.gen_range(1..30_000)), incarnation: rng.r#gen() };
            (UpdateId { writer, seq: rng.gen_range(0..500) }, rng.gen_range(-200..200))
        };
        let camp =
            |_| Camp { devices: (0..DEVICES).map(&mut device).collect(), now: 1_800_000_000, records: BTreeMap::new() };
        Self { camps: (0..CAMPS).map(camp).collect(), rng }
    }

    /// A run of `each` updates from every camp.
    pub fn batch(&mut self, each: usize) -> Vec<Update> {
        let (rng, mut updates) = (&mut self.rng, Vec::new());
        for (number, camp) in self.camps.iter_mut().enumerate() {
            let (mut device, mut kind) = (0, Kind::Roster);
            for _ in 0..each {
                camp.now += rng.gen_range(5..60);
                if rng.gen_bool(0.2) {
                    device = rng.gen_range(0..DEVICES as u32) as usize;
                    kind = *[Kind::Person, Kind::Sighting, Kind::Roster, Kind::Supply].choose(rng).unwrap();
                    camp.now += rng.gen_range(0..1800);
                }
                updates.push(camp.write(rng, device, kind, SYLLABLES[number % SYLLABLES.len()]));
            }
        }
        updates
    }
}

fn word(rng: &mut ChaCha8Rng, script: &str) -> String {
    let syllables: Vec<_> = script.split(' ').collect();
    (0..rng.gen_range(2..4)).map(|_| *syllables.choose(rng).unwrap()).collect()
}

fn set(fields: Value) -> Draft {
    Draft { set: serde_json::from_value(fields).unwrap(), ..Draft::default() }
}

fn draft(rng: &mut ChaCha8Rng, kind: Kind, record: &Record, script: &str, now: i64) -> Draft {
    let name = format!("{} {}", word(rng, script), word(rng, script));
    let key = format!("{:010x}", rng.r#gen::<u64>() >> 24);
    let place = format!("{} {}", script.split(' ').next().unwrap(), rng.gen_range(1..9));
    let present = record.fields.iter().filter(|(name, field)| name.starts_with(GUEST) && !field.is_gone());
    match (kind, rng.gen_range(0..10), present.choose_stable(rng)) {
        (Kind::Roster, 0..3, Some((guest, _))) => Draft { unset: vec![guest.to_string()], ..Draft::default() },
        (Kind::Roster, ..) => set(json!({
            format!("guest/{key}"): {"name": name, "age": rng.gen_range(0..90), "bed": format!("B-{}", rng.gen_range(1..60))},
        })),
        (Kind::Supply, 0, _) => Draft { unset: vec!["അരി".into()], ..Draft::default() },
        (Kind::Supply, 1..3, _) => set(json!({"അരി": 25 * rng.gen_range(0..40)})),
        (Kind::Supply, ..) => {
            Draft { add: [("അരി".into(), 5 * rng.gen_range(-10..4))].into(), ..Draft::default() }
        }
        (_, 0..3, _) => set(json!({"status": "alive", "place": place, "text": name.repeat(12)})),
        _ => set(json!({
            "name": name,
            "place": place,
            "status": (["alive", "missing", "injured"].choose(rng)),
            "notes/Telefone": format!("+55 51 9{:08}", rng.gen_range(0..100_000_000)),
            "seen": format!("2027-01-{:02}T{:02}:{:02}:00Z", now / 86_400 % 28 + 1, now / 3600 % 24, now / 60 % 60),
            format!("imported/{key}"): {"as_of": [now - now % 3600, now], "lat": f64::from(rng.gen_range(9000..9999)) / 1e3},
        })),
    }
}

impl Camp {
    fn write(&mut self, rng: &mut ChaCha8Rng, device: usize, kind: Kind, script: &str) -> Update {
        let (id, error) = &mut self.devices[device];
        id.seq += 1;
        if rng.gen_bool(0.01) {
            id.writer.incarnation = rng.r#gen();
        }
        let report = self.records.get(&Kind::Person).and_then(|reports| reports.choose(rng));
        let about = report.filter(|_| kind == Kind::Sighting).map(|it| About { record: it.0, seen: rng.gen_bool(0.9) });
        let records = self.records.entry(kind).or_default();
        let is_new = records.is_empty() || rng.gen_bool(if kind < Kind::Roster { 0.8 } else { 0.05 });
        if is_new {
            records.push((*id, Record::default()));
        }
        let (target, record) = if is_new { records.last_mut() } else { records.choose_mut(rng) }.unwrap();
        let target = if is_new { Target::Create { kind, about } } else { Target::Edit(*target) };
        let draft = draft(rng, kind, record, script, self.now);
        let (update, _) = draft.into_update(*id, Timestamp(self.now + *error), target, record).unwrap();
        record.apply(&update);
        update
    }
}
