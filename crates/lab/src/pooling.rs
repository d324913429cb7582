//! Which devices of a scenario have pooled indexes, and the pool that they share. See journal/pooled-indexes.md.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;

use floodline_api::{DeviceId, Kind, WITHHELD};
use floodline_fleet::{Enrolment, Role};
use floodline_replica::Pool;
use floodline_replica::staging::Staging;

use crate::scenario::{Event, Op};
use crate::{LabError, Scenario};

/// The default pools nothing.
#[derive(Default)]
pub(crate) struct Pooling {
    /// By device.
    is_pooled: Vec<bool>,
    reported: Vec<String>,
    pool: Option<Arc<Pool>>,
}

impl Pooling {
    /// One camp in `one_in` keeps real indexes, of those with a shelter and of those without. So does a headquarters.
    pub fn new(scenario: &Scenario, one_in: Option<NonZeroUsize>) -> Self {
        let Some(one_in) = one_in else { return Self::default() };
        let mut has_shelter = BTreeMap::<_, bool>::new();
        for (camp, spec) in scenario.devices.iter().filter_map(|spec| Some((spec.camp.as_ref()?, spec))) {
            *has_shelter.entry(camp).or_default() |= spec.role == Role::Shelter;
        }
        let sample = |kind: bool| has_shelter.iter().filter(move |(_, has)| **has == kind).step_by(one_in.get());
        let indexed = BTreeSet::from_iter(sample(true).chain(sample(false)).map(|(camp, _)| *camp));
        let is_pooled = scenario.devices.iter().enumerate().map(|(index, spec)| {
            !scenario.headquarters.contains(&index) && spec.camp.as_ref().is_none_or(|camp| !indexed.contains(camp))
        });
        Self { is_pooled: is_pooled.collect(), ..Self::default() }
    }

    pub fn is_pooled(&self, device: usize) -> bool {
        self.is_pooled.get(device) == Some(&true)
    }

    /// Call it with every event of the scenario. It refuses those that a pooled index would answer wrongly.
    pub fn note(&mut self, event: &Event) -> Result<(), LabError> {
        let needs_marks = match &event.op {
            _ if self.is_pooled.is_empty() => return Ok(()),
            Op::Create { fields, .. } | Op::Edit { set: fields, .. } => {
                fields.may_name(WITHHELD) && fields.to_map().keys().any(|field| field.ends_with(WITHHELD))
            }
            op => matches!(op, Op::Ask(_)),
        };
        if needs_marks {
            let problem = "is an `ask`, or marks somebody \"do not disclose\", so every camp must keep its indexes";
            return Err(LabError::Scenario(format!("the event at {} {problem}", event.t)));
        }
        if let Op::Create { kind: Kind::Person, fields, .. } = &event.op {
            self.reported.extend(fields.to_map().get("name").and_then(|name| name.as_str()).map(String::from));
        }
        Ok(())
    }

    /// Makes the pool, with the records that exist at the start.
    pub fn filled(mut self, members: &[Enrolment], staging: &Staging) -> Self {
        if let Some(member) = members.first().filter(|_| !self.is_pooled.is_empty()) {
            let is_divided = member.fleet.map.as_ref().is_some_and(|map| map.is_divided());
            let pool = Pool::new(is_divided, std::mem::take(&mut self.reported));
            staging.fill_pool(&pool);
            self.pool = Some(Arc::new(pool));
        }
        self
    }

    pub fn pool_of(&self, device: DeviceId) -> Option<Arc<Pool>> {
        self.pool.clone().filter(|_| self.is_pooled(device.0 as usize - 1))
    }
}
