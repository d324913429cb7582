//! `batches`: turns a scenario's writes into updates, batched as editions or camp segments, for measuring codecs.
//!
//! It runs no devices, so a province takes seconds. Each write is made by the product's own `Draft` against the record
//! with every earlier write merged in, so it has fewer concurrent edits than a simulated run.

use std::collections::BTreeMap;
use std::path::PathBuf;

use clap::Args;
use floodline_lab::scenario::{Event, Op};
use floodline_lab::{LabError, Scenario, Time};
use floodline_record::{About, DeviceId, Draft, Kind, MAX_PACKED, Record, Target, Timestamp, Update, UpdateId, Writer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Args)]
pub struct Arguments {
    scenario: PathBuf,
    /// The file to write, which the `batch_bytes` example reads.
    out: PathBuf,
    /// Make each camp's segments, instead of each district's editions.
    #[arg(long)]
    slices: bool,
    /// The time between a district's editions.
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(1..))]
    minutes: u16,
    /// Restart every device once a day.
    #[arg(long)]
    restarts: bool,
    /// Set each device's clock wrong by up to this many seconds.
    #[arg(long, default_value_t = 0)]
    skew: u32,
    /// Count times in units of this many seconds, to see what rounding them would gain.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(i64).range(1..))]
    tick: i64,
    /// Leave out a district's updates to its own supplies, to see what keeping them at home would gain.
    #[arg(long)]
    counts_stay_home: bool,
}

/// The records so far, by label, each with its id and the district that made it.
type Records<'a> = BTreeMap<String, (UpdateId, &'a str, Record)>;

pub fn write_batches(arguments: Arguments) -> Result<(), LabError> {
    let scenario = Scenario::read(&arguments.scenario)?;
    let districts: BTreeMap<_, _> = scenario.camps.iter().map(|it| (&*it.camp, it.district.as_deref())).collect();
    let numbered = scenario.devices.iter().zip(1_u32..);
    let mut devices: BTreeMap<_, _> = numbered.map(|(it, n)| (&*it.device, (n, 0, it.camp.as_deref()))).collect();
    let mut passes = BTreeMap::<&str, Vec<Time>>::new();
    for contact in &scenario.contacts {
        for side in [&contact.a, &contact.b] {
            passes.entry(side).or_default().push(contact.start);
        }
    }
    passes.values_mut().for_each(|times| times.sort());

    let (mut moves, mut records) = (scenario.moves.iter().peekable(), Records::new());
    let mut slices = BTreeMap::<_, Vec<Update>>::new();
    scenario.events.for_each(|Event { t, device, op }| {
        while let Some(step) = moves.next_if(|step| step.t <= t) {
            devices.entry(&step.device).and_modify(|(.., camp)| *camp = step.camp.as_deref().or(*camp));
        }
        let Some((number, seq, Some(camp))) = devices.get_mut(&*device).filter(|_| op.is_write()) else {
            return Ok(());
        };
        let random = |seed: i64| xxh3_64_with_seed(&number.to_le_bytes(), seed as u64) as u32;
        let day = (t + Time::seconds((random(-1) % 86_400).into())).0 / Time::DAY.0;
        let incarnation = if t < Time::ZERO { 0 } else { random(if arguments.restarts { day } else { 0 }) };
        *seq += 1;
        let id = UpdateId { writer: Writer { device: DeviceId(*number), incarnation }, seq: *seq };
        let skew = i64::from(random(-2)) % (i64::from(arguments.skew) + 1);
        let at = Timestamp((scenario.heading.start.as_second() + t.as_seconds() as i64 + skew) / arguments.tick);
        let district = districts.get(camp).copied().flatten().unwrap_or_default();
        if let Some((update, is_own_supply)) = write(&mut records, op, id, at, district)
            && t >= Time::ZERO
            && !(is_own_supply && arguments.counts_stay_home)
        {
            let next_pass = passes.get(camp).and_then(|times| times.get(times.partition_point(|&pass| pass <= t)));
            let sealed = next_pass.copied().unwrap_or(scenario.heading.end);
            slices.entry((if arguments.slices { *camp } else { district }, sealed, *camp)).or_default().push(update);
        }
        Ok(())
    })?;

    let period = if arguments.slices { 1 } else { Time::minutes(arguments.minutes.into()).0 };
    let mut streams = BTreeMap::<_, BTreeMap<_, Vec<Update>>>::new();
    for ((stream, sealed, _), updates) in slices {
        streams.entry(stream).or_default().entry(sealed.0 / period).or_default().extend(updates);
    }
    let streams: Vec<Vec<_>> =
        streams.values().map(|it| it.values().flat_map(|all| all.chunks(MAX_PACKED)).collect()).collect();
    let bytes = postcard::to_stdvec(&streams).expect("updates always encode");
    std::fs::write(&arguments.out, bytes).map_err(LabError::in_file(&arguments.out))
}

/// Makes a write's update, unless it is refused. Also says whether it is to one of the district's own supplies.
fn write<'a>(
    records: &mut Records<'a>,
    op: Op,
    id: UpdateId,
    at: Timestamp,
    district: &'a str,
) -> Option<(Update, bool)> {
    let (label, target, draft) = match op {
        Op::Create { record, kind, about, fields } => {
            let about = about.and_then(|label| records.get(&label)).map(|it| About { record: it.0, seen: true });
            (record, Target::Create { kind, about }, Draft { set: fields.to_map(), ..Draft::default() })
        }
        Op::Edit { record, set, unset, add } => {
            let target = Target::Edit(records.get(&record)?.0);
            (record, target, Draft { set: set.to_map(), unset, add: add.into_iter().collect(), ..Draft::default() })
        }
        _ => return None,
    };
    let (_, home, record) = records.entry(label).or_insert((id, district, Record::default()));
    let (update, _) = draft.into_update(id, at, target, record).ok()?;
    record.apply(&update);
    Some((update, *home == district && record.origin.is_some_and(|origin| origin.kind == Kind::Supply)))
}
