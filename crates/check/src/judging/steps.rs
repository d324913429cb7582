//! No step of a device does unbounded work.

use std::time::Duration;

use super::Judge;
use crate::{Clause, Verdict};

/// The most that one step may cost, in the time of a server. A phone that is five times slower then still answers before a
/// request gives up on it, which is after three seconds.
pub const MAX_STEP: Duration = Duration::from_millis(500);

impl Judge<'_> {
    pub(super) fn check_steps(&self, verdict: &mut Verdict) {
        for (&device, steps) in &self.history.steps {
            verdict.held_often(Clause::Bounded, steps.count - steps.costly.len() as u64);
            for (at, step) in &steps.costly {
                let (cost, line) = (step.work.cost(), || self.line(*at, device, format!("takes a step: {step}")));
                verdict.expect(Clause::Bounded, cost <= MAX_STEP, || vec![line()]);
                verdict.note_step((self.history.device(device).role, step.cause.clone()), cost, line);
            }
        }
    }
}
