//! What a device needs in order to use a headquarters: where to look for one, and how much it may spend on the way there.
//!
//! A headquarters is a shelter that the district map lists with its addresses. A link to it is an ordinary contact between
//! two hubs. `districts` makes it a member of each peer's district, and `Membership::lasting_site` keeps *lasting*
//! independent of it. See docs/headquarters.md.

mod hints;
mod meter;
mod rounds;
#[cfg(test)]
mod tests;

use floodline_disk::Disk;
use floodline_record::DeviceId;

pub(crate) use self::hints::{Hint, Hints, HintsSent};
use self::meter::Meter;
pub(crate) use self::rounds::Rounds;
use crate::camp::discovery::Hearing;
use crate::camp::election;
use crate::context::Context;
use crate::link::{Link, Links, Tunnels};
use crate::membership::Membership;
use crate::sync::Exchanges;
use crate::thin::SealPace;
use crate::{Action, LinkId, Millis};

/// Each seal adds a segment that vehicles then carry to every shelter. So the pause between seals is this much for each
/// shelter that could seal, times each that the segment must reach.
const SEAL_PAUSE_PER_PAIR: Millis = Millis::seconds(2);
const LONGEST_SEAL_PAUSE: Millis = Millis::minutes(30);
/// It gives a small fleet a few seals in a row. A large one needs none, since a search hurries the news that it matches.
const SEAL_CREDIT: Millis = Millis::seconds(54);
/// A hub sends no hints if it is going to seal within this time.
pub(crate) const HINT_UNLESS_SEALED_WITHIN: Millis = Millis::seconds(20);

/// How often a hub that is linked to a headquarters seals, if no search hurries it.
pub(crate) fn seal_pace(membership: &Membership) -> SealPace {
    let pairs = (membership.shelter_sites().len().max(3) as u64).pow(2);
    SealPace { interval: Millis(SEAL_PAUSE_PER_PAIR.0 * pairs).min(LONGEST_SEAL_PAUSE), credit: SEAL_CREDIT }
}

pub(crate) struct Dialling {
    /// The addresses that the host was last given.
    addresses: Vec<String>,
    meter: Option<Meter>,
}

impl Dialling {
    pub fn open(disk: &dyn Disk, daily_budget: Option<u64>) -> Self {
        Self { addresses: Vec::new(), meter: daily_budget.map(|budget| Meter::open(disk, budget)) }
    }

    /// Charges what crosses between this device and any headquarters, on its own links and on those that it puts through for
    /// its hub, and tells the host where to look. Returns the links that must be closed, because the budget is spent. It is
    /// called in every poll.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (me, membership): (DeviceId, &Membership),
        hearing: &mut Hearing,
        (links, tunnels): (&mut Links, &mut Tunnels),
        exchanges: &mut Exchanges,
    ) -> Vec<LinkId> {
        // A link's limit is the count of its bytes beyond which only news may cross.
        let (mut metered, mut limits) = (Vec::new(), tunnels.limits());
        if let Some(meter) = self.meter.as_mut().filter(|_| !membership.headquarters().is_empty()) {
            let is_metered = |link: &Link| link.certified.is_some_and(|(device, _)| membership.is_headquarters(device));
            metered.extend(links.iter().filter(|(_, it)| is_metered(it)).map(|(&id, it)| (id, it.sent + it.received)));
            let calls = tunnels.calls().filter(|&(_, callee, _)| membership.is_headquarters(callee));
            metered.extend(calls.map(|(id, _, bytes)| (id, bytes)));
            meter.charge(cx, &metered);
            for &(id, bytes) in &metered {
                let limit = bytes + meter.routine_bytes_left() / metered.len() as u64;
                if meter.is_spent() {
                    tunnels.close_pipe(cx, links, id);
                } else if !tunnels.limit_pipe(cx, links, id, limit, meter.precision()) {
                    limits.entry(id).and_modify(|it| *it = limit.min(*it)).or_insert(limit);
                }
            }
        }
        for (id, limit) in limits {
            if let Some((link, exchange)) = links.get(&id).zip(exchanges.get_mut(&id)) {
                exchange.set_allowance(limit.saturating_sub(link.sent + link.received));
            }
        }
        let is_spent = self.meter.as_ref().is_some_and(Meter::is_spent);
        if std::mem::replace(&mut hearing.ignores_headquarters, is_spent) != is_spent {
            election::reconsider(cx);
        }
        let addresses = || {
            let others = membership.headquarters().iter().filter(|&(it, _)| it != me && !membership.is_revoked(it));
            others.filter(|_| !is_spent).flat_map(|(_, addresses)| addresses)
        };
        if !addresses().eq(&self.addresses) {
            self.addresses = addresses().cloned().collect();
            cx.actions.push(Action::Headquarters(self.addresses.clone()));
        }
        metered.into_iter().filter(|_| is_spent).map(|(id, _)| id).collect()
    }
}
