//! The ferry plans that staff have lately asked for.

use std::collections::VecDeque;
use std::sync::Arc;

use floodline_ferry::{Network, Plan, PlanError, Spare};
use tokio::sync::Mutex;

use crate::ids::random_text;
use crate::problem::{Outcome, Problem};

/// Enough for a few people to compare a few plans each.
const PLANS_KEPT: usize = 16;

/// The latest plans. An export is of the plan that was shown, though more reports may have arrived since.
#[derive(Default)]
pub struct Plans(Arc<Mutex<VecDeque<Arc<Planned>>>>);

pub struct Planned {
    pub token: String,
    pub network: Network,
    pub plan: Plan,
    /// Seconds since 1970.
    pub start: i64,
}

impl Plans {
    pub async fn get(&self, token: &str) -> Option<Arc<Planned>> {
        self.0.lock().await.iter().find(|it| it.token == token).cloned()
    }

    /// Makes one plan at a time, since each keeps several cores busy.
    pub async fn make(&self, network: Network, spare: Spare, start: i64) -> Outcome<Arc<Planned>> {
        let mut kept = self.0.clone().lock_owned().await;
        let work = tokio::task::spawn_blocking(move || {
            let plan = floodline_ferry::plan(&network, &spare).map_err(refusal)?;
            let planned = Arc::new(Planned { token: random_text(), network, plan, start });
            kept.truncate(PLANS_KEPT - 1);
            kept.push_front(planned.clone());
            Ok(planned)
        });
        work.await.map_err(|error| Problem::invalid(say!("problem.refused", reason = error)))?
    }
}

fn refusal(error: PlanError) -> Problem {
    Problem::invalid(match error {
        PlanError::TooFewPositions => say!("ferry.too_few_positions"),
        PlanError::RangeTooShort => say!("ferry.range_too_short"),
        other => say!("ferry.refused", reason = other),
    })
}
