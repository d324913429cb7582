//! What a link's rate means for the offers on it. Nothing here changes a link of under 3 Mbps.

use crate::Millis;

/// How much is offered ahead, at least and at most. More would spend a short contact on lists.
const OFFER_BYTES: (u64, u64) = (2 << 20, 16 << 20);
/// The next offer is made when a quarter of this is left, which must outlast a round trip through both sides' queues.
const OFFER_SECONDS: u64 = 4;
/// Pushed bodies cross one batch in each round trip. A batch of the usual size cannot fill a faster link than this.
const PUSHES_FILL_BYTES_PER_S: u64 = 400_000;
/// A laptop verifies and indexes about 20,000 summaries a second, of about 20 bytes each.
const VERIFIED_BYTES_PER_S: u64 = 400_000;

/// Bytes a second in both directions, since the link opened.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate(u64);

impl Rate {
    /// A second is added, so that the first bytes into an empty queue do not count as speed.
    pub fn of(bytes: u64, took: Millis) -> Self {
        Self(bytes * 1000 / (took.0 + 1000))
    }

    pub fn bytes_in(self, seconds: u64) -> u64 {
        self.0 * seconds
    }

    pub fn offer_bytes(self) -> u64 {
        (self.0 * OFFER_SECONDS).clamp(OFFER_BYTES.0, OFFER_BYTES.1)
    }

    /// Whether summaries may cross sooner than they can be verified.
    pub fn outruns_verifying(self) -> bool {
        self.0 > VERIFIED_BYTES_PER_S
    }

    /// How many times the usual size a batch of pushed bodies should be.
    pub fn push_scale(self) -> u64 {
        1 + self.0 / PUSHES_FILL_BYTES_PER_S
    }

    pub fn has_room_beside_pushes(self) -> bool {
        self.0 > PUSHES_FILL_BYTES_PER_S
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_link_that_has_proved_fast_is_offered_more() {
        for slow in [Rate::of(100_000, Millis(1)), Rate::of(7_500_000, Millis::seconds(30))] {
            assert_eq!((slow.offer_bytes(), slow.has_room_beside_pushes()), (OFFER_BYTES.0, false));
            assert_eq!((slow.push_scale(), slow.outruns_verifying()), (1, false));
        }
        let fast = Rate::of(25_000_000, Millis::seconds(9));
        assert_eq!((fast.offer_bytes(), fast.has_room_beside_pushes()), (10_000_000, true));
        assert_eq!((fast.push_scale(), fast.outruns_verifying()), (7, true));
    }
}
