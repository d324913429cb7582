//! The HTTPS port for paired browsers. It stays shut at a shelter that has paired none, and it serves only the pages.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::StatusCode;
use floodline_node::serve_connections;
use tokio::net::TcpListener;

use super::certificate::Certificate;
use crate::host::addresses_of;
use crate::problem::{Outcome, Problem};
use crate::state::Desk;

const USUAL_PORT: u16 = 7353;
/// A browser opens up to six.
const MAX_CONNECTIONS: usize = 512;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Marks a request that came to this port.
#[derive(Clone, Copy)]
pub struct OverTls;

pub struct Listener {
    pub address: SocketAddr,
    /// Its certificate's.
    pub fingerprint: String,
}

/// Opens the port, unless it is open.
pub async fn open(desk: &Arc<Desk>) -> Outcome<&Listener> {
    let start = async || {
        let wanted = desk.host.config.paired_browsers.unwrap_or((Ipv4Addr::UNSPECIFIED, USUAL_PORT).into());
        let unable = |why: std::io::Error| {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, say!("browsers.cannot_listen", address = wanted, why = why))
        };
        let socket = TcpListener::bind(wanted).await.map_err(unable)?;
        let address = socket.local_addr().map_err(unable)?;
        let known_as = addresses_of(address).unwrap_or_default().iter().map(SocketAddr::ip).collect();
        let certificate = Certificate::of(&desk.device, known_as).await?;
        let (fingerprint, acceptor) = (certificate.fingerprint(), certificate.acceptor());
        let pages = crate::guarded_pages(desk.clone()).layer(Extension(OverTls));
        desk.handle.spawn_vital(serve_connections(socket, pages, MAX_CONNECTIONS, move |tcp| acceptor.accept(tcp)));
        Ok(Listener { address, fingerprint })
    };
    desk.listener.get_or_try_init(start).await
}

/// After a start, opens the port for the browsers that were paired before. Its address may not be the laptop's yet.
pub async fn reopen(desk: Arc<Desk>) {
    let mut has_warned = false;
    while desk.device.is_shelter() {
        let outcome = match super::all(&desk.device).await {
            Ok(paired) if paired.is_empty() => return,
            Ok(_) => open(&desk).await.map(drop),
            Err(problem) => Err(problem),
        };
        let Err(problem) = outcome else { return };
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%problem, "any paired browsers cannot reach the desk yet");
        }
        tokio::time::sleep(TRY_AGAIN_AFTER).await;
    }
}
