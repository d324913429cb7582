//! When a stream last had news. A log's order is not that of its writes' times, since a phone may bring a write days late.

use std::collections::BTreeMap;

use floodline_record::{DeviceId, Timestamp};

/// Clocks that differ by less than this are not called wrong.
pub(crate) const CLOCK_SLACK_S: i64 = 600;
/// Stands for the time of entries that arrived with a date in the future. That date must not be believed once it has
/// passed, or a camp with a fast clock would seem to have sent news while it was silent.
pub(crate) const UNDATED: Timestamp = Timestamp(-1);

pub(crate) fn is_in_the_future(at: Timestamp, now: Timestamp) -> bool {
    at.0 > now.0.saturating_add(CLOCK_SLACK_S)
}

/// Any date is later than [`UNDATED`], and that is later than the default, which stands for no news at all.
pub(super) fn later_date(one: Timestamp, other: Timestamp) -> Timestamp {
    std::cmp::max_by_key(one, other, |&at| (at != Timestamp::default(), at != UNDATED, at))
}

/// The time of the latest of these writes, leaving out each writer whose clock is evidently ahead of `now`.
pub(super) fn date_of(writes: impl Iterator<Item = (DeviceId, Timestamp)>, now: Option<Timestamp>) -> Timestamp {
    let mut latest = BTreeMap::new();
    for (writer, at) in writes {
        latest.entry(writer).and_modify(|latest| *latest = at.max(*latest)).or_insert(at);
    }
    let believed = |at| if now.is_some_and(|now| is_in_the_future(at, now)) { UNDATED } else { at };
    latest.into_values().map(believed).fold(Timestamp::default(), later_date)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: i64 = 1_000_000;

    fn date(writes: &[(u32, i64)]) -> Timestamp {
        date_of(writes.iter().map(|&(device, at)| (DeviceId(device), Timestamp(at))), Some(Timestamp(NOW)))
    }

    #[test]
    fn old_writes_do_not_make_fresh_news_old() {
        assert_eq!(date(&[(1, 5), (1, NOW)]), Timestamp(NOW));
        assert_eq!(date(&[(1, NOW), (2, 5), (2, 6), (2, 7), (2, 8), (2, 9)]), Timestamp(NOW));
        assert_eq!(later_date(Timestamp(NOW), Timestamp(5)), Timestamp(NOW));
    }

    #[test]
    fn no_write_of_a_clock_that_is_evidently_fast_dates_the_news() {
        assert_eq!(date(&[(1, 5), (2, NOW - 1), (2, 2 * NOW)]), Timestamp(5));
        assert_eq!(date(&[(2, NOW - 1), (2, 2 * NOW)]), UNDATED);
        assert_eq!(date(&[]), Timestamp::default());
    }
}
