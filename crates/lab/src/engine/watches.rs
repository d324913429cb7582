//! Chooses the writes that are timed: the scenario's probes, and a sample of each other sort.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

use floodline_api::Kind;
use serde_json::Value;

use super::geography::Geography;
use super::people::Cue;
use crate::outcome::Sort;
use crate::scenario::Op;
use crate::{LabError, Scenario, Time};

pub struct Watch {
    pub sort: Sort,
    pub label: String,
    pub written: Time,
    pub writer: usize,
    /// It has arrived once its record's version has this many updates.
    pub updates: u32,
    pub probe: Option<ProbeWatch>,
}

pub struct ProbeWatch {
    pub typed: String,
    pub open_at: usize,
    pub fields: BTreeMap<String, Value>,
}

/// `cues` has each device's events. Those that are chosen are marked.
pub fn choose(
    scenario: &Scenario,
    geography: &Geography,
    cues: &mut [VecDeque<Cue>],
    samples: usize,
) -> Result<Vec<Watch>, LabError> {
    let mut probes: BTreeMap<&str, _> = scenario.probes.iter().map(|probe| (&*probe.record, probe)).collect();
    let mut watches = Vec::new();
    for (writer, cue) in cues.iter_mut().enumerate().flat_map(|(i, cues)| cues.iter_mut().map(move |cue| (i, cue))) {
        if let Op::Create { record, fields, .. } = &cue.op
            && let Some(probe) = probes.remove(&**record)
        {
            let open_at = geography.device(&probe.open_at)?;
            let probe = Some(ProbeWatch { typed: probe.name.clone(), open_at, fields: fields.to_map() });
            cue.watch = Some(watches.len());
            watches.push(Watch { sort: Sort::Probe, label: record.clone(), written: cue.t, writer, updates: 1, probe });
        }
    }
    if let Some(record) = probes.keys().next() {
        return Err(LabError::Scenario(format!("probes.csv names record {record:?}, which no event creates")));
    }
    if samples == 0 {
        return Ok(watches);
    }
    for (sort, mut candidates) in candidates(geography, cues) {
        candidates.sort_unstable();
        for &(written, writer, at) in candidates.iter().step_by(candidates.len().div_ceil(samples)) {
            let cue = &mut cues[writer][at];
            let (Op::Create { record, .. } | Op::Edit { record, .. }) = &cue.op else { continue };
            let updates = if sort == Sort::Report { 1 } else { 2 };
            cue.watch = Some(watches.len());
            watches.push(Watch { sort, label: record.clone(), written, writer, updates, probe: None });
        }
    }
    Ok(watches)
}

/// A time, a device, and an index into its events.
type Position = (Time, usize, usize);

/// A read cannot say whether it includes a given edit, only how many it includes. So the edits that can
/// be timed are each record's first, where all its edits come from one camp and so travel in order.
fn candidates(geography: &Geography, cues: &[VecDeque<Cue>]) -> BTreeMap<Sort, Vec<Position>> {
    let mut sorted: BTreeMap<Sort, Vec<Position>> = BTreeMap::new();
    let movers: HashSet<usize> = geography.moves.iter().map(|&(_, device, _)| device).collect();
    let mut first_edits: HashMap<&str, (Position, bool)> = HashMap::new();
    for (device, cues) in cues.iter().enumerate() {
        for (at, cue) in cues.iter().enumerate().filter(|(_, cue)| cue.watch.is_none()) {
            let position = (cue.t, device, at);
            match &cue.op {
                Op::Create { kind: Kind::Person, .. } => sorted.entry(Sort::Report).or_default().push(position),
                Op::Edit { record, .. } => {
                    let (first, one_camp) = first_edits.entry(record).or_insert((position, true));
                    *one_camp &= geography.homes[first.1] == geography.homes[device] && !movers.contains(&device);
                    *first = position.min(*first);
                }
                _ => {}
            }
        }
    }
    for (first, _) in first_edits.into_values().filter(|(_, one_camp)| *one_camp) {
        let Op::Edit { set, add, .. } = &cues[first.1][first.2].op else { continue };
        let set = set.to_map();
        let sort = match () {
            () if !add.is_empty() => Sort::Count,
            () if set.contains_key("status") => Sort::Correction,
            () if set.keys().any(|field| field.starts_with(floodline_api::GUEST)) => Sort::CheckIn,
            () => continue,
        };
        sorted.entry(sort).or_default().push(first);
    }
    sorted
}
