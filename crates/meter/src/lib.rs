//! Counts a device's work, so that tests judge its speed without a stopwatch.
//!
//! Code calls [`count`] where it does something costly, and the counts gather in the calling thread. A [`Meter`] divides one
//! device's counts into *steps*. A step is one call by the host, and the device's clients wait for as long as it lasts.
//!
//! Simulated devices share the results of some work, but each is charged what it would have paid alone. That charge is only
//! close, and can depend on which thread came first. So nothing that a simulated device sends or stores may depend on a count.

mod steps;

use std::cell::Cell;
use std::fmt;
use std::ops::{AddAssign, Index, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::steps::{Meter, Reading, Step, part};

macro_rules! kinds_of_work {
    ($($(#[$doc:meta])* $work:ident $nanoseconds:literal $words:literal,)*) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Work {
            $($(#[$doc])* $work,)*
        }

        impl Work {
            const ALL: &[(Self, u64, &str)] = &[$((Self::$work, $nanoseconds, $words),)*];
        }
    };
}

// Each has its price in nanoseconds, on one core of a server. See journal/counting-each-steps-work.md.
kinds_of_work! {
    /// Each row that is looked up by its key, and each scan that is begun.
    RowRead 3_000 "rows read",
    /// Each row that a scan visits.
    RowScanned 500 "rows scanned",
    /// Each row that is stored or deleted.
    RowWritten 10_000 "rows written",
    /// The values of all three kinds of row.
    RowByte 3 "bytes of rows",
    /// Each summary that goes through a coder, in either direction.
    Coded 3_000 "summaries coded",
    /// The text of those summaries.
    CodedByte 200 "bytes coded",
    CompressedByte 20 "bytes compressed",
    /// Each one that is verified.
    Signature 40_000 "signatures",
    /// Each element of a collection in memory that is walked, if the collection grows with the log or the camp.
    Item 50 "items walked",
    /// Of the index, for a client or a member. The price is for ranking the names, and the rows are counted apart.
    Search 5_000_000 "searches",
    Read 20_000 "records read",
    /// Each summary of a stored segment that is opened again. Those are paid for as [`Work::Coded`].
    Decoding 0 "summaries opened again",
    /// Each position whose write is looked up in the log.
    Position 200 "positions",
}

const KINDS: usize = Work::ALL.len();

thread_local! {
    static COUNTED: [Cell<u64>; KINDS] = const { [const { Cell::new(0) }; KINDS] };
}

#[inline]
pub fn count(work: Work, amount: usize) {
    COUNTED.with(|counted| counted[work as usize].update(|count| count + amount as u64));
}

/// Counts a row that has been read, scanned or written, and its value's bytes.
#[inline]
pub fn count_row(work: Work, bytes: usize) {
    count(work, 1);
    count(Work::RowByte, bytes);
}

/// Does the work, and also returns what it has counted.
pub fn counting<T>(work: impl FnOnce() -> T) -> (T, Counts) {
    let before = Counts::so_far();
    (work(), Counts::so_far() - before)
}

/// As [`counting`], for work that the present step is not charged for.
pub fn apart<T>(work: impl FnOnce() -> T) -> (T, Counts) {
    let before = COUNTED.with(Clone::clone);
    let outcome = counting(work);
    COUNTED.with(|counted| counted.iter().zip(before).for_each(|(count, before)| count.set(before.get())));
    outcome
}

/// How much there has been of each kind of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts([u64; KINDS]);

impl Counts {
    /// All that this thread has ever counted.
    pub fn so_far() -> Self {
        COUNTED.with(|counted| Self(counted.each_ref().map(Cell::get)))
    }

    /// Counts the same work again, for a device that has been spared it.
    pub fn charge(&self) {
        Work::ALL.iter().for_each(|&(work, ..)| count(work, self[work] as usize));
    }

    /// About how long the work takes on one core of a server.
    pub fn cost(&self) -> Duration {
        Duration::from_nanos(Work::ALL.iter().map(|&(work, price, _)| self[work] * price).sum())
    }
}

impl Index<Work> for Counts {
    type Output = u64;

    fn index(&self, work: Work) -> &u64 {
        &self.0[work as usize]
    }
}

impl Sub for Counts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|kind| self.0[kind] - earlier.0[kind]))
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.0.iter_mut().zip(more.0).for_each(|(count, more)| *count += more);
    }
}

/// The cost, and the kinds of work that make up a twentieth of it or more.
impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let whole = self.cost().as_nanos() as u64;
        let large = Work::ALL.iter().filter(|&&(work, price, _)| self[work] * price > whole / 20);
        let large = Vec::from_iter(large.map(|&(work, _, words)| format!("{} {words}", self[work])));
        write!(f, "{:.1} ms ({})", whole as f64 / 1e6, large.join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_is_done_apart_is_counted_only_when_it_is_charged() {
        let (shared, all) = counting(|| {
            count(Work::Item, 2);
            apart(|| count(Work::Signature, 100)).1
        });
        assert_eq!([all[Work::Item], all[Work::Signature]], [2, 0]);
        assert_eq!(counting(|| shared.charge()).1.to_string(), "4.0 ms (100 signatures)");
    }
}
