//! At a border whose passes are full, everything crosses once before anything less urgent crosses twice.
//!
//! An addendum may wait there for days, and gains rank meanwhile. That lets it overtake the second copies of bundles that
//! are already on their way. It must not overtake what a writer or a family is waiting for, however young that is.
//! Ranks cannot say both, and a peer on an older release must agree on them, so this is a rule on top of them.
//! See journal/short-forms.md.

use crate::link::message::{Load, Offer, Urgency};

fn is_addendum(offer: &Offer) -> bool {
    matches!(offer.load, Load::Addendum(_))
}

/// Whether it is a bundle's first copy for a carrier or a site, an answer, or a pressing batch of pushes.
fn is_pressing(offer: &Offer) -> bool {
    offer.urgency <= Urgency::Delivery && !is_addendum(offer)
}

/// Whether `offer` need not wait for `other`, whatever their ranks.
pub(crate) fn overtakes(offer: &Offer, other: &Offer) -> bool {
    is_pressing(offer) && is_addendum(other)
}

/// In a list that is sorted by rank, moves what is pressing ahead of all that waits for an addendum. That may be one of
/// the list's own, or one that is `coming` the other way.
pub(crate) fn put_ahead<T>(sorted: &mut [T], offer: impl Fn(&T) -> &Offer, coming: impl Iterator<Item = Offer>) {
    let best = coming.filter(is_addendum).map(|it| it.rank()).min();
    let waits = |it: &Offer| is_addendum(it) || best.is_some_and(|best| best < it.rank());
    if let Some(first) = sorted.iter().position(|it| waits(offer(it))) {
        sorted[first..].sort_by_key(|it| !is_pressing(offer(it)));
    }
}
