//! Codes the times of one camp's updates, as gaps on the scale of its recent ones.

use super::counters::Context;
use super::symbols::{Symbols, bit_length};
use crate::{Malformed, Timestamp};

/// The mean gap is taken over about this many updates, and is kept in seconds times this.
const WINDOW: u64 = 16;
/// A gap of more than this many times the mean is a break in the camp's activity.
const JUMP: u64 = 8;
/// A longer gap counts as this long, so that the mean cannot overflow.
const LONGEST_GAP_S: u64 = 1 << 20;

#[derive(Clone)]
pub(super) struct Clock {
    /// The latest time, by the camp's fastest clock.
    now: i64,
    mean_gap: u64,
    gaps: u64,
    /// The latest updates are one device's, and began in the past, as when a phone returns with a day's writes.
    is_in_backlog: bool,
}

impl Clock {
    pub fn starting(now: i64) -> Self {
        Self { now, mean_gap: 60 * WINDOW, gaps: 0, is_in_backlog: false }
    }

    pub fn is_jump(&self, gap: i64) -> bool {
        !u64::try_from(gap).is_ok_and(|gap| gap <= self.longest_usual_gap())
    }

    fn longest_usual_gap(&self) -> u64 {
        JUMP * (self.mean_gap / WINDOW + 1)
    }

    /// `lag` is how far the author's clock is behind the camp's. It is learnt whenever time seems to run backwards.
    pub fn code(
        &mut self,
        out: &mut Symbols,
        lag: &mut i64,
        is_same_author: bool,
        given: Option<Timestamp>,
    ) -> Result<Timestamp, Malformed> {
        if self.gaps == 0 {
            self.gaps = 1;
            return Ok(Timestamp(self.now));
        }
        let earliest = self.now.wrapping_sub(*lag);
        let gap = given.map(|at| at.0.wrapping_sub(earliest));
        let has_caught_up = |gap| self.is_jump(*lag) && gap >= *lag;
        let is_reset = gap.map(|gap| gap < 0 || has_caught_up(gap));
        if out.flag(const { Context::named("new lag") }.with((*lag == 0).into()), is_reset)? {
            let at = out.near(const { Context::named("lag") }, 8, earliest, given.map(|at| at.0))?;
            self.now = self.now.max(at);
            *lag = self.now.saturating_sub(at);
            self.is_in_backlog = self.is_jump(*lag);
            return Ok(Timestamp(at));
        }

        let scale = bit_length(self.mean_gap / WINDOW);
        let half_octave = self.mean_gap >> bit_length(self.mean_gap).saturating_sub(2) & 1;
        let context = const { Context::named("gap") }.with(scale.min(3)).with(half_octave as u32);
        let gap = out.number(context, scale, gap.map(|gap| gap as u64))?;
        self.gaps = (self.gaps + 1).min(WINDOW);
        let counted = gap.min(self.longest_usual_gap()).min(LONGEST_GAP_S);
        self.mean_gap = (self.mean_gap * (self.gaps - 1) + counted * WINDOW) / self.gaps;

        let at = earliest.wrapping_add_unsigned(gap);
        self.is_in_backlog &= is_same_author;
        if self.is_in_backlog {
            *lag = self.now.saturating_sub(at).max(0);
        }
        self.now = at.wrapping_add(*lag);
        Ok(Timestamp(at))
    }
}
