//! Looking for a headquarters at the addresses that the district map lists.
//!
//! It is asked for its beacon as a fixed peer is, but far less often, since every device of the fleet does so and the way
//! out may be paid for by the byte. Its silence is no failure: most devices cannot reach it most of the time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use floodline_fleet::Fleet;
use floodline_replica::{Address, Heard, HubTag};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::announcement::{Announcement, Pace, Query, Seal};
use super::announcer::{Announcer, look_up};
use super::reachability::FIXED_SILENCE;

/// While it does not answer. A way out that lasts this long is found.
const LOOK_EVERY: Duration = Duration::from_secs(4);
/// While it answers. Its beacon outlasts one lost answer with room to spare.
const ASK_EVERY: Duration = Duration::from_secs(FIXED_SILENCE.as_secs() / 3);
/// A name server's bytes are paid for too. A headquarters that has moved is found within this time.
const LOOK_UP_EVERY: Duration = Duration::from_secs(300);

/// The datagrams with which a device looks for a headquarters, for a host that has sockets of its own.
#[derive(Clone, Copy)]
pub struct Caller(Seal);

impl Caller {
    pub const LOOK_EVERY: Duration = LOOK_EVERY;
    pub const ASK_EVERY: Duration = ASK_EVERY;

    pub fn of(fleet: &Fleet) -> Self {
        Self(Seal::of(fleet))
    }

    pub fn question(self, sender: Address, beacon: Vec<u8>) -> Vec<u8> {
        self.0.close(&Announcement { sender, query: Query::FixedPeer, pace: Pace::Resting, beacon })
    }

    pub fn read_answer(self, datagram: &[u8]) -> Option<Heard> {
        let Announcement { sender, beacon, .. } = self.0.open(datagram).ok()?;
        (!beacon.is_empty()).then_some(Heard { address: sender, beacon, is_listed: true })
    }
}

/// Keeps one task for each address in `listed`.
pub async fn look_for(
    announcer: Announcer,
    mut listed: watch::Receiver<Vec<String>>,
    hub_tag: watch::Receiver<Option<HubTag>>,
) {
    let (mut tasks, mut asking) = (JoinSet::new(), BTreeMap::new());
    while listed.changed().await.is_ok() {
        let addresses = listed.borrow_and_update().clone();
        announcer.reachability.list_headquarters(&addresses);
        asking.retain(|address, task: &mut tokio::task::AbortHandle| {
            addresses.contains(address) || {
                task.abort();
                false
            }
        });
        while tasks.try_join_next().is_some() {}
        // One that `peers` lists too is being asked already.
        for address in addresses.into_iter().filter(|address| !announcer.config.peers.contains(address)) {
            let ask = |address: &String| tasks.spawn(ask(announcer.clone(), address.clone(), hub_tag.clone()));
            asking.entry(address).or_insert_with_key(ask);
        }
    }
    // The device is stopping.
    std::future::pending().await
}

async fn ask(announcer: Announcer, address: String, hub_tag: watch::Receiver<Option<HubTag>>) {
    let (mut found, mut stale_at, mut is_unanswered) = (Vec::<SocketAddr>::new(), Instant::now(), false);
    loop {
        if Instant::now() >= stale_at {
            // A name server that has gone does not take the headquarters with it.
            found = look_up(address.clone()).await.unwrap_or(found);
            announcer.reachability.note_addresses(&address, &found);
            stale_at = Instant::now() + if found.is_empty() { LOOK_EVERY } else { LOOK_UP_EVERY };
        }
        let asked = Instant::now();
        for &to in &found {
            // Having no route is the usual state of a camp.
            let _ = announcer.ask_once(to, *hub_tag.borrow(), is_unanswered);
        }
        sleep(LOOK_EVERY).await;
        is_unanswered = !announcer.reachability.has_answered_since(&address, asked);
        if !is_unanswered {
            sleep(ASK_EVERY - LOOK_EVERY).await;
        }
    }
}
