//! Counts the receipts that cover each of a hold's bundles, in one walk through both.
//!
//! A hub weighs its whole backlog against each member's receipt. A search of every receipt for every bundle took most of
//! that time. Bundles come in order, so each receipt is searched once for a lane of a stream, and then only read on.

use std::cell::RefCell;

use floodline_context::meter::{self, Work};
use floodline_context::version::Stream;

use crate::holdings::{BodyRange, Holdings};

pub struct Headcount<'a, F> {
    receipts_for: F,
    /// The last question, and the runs of each receipt in its lane that do not end before it.
    walk: RefCell<(Option<BodyRange>, Vec<&'a [BodyRange]>)>,
}

impl<'a, F: Fn(Stream) -> I, I: IntoIterator<Item = &'a Holdings>> Headcount<'a, F> {
    pub fn new(receipts_for: F) -> Self {
        Self { receipts_for, walk: RefCell::default() }
    }

    /// The questions may come in any order, and are quickest in that of [`BodyRange`].
    pub fn of(&self, body_range @ BodyRange { lane, span }: BodyRange) -> usize {
        let (last, receipts) = &mut *self.walk.borrow_mut();
        let goes_on =
            |last: BodyRange| (last.lane, last.span.stream) == (lane, span.stream) && last.span.first <= span.first;
        if !last.replace(body_range).is_some_and(goes_on) {
            let all = (self.receipts_for)(span.stream).into_iter().inspect(|_| meter::count(Work::Item, 1));
            receipts.clear();
            receipts.extend(all.map(|holdings| holdings.runs_from(body_range)).filter(|runs| !runs.is_empty()));
        }
        let covers = |runs: &mut &[BodyRange]| {
            while runs.first().is_some_and(|run| run.span.last < span.first) {
                *runs = &runs[1..];
            }
            usize::from(runs.first().is_some_and(|run| run.span.first <= span.first && span.last <= run.span.last))
        };
        receipts.iter_mut().map(covers).sum()
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::version::Span;
    use floodline_record::{DeviceId, Writer};
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::holdings::Lane;

    #[test]
    fn it_counts_as_the_receipts_do_in_any_order_and_searches_each_once_a_lane_in_their_own() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut draw = || {
            let (device, first) = (DeviceId(rng.gen_range(0..3)), rng.gen_range(1..200));
            let span =
                Span { stream: Stream(Writer { device, incarnation: 0 }), first, last: first + rng.gen_range(0..9) };
            BodyRange { lane: Lane::ALL[rng.gen_range(0..3)], span }
        };
        let receipts = [(); 5].map(|()| Holdings::from_iter((0..200).map(|_| draw())));
        let (mut bundles, headcount) = (Vec::from_iter((0..1000).map(|_| draw())), Headcount::new(|_| &receipts));
        let count_all = |bundles: &[BodyRange]| {
            for &bundle in bundles {
                assert_eq!(headcount.of(bundle), receipts.iter().filter(|it| it.covers(bundle)).count());
            }
        };
        count_all(&bundles);
        bundles.sort();
        assert_eq!(meter::counting(|| count_all(&bundles)).1[Work::Item], 5 * 9);
    }
}
