//! How far back a camp with no laptop remembers the valley's names, and how long a search for an older one takes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use floodline_api::{DeviceId, Hit, Reply, Request, Search};
use floodline_fleet::Role;

use crate::outcome::{Outcome, Waits};
use crate::scenario::{Op, Probe};
use crate::{LabError, Scenario, Settings, Simulator, Time, Valley};

/// Room for a common name's namesakes.
const RESULTS: u32 = 200;
/// A search is sent out only for a name this old, since a newer one may still be on its way.
const OLD: Time = Time::hours(72);
/// From each camp, spread over all the ages that it has forgotten.
const SENT_OUT: usize = 20;
/// A family looks again this long after each vehicle has left.
const LOOK_AFTER: Time = Time::seconds(30);

#[derive(Debug, Default)]
pub struct Recall {
    pub camps: usize,
    /// By whole days since the name was written. The records that exist at the start come last.
    pub by_age: BTreeMap<i64, Searches>,
    /// From sending a search out, to seeing its record.
    pub sent_out: Waits,
}

/// Each count is of the one before.
#[derive(Debug, Default)]
pub struct Searches {
    pub made: usize,
    /// Some vehicle could have brought the name by then.
    pub possible: usize,
    pub listed: usize,
    /// With its status and place, and not only as a lead.
    pub shown: usize,
}

const AT_THE_START: i64 = i64::MAX;

struct Family<'a> {
    camp: &'a str,
    device: DeviceId,
    /// For each name, at once.
    hits: Vec<Option<Hit>>,
    awaited: Vec<&'a Probe>,
}

impl Family<'_> {
    fn search(&self, valley: &mut Valley, name: &Probe, send_out: bool) -> Result<Option<Hit>, LabError> {
        let request =
            Request::Search(Search { name: name.name.clone(), limit: RESULTS, send_out, ..Search::default() });
        let Some(Ok(Reply::Found(found))) = valley.ask(self.device, request)?.map(|it| it.result) else {
            return Ok(None);
        };
        Ok(found.hits.into_iter().find(|hit| Some(hit.record) == valley.record(&name.record)))
    }
}

impl Recall {
    /// Each camp with no laptop is asked for `samples` names of each age, at the time `asked`.
    pub fn measure(scenario: &Scenario, asked: Time, samples: usize, settings: Settings) -> Result<Self, LabError> {
        let names = choose_names(scenario, asked, samples)?;
        // As probes, they are followed at the physical limit.
        let probes = names.iter().filter(|name| name.t >= Time::ZERO).cloned().collect();
        let mut valley = Valley::new(&Scenario { probes, ..scenario.clone() }, &Simulator, settings)?;
        valley.run_until(asked)?;

        let mut families = families(scenario);
        for family in &mut families {
            family.hits = names.iter().map(|name| family.search(&mut valley, name, false)).collect::<Result<_, _>>()?;
            let missed = names
                .iter()
                .zip(&family.hits)
                .filter(|(name, hit)| hit.is_none() && (name.t < Time::ZERO || asked - name.t > OLD));
            let forgotten: Vec<_> = missed.map(|(name, _)| name).collect();
            family.awaited = forgotten.iter().copied().step_by(forgotten.len().div_ceil(SENT_OUT).max(1)).collect();
            family.awaited.iter().try_for_each(|name| family.search(&mut valley, name, true).map(drop))?;
        }
        let sent_out = await_answers(scenario, asked, &mut valley, &mut families)?;

        let (outcome, mut recall) = (valley.finish()?, Self { camps: families.len(), sent_out, ..Self::default() });
        for family in &families {
            let reached = reached_by(&outcome, family.camp, asked);
            for (name, hit) in names.iter().zip(&family.hits) {
                let searches = recall.by_age.entry(age(name.t, asked)).or_default();
                searches.made += 1;
                if name.t < Time::ZERO || reached.contains(&*name.record) {
                    searches.possible += 1;
                    searches.listed += usize::from(hit.is_some());
                    searches.shown += usize::from(hit.as_ref().is_some_and(|hit| hit.summary.is_some()));
                }
            }
        }
        Ok(recall)
    }
}

