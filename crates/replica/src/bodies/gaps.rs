//! Third copies that fall to small devices, in a fleet with too few shelters and trucks to make them.

use floodline_fleet::Role;

use super::{Hold, Parcel, Provenance};
use crate::Replica;
use crate::custody::COPIES;
use crate::custody::holdings::{Holdings, Lane, Lot};
use crate::link::fault::Fault;
use crate::link::message::Load;
use crate::storage::eviction::{Room, Use};
use crate::storage::rows::encode;
use crate::timers::Timer;
use crate::version::Span;

impl Replica {
    /// The runs of places that have too few holders, if this keeper or vehicle has room to be one more.
    pub(crate) fn gaps(&self) -> impl Iterator<Item = Span> + '_ {
        let holds = self.keeper || self.me.role.is_vehicle();
        let is_able = holds && self.room == Room::Ample && self.roll.has_few_shelters();
        let pledges = self.board.holdings().values().filter(move |_| is_able);
        let lots = pledges.flat_map(Holdings::lots).filter(|lot| lot.lane != Lane::Remains);
        let runs = lots.flat_map(move |lot| {
            let from = move |first| {
                let rest = Lot { span: Span { first, ..lot.span }, ..lot };
                let all = self.board.holdings().values().chain([self.hold.held()]);
                let last = all.map(|holdings| holdings.alike_until(rest)).fold(lot.span.last, u32::min);
                Lot { span: Span { last, ..rest.span }, ..lot }
            };
            let next = move |run: &Lot| (run.span.last < lot.span.last).then(|| from(run.span.last + 1));
            std::iter::successors(Some(from(lot.span.first)), next)
        });
        runs.filter(|&it| !self.hold.held().covers(it) && self.board.holders_of(&self.roll, it).count() < COPIES)
            .map(|it| it.span)
    }

    /// On a very small disk, one parcel can be too large for a device that is half empty.
    pub(crate) fn would_keep_part(&self, load: Load) -> bool {
        let is_short = |lot: Lot| self.board.holders_of(&self.roll, lot).count() < COPIES;
        self.fits(Use::Spare, 0)
            && self.roll.has_few_shelters()
            && matches!(load, Load::Parcel(lot) if lot.lane != Lane::Remains && is_short(lot))
    }

    /// Keeps the rest of such a parcel after what is held already, or the first half of that, and so on.
    pub(crate) fn keep_part(&mut self, load: Load, bytes: &[u8]) -> Result<(), Fault> {
        let Load::Parcel(lot) = load else { return Ok(()) };
        if !self.would_keep_part(load) || !self.log.retains(lot.span) {
            return Ok(());
        }
        self.log.read_rows(&*self.cx.disk, lot.span);
        let unpacked = Hold::unpack(&*self.cx.disk, &self.log, &self.roll, lot, bytes)?;
        let (places, bodies): (Vec<_>, Vec<_>) = unpacked.iter().map(|(n, id, body)| ((*n, *id), (*id, body))).unzip();
        let up_to = |next: Option<&(u32, _)>, first| Lot {
            span: Span { first, last: next.map_or(lot.span.last, |(n, _)| n - 1), ..lot.span },
            ..lot
        };
        let is_held = |&count: &usize| self.hold.held().covers(up_to(places.get(count), lot.span.first));
        let held = (1..places.len()).take_while(is_held).count();
        let first = if held == 0 { lot.span.first } else { places[held].0 };
        let (places, bodies) = (&places[held..], &bodies[held..]);
        let counts = std::iter::successors(Some(bodies.len()), |count| Some(count / 2)).take_while(|&count| count > 0);
        let mut parts = counts.map(|count| {
            let part = up_to(places.get(count), first);
            (part, count, encode(&Parcel::new(part, &bodies[..count])))
        });
        if let Some((part, count, bytes)) = parts.find(|(.., bytes)| self.fits(Use::Carry, bytes.len() as u64)) {
            self.hold.stow(&mut *self.cx.disk, part, &bytes, &places[..count], Provenance::Spare, self.cx.now);
            self.cx.timers.set(Timer::PublishHoldings, self.cx.now);
        }
        Ok(())
    }

    /// Pledges the updates that have no body, and so are whole in the log, wherever they are short of holders. Their
    /// parcels may never be offered here, since other updates' bodies make those too large for a full carrier.
    pub(crate) fn pledge_summaries(&mut self) {
        if self.me.role == Role::Shelter || !self.roll.has_few_shelters() || self.room == Room::Ample {
            return;
        }
        let is_short = |&lot: &Lot| {
            let holders = self.board.holders_of(&self.roll, lot);
            !self.hold.held().covers(lot) && !holders.sites().is_empty() && !holders.is_custodied()
        };
        let lots = self.log.items_from(0).filter(|(_, item)| item.sealed).flat_map(|(_, item)| Lot::both(item.span));
        for lot in lots.filter(is_short).collect::<Vec<_>>() {
            if self.fits(Use::Notice, 0) {
                self.hold.stow_bodiless(&mut *self.cx.disk, &self.log, lot, self.cx.now);
            }
        }
    }

    /// Then it deals with vehicles itself, since its hub may have no room.
    pub(crate) fn could_stop_a_gap(&self) -> bool {
        self.gaps().next().is_some()
    }
}
