//! When a stream last had news. A log's order is not that of its writes' times, since a phone may bring a write days late.

use std::collections::BTreeMap;

use floodline_context::version::Stream;
use floodline_record::{DeviceId, Timestamp};

/// Clocks that differ by less than this are not called wrong.
pub const CLOCK_SLACK_S: i64 = 600;
/// Stands for the time of entries that arrived with a date in the future. That date must not be believed once it has
/// passed, or a camp with a fast clock would seem to have sent news while it was silent.
pub const UNDATED: Timestamp = Timestamp(-1);

pub fn is_in_the_future(at: Timestamp, now: Timestamp) -> bool {
    at.0 > now.0.saturating_add(CLOCK_SLACK_S)
}

/// A stream's date once it has gained a write. The hub's own clock sets the date, and any other can only advance it.
/// A stream keeps its last good date through writes that have none.
pub(super) fn next_date(before: Timestamp, write: Timestamp, is_the_hubs: bool) -> Timestamp {
    let rank = |at| (at != Timestamp::default(), at != UNDATED);
    if is_the_hubs && rank(write) == (true, true) {
        return write;
    }
    std::cmp::max_by_key(before, write, |&at| (rank(at), at))
}

/// Every start of a hub is a stream, and only its latest says how old its news is. So this keeps each hub's two latest
/// dates, since a clock may yet correct one, and one undated stream, which shows that its clock has been wrong.
pub fn keep_latest_dates(dates: &mut BTreeMap<Stream, Timestamp>) {
    let mut latest_first = Vec::from_iter(std::mem::take(dates));
    latest_first.sort_by_key(|&(stream, at)| (stream.0.device, at == UNDATED, std::cmp::Reverse(at)));
    let group = |&(stream, at): &(Stream, Timestamp)| (stream.0.device, at == UNDATED);
    for alike in latest_first.chunk_by(|one, next| group(one) == group(next)) {
        dates.extend(alike.iter().copied().take(if alike[0].1 == UNDATED { 1 } else { 2 }));
    }
}

pub(super) struct Written {
    pub hub: DeviceId,
    pub writer: DeviceId,
    pub at: Timestamp,
}

/// The latest date of any hub's writes, which are in their log's order. A writer whose last is evidently ahead of `now`
/// is not believed at all.
pub(super) fn date_of(writes: &[Written], now: Option<Timestamp>) -> Timestamp {
    let is_ahead = |at| now.is_some_and(|now| is_in_the_future(at, now));
    let last: BTreeMap<_, _> = writes.iter().map(|it| (it.writer, it.at)).collect();
    let mut dates = BTreeMap::<DeviceId, Timestamp>::new();
    for &Written { hub, writer, at } in writes {
        let (date, at) = (dates.entry(hub).or_default(), if is_ahead(at.max(last[&writer])) { UNDATED } else { at });
        *date = next_date(*date, at, writer == hub);
    }
    dates.into_values().fold(Timestamp::default(), |latest, date| next_date(latest, date, false))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: i64 = 1_000_000;

    /// Device 1 is the hub.
    fn date(writes: &[(u32, i64)]) -> Timestamp {
        let written = |&(writer, at)| Written { hub: DeviceId(1), writer: DeviceId(writer), at: Timestamp(at) };
        date_of(&Vec::from_iter(writes.iter().map(written)), Some(Timestamp(NOW)))
    }

    #[test]
    fn the_hubs_own_write_corrects_a_date_that_is_too_late() {
        assert_eq!(date(&[(2, NOW), (1, 5)]), Timestamp(5));
        assert_eq!(date(&[(1, 2 * NOW), (1, NOW)]), Timestamp(NOW));
        assert_eq!(next_date(Timestamp(2 * NOW), Timestamp(NOW), true), Timestamp(NOW));
    }

    #[test]
    fn each_hub_keeps_its_latest_dates_and_the_mark_of_a_wrong_clock() {
        let stream = |device, incarnation| Stream(floodline_record::Writer { device: DeviceId(device), incarnation });
        let starts = [30, -1, 50, 10, -1, 40].into_iter().zip(0..).map(|(at, n)| (stream(1, n), Timestamp(at)));
        let mut dates = BTreeMap::from_iter(starts.chain([(stream(2, 0), Timestamp(5))]));
        keep_latest_dates(&mut dates);
        assert_eq!(Vec::from_iter(dates.values().map(|at| at.0)), [-1, 50, 40, 5]);
    }

    #[test]
    fn old_writes_do_not_make_fresh_news_old() {
        assert_eq!(date(&[(1, 5), (1, NOW)]), Timestamp(NOW));
        assert_eq!(date(&[(1, NOW), (2, 5), (2, 6), (2, 7), (2, 8), (2, 9)]), Timestamp(NOW));
        assert_eq!(next_date(Timestamp(NOW), Timestamp(5), false), Timestamp(NOW));
    }

    #[test]
    fn no_write_of_a_clock_that_is_evidently_fast_dates_the_news() {
        assert_eq!(date(&[(1, 5), (2, NOW - 1), (2, 2 * NOW)]), Timestamp(5));
        assert_eq!(date(&[(2, NOW - 1), (2, 2 * NOW)]), UNDATED);
        assert_eq!(date(&[]), Timestamp::default());
    }
}