fn age(written: Time, asked: Time) -> i64 {
    if written < Time::ZERO { AT_THE_START } else { (asked - written).0 / Time::DAY.0 }
}

/// Evenly from each day's new people and sightings.
fn choose_names(scenario: &Scenario, asked: Time, samples: usize) -> Result<Vec<Probe>, LabError> {
    let shelter = scenario.devices.iter().find(|spec| spec.role == Role::Shelter);
    let open_at = &shelter.ok_or_else(|| LabError::Scenario("there is no shelter to search".into()))?.device;
    let mut by_age = BTreeMap::<_, Vec<_>>::new();
    scenario.events.for_each(|event| {
        if let Op::Create { record, fields, .. } = event.op
            && let Some(serde_json::Value::String(name)) = fields.to_map().remove("name")
            && event.t < asked
        {
            let probe = Probe { t: event.t, device: event.device, record, name, open_at: open_at.clone() };
            by_age.entry(age(event.t, asked)).or_default().push(probe);
        }
        Ok(())
    })?;
    let evenly = |names: Vec<Probe>| {
        let stride = names.len().div_ceil(samples.max(1));
        names.into_iter().step_by(stride)
    };
    Ok(by_age.into_values().flat_map(evenly).collect())
}

/// One at the last handheld of each camp that has no laptop.
fn families(scenario: &Scenario) -> Vec<Family<'_>> {
    let with_role = |role| {
        let chosen = (1..).map(DeviceId).zip(&scenario.devices).filter(move |(_, spec)| spec.role == role);
        chosen.filter_map(|(device, spec)| Some((spec.camp.as_deref()?, device))).collect::<BTreeMap<_, _>>()
    };
    let laptops = with_role(Role::Shelter);
    let camps = with_role(Role::Handheld).into_iter().filter(|(camp, _)| !laptops.contains_key(camp));
    camps.map(|(camp, device)| Family { camp, device, hits: Vec::new(), awaited: Vec::new() }).collect()
}

fn await_answers(
    scenario: &Scenario,
    asked: Time,
    valley: &mut Valley,
    families: &mut [Family],
) -> Result<Waits, LabError> {
    let mut waits = Vec::new();
    let mut contacts: Vec<_> = scenario.contacts.iter().filter(|contact| contact.end > asked).collect();
    contacts.sort_by_key(|contact| contact.end);
    for contact in contacts.into_iter().take_while(|contact| contact.end < scenario.heading.end) {
        for family in families.iter_mut().filter(|family| contact.a == family.camp || contact.b == family.camp) {
            for name in std::mem::take(&mut family.awaited) {
                valley.run_until(contact.end + LOOK_AFTER)?;
                match family.search(valley, name, false)?.and_then(|hit| hit.summary) {
                    Some(_) => waits.push(Some(valley.now() - asked)),
                    None => family.awaited.push(name),
                }
            }
        }
    }
    Ok(waits.into_iter().chain(families.iter().flat_map(|family| &family.awaited).map(|_| None)).collect())
}

/// The labels of the probes that a perfect store would have brought to a camp by then.
fn reached_by<'a>(outcome: &'a Outcome, camp: &str, then: Time) -> BTreeSet<&'a str> {
    let tallies = outcome.devices.iter().zip(&outcome.tallies).filter(|(spec, _)| spec.camp.as_deref() == Some(camp));
    let arrivals = tallies.flat_map(|(_, tally)| &tally.arrivals).filter(|(_, arrival)| arrival.possible <= then);
    arrivals.map(|(&watch, _)| &*outcome.watched[watch].label).collect()
}

impl fmt::Display for Recall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "searches in {} camps with no laptop", self.camps)?;
        writeln!(f, "{:<24}    made   could have come   listed at once   with status and place", "for a name written")?;
        for (&age, Searches { made, possible, listed, shown }) in &self.by_age {
            let when = match age {
                AT_THE_START => "before the start".into(),
                _ => format!("{age} to {} days before", age + 1),
            };
            writeln!(f, "{when:<24}{made:>8}{possible:>18}{listed:>17}{shown:>24}")?;
        }
        writeln!(f, "\n{:<24}   count   never       p50       p95       p99       max", "time to")?;
        write!(f, "{:<24}{}", "find by sending out", self.sent_out)
    }
}
