//! Leaves the streams that have ended out of the version vector that opens a contact.
//!
//! Each run of a hub starts a stream, so a whole vector grows for ever. No device can know that a stream has ended, but
//! one that has been quiet for days is nearly always the same on both sides. The sender gives only the number of those
//! streams and their fingerprint. The receiver takes that many of its own longest-quiet streams, and uses them only if
//! the fingerprint matches. If it does not, it asks for the whole vector. So clocks and guesses can cost a round trip,
//! and never a wrong vector. See journal/ended-streams.md.

use floodline_context::rows::fingerprint;
use floodline_context::version::{Position, Stream, VersionVector};
use floodline_record::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Log, Offset};

/// Several times the longest usual gap between passes, so that a stream's last segment has reached the neighbours too.
const QUIET_FOR_S: i64 = 3 * 24 * 3600;
/// Fewer entries than this take about half a kilobyte, which is not worth the risk of a round trip.
const MIN_OMITTED: usize = 64;

/// Stands for the entries that were left out of a vector.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Omitted {
    count: u32,
    fingerprint: [u8; 8],
}

impl Log {
    /// Takes the quiet streams out of `vector`, which is this log's, if there are enough of them.
    pub fn abridge(&self, vector: &mut VersionVector, now: Timestamp) -> Option<Omitted> {
        if vector.len() < MIN_OMITTED {
            return None;
        }
        let first_recent = self.items.iter().find(|(_, item)| item.written.0 >= now.0.saturating_sub(QUIET_FOR_S));
        let first_recent = first_recent.map_or(self.next, |(&offset, _)| offset);
        let quiet: VersionVector =
            vector.iter().filter(|&(stream, _)| self.last_grew(stream) < Some(first_recent)).collect();
        if quiet.len() < MIN_OMITTED {
            return None;
        }
        *vector = vector.beyond(&quiet);
        Some(Omitted { count: quiet.len() as u32, fingerprint: fingerprint(&quiet) })
    }

    /// Puts back what a peer left out of its vector. Returns false, and changes nothing, if this log cannot tell.
    #[must_use]
    pub fn restore(&self, listed: &mut VersionVector, omitted: Omitted) -> bool {
        let mut unlisted: Vec<_> = self.vector.iter().filter(|&(stream, _)| listed.get(stream) == 0).collect();
        unlisted.sort_by_cached_key(|&(stream, _)| self.last_grew(stream));
        let guess: VersionVector = unlisted.into_iter().take(omitted.count as usize).collect();
        let is_right = fingerprint(&guess) == omitted.fingerprint;
        if is_right {
            listed.merge(&guess);
        }
        is_right
    }

    /// The offset of the item that ends the stream. Nothing, which sorts first, if that is below the floor.
    fn last_grew(&self, stream: Stream) -> Option<Offset> {
        let end = Position { stream, n: self.vector.get(stream) };
        let offsets = [&self.by_end, &self.cores].into_iter().filter_map(|by_end| by_end.get(&end).copied());
        offsets.into_iter().find(|offset| !self.items[offset].is_put_back())
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::rows::encode;
    use floodline_record::{DeviceId, Writer};

    use super::super::{Item, ItemRow};
    use super::*;

    const DAY_S: i64 = 24 * 3600;

    /// Gives the log one more position of that run's stream, written on that day.
    fn grow(log: &mut Log, run: u32, day: u32) {
        let stream = Stream(Writer { device: DeviceId(run % 40), incarnation: run.wrapping_mul(0x9e37_79b9) });
        let position = Position { stream, n: log.vector.get(stream) + 1 };
        let item = Item {
            span: position.into(),
            needs: VersionVector::default(),
            sealed: true,
            bytes: 0,
            new_from: position.n,
            repeats: Vec::new(),
            written: Timestamp(i64::from(day) * DAY_S),
            own: false,
            vouchers: None,
        };
        log.remember(
            log.next,
            ItemRow { item, heads: Default::default(), early: Vec::new(), overlap: Default::default() },
        );
    }

    /// Forty hubs each restart daily.
    fn log_after(days: u32) -> Log {
        let mut log = Log::default();
        (0..40 * days).for_each(|run| grow(&mut log, run, run / 40));
        log
    }

    /// The bytes that were sent, if the receiver could restore the vector.
    fn send(sender: &Log, receiver: &Log, day: u32) -> Option<usize> {
        let mut vector = sender.vector.clone();
        let omitted = sender.abridge(&mut vector, Timestamp(i64::from(day) * DAY_S)).expect("most streams are quiet");
        let bytes = encode(&(&vector, omitted)).len();
        receiver.restore(&mut vector, omitted).then(|| {
            assert_eq!(vector, sender.vector);
            bytes
        })
    }

    #[test]
    fn what_is_sent_does_not_grow_with_the_fleets_age() {
        let [month, year] = [30, 365].map(|days| send(&log_after(days), &log_after(days), days).unwrap());
        assert!(year <= month + 16, "{month} bytes after a month, and {year} after a year");
    }

    #[test]
    fn either_side_may_be_days_ahead() {
        assert!(send(&log_after(30), &log_after(28), 30).is_some());
        assert!(send(&log_after(28), &log_after(30), 30).is_some());
        assert!(send(&log_after(10), &log_after(30), 30).is_some());
    }

    #[test]
    fn a_receiver_that_differs_in_a_quiet_stream_does_not_guess() {
        let mut resumed = log_after(30);
        grow(&mut resumed, 7, 30);
        assert_eq!(send(&log_after(30), &resumed, 30), None);
        assert_eq!(send(&log_after(30), &log_after(20), 30), None);
        assert_eq!(send(&log_after(30), &Log::default(), 30), None);
        assert!(send(&resumed, &log_after(30), 30).is_some());
    }
}
