//! Third copies that fall to small devices, in a fleet with too few shelters and trucks to make them.

use crate::Replica;
use crate::custody::{COPIES, Holders};
use crate::holdings::{Holdings, Lane, Lot};
use crate::room::Room;
use crate::vector::Span;

impl Replica {
    /// The first place of each run that has too few holders, if this keeper or vehicle has room to be one more.
    pub(crate) fn gaps(&self) -> impl Iterator<Item = Span> + '_ {
        let holds = self.keeper || self.me.role.is_vehicle();
        let is_able = holds && self.room == Room::Ample && self.roll.has_few_shelters();
        let pledges = self.board.holdings().values().filter(move |_| is_able);
        let lots = pledges.flat_map(Holdings::lots).filter(|lot| lot.lane != Lane::Remains);
        let starts = lots.flat_map(move |lot| {
            let at = move |n| Lot { span: Span { first: n, last: n, ..lot.span }, ..lot };
            std::iter::successors(Some(at(lot.span.first)), move |&place| {
                let all = self.board.holdings().values().chain([self.hold.held()]);
                all.map(|holdings| holdings.alike_until(place)).min().filter(|&n| n < lot.span.last).map(|n| at(n + 1))
            })
        });
        starts
            .filter(|&it| {
                !self.hold.held().covers(it) && Holders::new(&self.roll, self.board.holders(it)).count() < COPIES
            })
            .map(|it| it.span)
    }

    /// Then it deals with vehicles itself, since its hub may have no room.
    pub(crate) fn could_stop_a_gap(&self) -> bool {
        self.gaps().next().is_some()
    }
}
