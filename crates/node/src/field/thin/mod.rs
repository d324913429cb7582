//! Connecting thin links, over TCP or a serial device. Discovery plays no part in them: it would fill the link.

mod arq;
mod meter;
mod networks;
mod serial;
pub(super) mod tcp;

use std::io;
use std::time::Duration;

use floodline_replica::LinkClass;
use tokio::io::DuplexStream;
use tokio::time::{Instant, sleep};

use self::meter::Meter;
pub use self::networks::{ThinNetworks, source_for};
use super::{Reachability, Report, Reporter};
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
pub(super) async fn maintain(link: ThinLink, reporter: Reporter, networks: ThinNetworks, reachability: Reachability) {
    let note_up = || reachability.note_thin_link_up(&link.name());
    let meter = Meter::new(link.class());
    let mut wait = RECONNECT_AFTER.0;
    loop {
        let began = Instant::now();
        let outcome = match (&link.peer, &link.serial) {
            (Some(peer), _) => tcp::dial(peer, &meter, &reporter, &networks, note_up).await,
            (None, Some(path)) => serial::run(path, link.baud, &meter, &reporter, note_up).await,
            (None, None) => Err(io::Error::other("it has neither `peer` nor `serial`")),
        };
        if let Err(error) = &outcome {
            tracing::warn!(%error, "the thin link {} is down, and will be tried again", link.name());
        }
        let why = outcome.map_or_else(|error| error.to_string(), |()| "one end hung up, and its log says why".into());
        reachability.note_thin_link_down(&link.name(), why);
        if began.elapsed() >= RECONNECT_AFTER.1 {
            wait = RECONNECT_AFTER.0;
        }
        meter.end_turn();
        sleep(wait).await;
        meter.next_turn().await;
        wait = RECONNECT_AFTER.1.min(2 * wait);
    }
}
