//! A volume is the part of a receipt for one week in which its holder took bundles in.

use std::collections::BTreeMap;

use floodline_context::Millis;
use serde::{Deserialize, Serialize};

use crate::holdings::Holdings;
use crate::notices::MAX_NOTICE_BYTES;

const WEEK: Millis = Millis::hours(7 * 24);
/// A lot takes at most 23 bytes, if it is the only one of its stream.
const MAX_BODY_RANGES: usize = MAX_NOTICE_BYTES / 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Volume(u16);

impl Volume {
    pub fn at(time: Millis) -> Self {
        Self((time.0 / WEEK.0) as u16)
    }
}

/// Moves what would not fit in one notice on to the next volume.
pub fn bounded(mut volumes: BTreeMap<Volume, Holdings>) -> BTreeMap<Volume, Holdings> {
    let mut fitting = BTreeMap::new();
    while let Some((volume, mut held)) = volumes.pop_first() {
        if let Some(next) = volume.0.checked_add(1).filter(|_| held.body_ranges().nth(MAX_BODY_RANGES).is_some()) {
            let next = volumes.entry(Volume(next)).or_default();
            *next = held.body_ranges().skip(MAX_BODY_RANGES).chain(next.body_ranges()).collect();
            held = held.body_ranges().take(MAX_BODY_RANGES).collect();
        }
        fitting.insert(volume, held);
    }
    fitting
}

#[cfg(test)]
mod tests {
    use floodline_record::{DeviceId, Writer};

    use super::*;
    use crate::holdings::{BodyRange, Lane};
    use floodline_context::rows::encode;
    use floodline_context::version::{Span, Stream};

    #[test]
    fn a_week_of_very_many_streams_is_pledged_whole_in_notices_that_peers_accept() {
        let body_range = |n| {
            let stream = Stream(Writer { device: DeviceId(u32::MAX - n), incarnation: u32::MAX });
            BodyRange { lane: Lane::Edits, span: Span { stream, first: 1 << 29, last: 1 << 30 } }
        };
        let weeks = [
            (Volume(3), (0..70_000).map(body_range).collect()),
            (Volume(4), (70_000..70_010).map(body_range).collect()),
        ];
        let volumes = bounded(weeks.into());
        assert!(volumes.values().all(|volume| encode(volume).len() <= MAX_NOTICE_BYTES));
        assert_eq!(
            volumes.values().flat_map(Holdings::body_ranges).collect::<Holdings>(),
            (0..70_010).map(body_range).collect()
        );
    }
}
