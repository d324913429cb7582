//! Holds a view's age against the clocks that the lab set.

use floodline_api::{Age, DeviceId};

use super::Judge;
use super::ledger::Chronicle;
use super::versions::Bounds;
use crate::history::View;
use crate::{Clause, Verdict};

/// A round trip to a neighbour, and rounding.
pub(super) const SLACK_SECONDS: i64 = 5;
/// A clock is evidently wrong if it stamps a write this far in the reader's future,
const FUTURE_SECONDS: i64 = 3600;
/// or this long before the run began.
const ANCIENT_SECONDS: i64 = 365 * 86_400;

impl Judge<'_> {
    /// Whether one of the `readers` could rightly give this age to a write that is stamped between those two times.
    pub(super) fn is_honest_age(
        &self,
        age: Age,
        (earliest, latest): (i64, i64),
        readers: &[DeviceId],
        writers: impl IntoIterator<Item = DeviceId>,
    ) -> bool {
        if age.clock_suspect {
            return readers.iter().copied().chain(writers).any(|device| self.standing(device).ever_skewed);
        }
        readers.iter().any(|&reader| {
            let clock = self.history.start + self.now.as_secs() as i64 + self.standing(reader).skew;
            let evidently_wrong = earliest > clock + FUTURE_SECONDS || latest < self.history.start - ANCIENT_SECONDS;
            let ages = (clock - latest - SLACK_SECONDS)..=(clock - earliest + SLACK_SECONDS).max(0);
            !evidently_wrong && ages.contains(&(age.seconds as i64))
        })
    }

    pub(super) fn check_age(
        &self,
        device: DeviceId,
        record: &Chronicle,
        view: &View,
        bounds: &Bounds,
        verdict: &mut Verdict,
    ) {
        self.check_news_age(device, view, verdict);
        let Some((earliest, latest)) = bounds.latest_stamp else { return };
        let perhaps = || self.ledger.entries_of(record).map(|(_, entry)| entry).filter(|it| bounds.perhaps[it.slot]);
        let readers = [device, view.copy_of.unwrap_or(device)];

        let honest = self.is_honest_age(view.age, (earliest, latest), &readers, perhaps().map(|entry| entry.device));
        verdict.expect(Clause::Age, honest, || {
            let last = perhaps().max_by_key(|entry| entry.clock.1).map(|entry| record.writes[entry.slot]);
            let mut story: Vec<_> = last.map(|number| self.tell_write(number)).into_iter().collect();
            let (skew, written) = (self.standing(device).skew, latest - self.history.start);
            let complaint =
                format!(", with {:?}. Its clock is {skew:+} s off, and the write is stamped {written} s", view.age);
            story.push(self.tell_view(self.now, device, view, complaint));
            story
        });
    }
}
