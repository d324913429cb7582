//! The order in which a drive's boxes are taken in. `floodline drive take` and the simulator both use it.

use std::collections::BTreeMap;

use super::drives::Unloaded;

/// Goes round the boxes that have early pieces, until a round gains nothing: first for segments, and then for all.
/// `unload` takes a box's number and [`Consignment::after_segments`](super::drives::Consignment::after_segments), and
/// returns `None` if the box cannot be read. The result counts the new pieces of every round, and those left in the end.
///
/// A full device evicts one piece for another, and takes both as new in every round. So a round is a gain only if it leaves
/// out fewer pieces of some box than any round before, which bounds the number of rounds.
pub fn unload_in_rounds<E>(
    mut due: Vec<u32>,
    mut unload: impl FnMut(u32, bool) -> Result<Option<Unloaded>, E>,
) -> Result<Unloaded, E> {
    let (mut total, mut after_segments) = (Unloaded::default(), false);
    let (mut latest, mut fewest_left) = (BTreeMap::new(), BTreeMap::new());
    while !due.is_empty() {
        let mut has_gained = false;
        for number in std::mem::take(&mut due) {
            let Some(unloaded) = unload(number, after_segments)? else { continue };
            total.new += unloaded.new;
            // A later box may vouch for what a revoked device signed, and may be all that an early piece needs.
            if unloaded.early + unloaded.revoked > 0 {
                due.push(number);
            }
            let left = unloaded.early + unloaded.revoked + unloaded.no_room;
            let fewest = fewest_left.entry(number).or_insert(u64::MAX);
            has_gained |= left < *fewest && unloaded.new > 0;
            *fewest = left.min(*fewest);
            latest.insert(number, Unloaded { new: 0, ..unloaded });
        }
        if !has_gained && std::mem::replace(&mut after_segments, true) {
            break;
        }
    }
    latest.into_values().for_each(|unloaded| total += unloaded);
    Ok(total)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_only_swaps_pieces_gains_nothing() {
        let (mut early, mut rounds) = ([9, 4, 6, 4].into_iter(), Vec::new());
        let total = unload_in_rounds(vec![1], |_, after_segments| {
            rounds.push(after_segments);
            early.next().map(|early| Some(Unloaded { new: 2, early, ..Unloaded::default() })).ok_or("too many rounds")
        });
        assert_eq!(total, Ok(Unloaded { new: 8, early: 4, ..Unloaded::default() }));
        assert_eq!(rounds, [false, false, false, true]);
    }
}
