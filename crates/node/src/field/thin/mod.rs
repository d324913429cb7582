//! Connecting thin links, over TCP or a serial device. Discovery plays no part in them: it would fill the link.

mod arq;
mod networks;
mod serial;
pub(super) mod tcp;

use std::io;
use std::time::Duration;

use floodline_replica::LinkClass;
use tokio::io::DuplexStream;
use tokio::time::{Instant, sleep};

pub use self::networks::ThinNetworks;
use super::{Report, Reporter};
use crate::config::ThinLink;

/// Bytes that the replica has handed over cannot be overtaken by newer summaries, so few are queued.
const QUEUE_BYTES: usize = 512;
/// The wait before connecting again doubles from the first to the second, since every attempt costs air time.
const RECONNECT_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(300));

/// A thin link that is ready for the replica.
pub(super) struct Connected {
    pub class: LinkClass,
    pub is_dialler: bool,
    pub stream: DuplexStream,
}

/// Gives the replica a new link, and returns the other end of its stream. Dropping either end closes the link.
async fn hand_over(reporter: &Reporter, class: LinkClass, is_dialler: bool) -> DuplexStream {
    let (stream, other_end) = tokio::io::duplex(QUEUE_BYTES);
    reporter.report(Report::Thin(Connected { class, is_dialler, stream })).await;
    other_end
}

/// Keeps one of the settings' thin links connected, for as long as the device runs.
pub(super) async fn maintain(link: ThinLink, reporter: Reporter, networks: ThinNetworks) {
    let mut wait = RECONNECT_AFTER.0;
    loop {
        let began = Instant::now();
        let outcome = match (&link.peer, &link.serial) {
            (Some(peer), _) => tcp::dial(peer, link.class(), &reporter, &networks).await,
            (None, Some(path)) => serial::run(path, link.baud, link.class(), &reporter).await,
            (None, None) => Err(io::Error::other("it has neither `peer` nor `serial`")),
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "the thin link {} is down, and will be tried again", link.name());
        }
        if began.elapsed() >= RECONNECT_AFTER.1 {
            wait = RECONNECT_AFTER.0;
        }
        sleep(wait).await;
        wait = RECONNECT_AFTER.1.min(2 * wait);
    }
}
