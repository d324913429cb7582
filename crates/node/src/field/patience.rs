//! Noticing that a link has died in silence, without spending the radio on links that are only idle.
//!
//! Probing a camp's 200 links every few seconds would take several percent of it. So a link is watched closely only
//! while there is reason to: it has just been written to, or the beacon at its far end has stopped.
//!
//! No link is given up while new bytes are arriving on it. On a slow uplink, the far end's acknowledgements can wait
//! for half a minute behind its own upload.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::sync::{Notify, broadcast};
use tokio::time::{Instant, sleep_until};

/// In seconds: when to probe an idle link, and when to give up on one that acknowledges nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Patience {
    probe_after: u32,
    give_up_after: u32,
}

/// Both ends probe. A beacon does not show that a link is alive: the other end may have given it up during a fade, or
/// this end's address may have changed. A member must notice that in time to be a write's third disk within 2 minutes.
const IDLE: Patience = Patience { probe_after: 45, give_up_after: 51 };
/// It lapses before its probe is due, so only unacknowledged bytes can end the link.
const SENDING: Patience = Patience { probe_after: 45, give_up_after: 10 };
const DOUBTFUL: Patience = Patience { probe_after: 1, give_up_after: 3 };

impl Patience {
    fn apply(self, stream: &TcpStream) -> io::Result<()> {
        let second = Duration::from_secs(1);
        let keepalive = TcpKeepalive::new().with_time(second * self.probe_after).with_interval(second);
        let retries = self.give_up_after.saturating_sub(self.probe_after).max(1);
        SockRef::from(stream).set_tcp_keepalive(&keepalive.with_retries(retries))
    }

    fn limit(self) -> Duration {
        Duration::from_secs(self.give_up_after.into())
    }
}

/// Limits how long sent bytes may stay unacknowledged. `None` leaves that to the system, which waits many minutes.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub(super) fn set_limit(stream: &TcpStream, limit: Option<Duration>) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(limit)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub(super) fn set_limit(_: &TcpStream, _: Option<Duration>) -> io::Result<()> {
    Ok(())
}

/// Keeps the kernel's timeouts suited to the link. When they run out, reading from it fails.
pub async fn watch(
    stream: &TcpStream,
    written: &Notify,
    arrived: &Notify,
    mut silenced: broadcast::Receiver<IpAddr>,
) -> io::Result<Infallible> {
    let host = stream.peer_addr()?.ip().to_canonical();
    let (mut patience, mut since) = (IDLE, Instant::now());
    let (mut limit, mut last_arrival) = (None, None::<Instant>);
    patience.apply(stream)?;
    loop {
        // The kernel consults the limit only when it retransmits, at doubling intervals. So the limit must be back
        // halfway through a silence, if a dead link is to end on time.
        let quiet_from = last_arrival.map(|at| at + patience.limit() / 2).filter(|&from| Instant::now() < from);
        let due = quiet_from.is_none().then(|| patience.limit());
        if std::mem::replace(&mut limit, due) != due {
            set_limit(stream, due)?;
        }
        let next = tokio::select! {
            () = async { while silenced.recv().await.is_ok_and(|silent| silent != host) {} } => DOUBTFUL,
            () = written.notified(), if patience != DOUBTFUL => SENDING,
            // By then the kernel has given up, if it is going to.
            () = sleep_until(since + 2 * patience.limit()), if patience != IDLE => IDLE,
            () = arrived.notified() => {
                last_arrival = Some(Instant::now());
                continue;
            }
            () = sleep_until(quiet_from.unwrap_or(since)), if quiet_from.is_some() => continue,
        };
        since = Instant::now();
        if std::mem::replace(&mut patience, next) != next {
            patience.apply(stream)?;
        }
    }
}
