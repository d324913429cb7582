//! Serving HTTP on a bounded number of connections, so that browsers cannot use up the sockets that links need.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::ConnectInfo;
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// The most connections from this computer.
const MAX_LOCAL: usize = 1024;
/// The most that a connection buffers, which is also the most that a request's headers may take.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Another computer must send each request's headers within this time. This also ends its idle connections.
const HEADERS_WITHIN: Duration = Duration::from_secs(60);
/// How long a client is given to finish sending a request that has already been answered.
const LINGER: Duration = Duration::from_secs(5);

struct Connection {
    peer: IpAddr,
    /// A request is being answered.
    is_busy: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

/// Marks a connection as busy until this is dropped. A response's body owns it, so a download is busy to its end.
struct Busy(Arc<AtomicBool>);

impl Busy {
    fn begin(is_busy: &Arc<AtomicBool>) -> Self {
        is_busy.store(true, Ordering::Relaxed);
        Self(is_busy.clone())
    }

    fn pass<T>(&self, value: T) -> T {
        value
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

/// Serves for ever, on up to `most_remote` connections from other computers. `open` is for a handshake of TLS.
pub async fn serve_connections<S, F>(
    listener: TcpListener,
    router: Router,
    most_remote: usize,
    open: impl Fn(TcpStream) -> F,
) where
    S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    F: Future<Output = std::io::Result<S>> + Send + 'static,
{
    let (mut local, mut remote) = (VecDeque::new(), VecDeque::new());
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(200)).await;
            continue;
        };
        let address = peer.ip().to_canonical();
        let _ = stream.set_nodelay(true);
        let opening = tokio::time::timeout(HEADERS_WITHIN, open(stream));
        let (open, most) = if address.is_loopback() { (&mut local, MAX_LOCAL) } else { (&mut remote, most_remote) };
        make_room(open, most).await;
        let is_busy = Arc::default();
        let (router, flag) = (router.clone(), Arc::clone(&is_busy));
        let task = tokio::spawn(async move {
            if let Ok(Ok(stream)) = opening.await {
                serve(stream, peer, router, flag).await;
            }
        });
        open.push_back(Connection { peer: address, is_busy, task });
    }
}

/// The address with the most connections gives up its oldest, and an idle one if it has any.
async fn make_room(open: &mut VecDeque<Connection>, most: usize) {
    if open.len() >= most {
        open.retain(|connection| !connection.task.is_finished());
    }
    if open.len() < most {
        return;
    }
    let mut counts = HashMap::<IpAddr, usize>::new();
    open.iter().for_each(|connection| *counts.entry(connection.peer).or_default() += 1);
    let rank = |at: &usize| (counts[&open[*at].peer], !open[*at].is_busy.load(Ordering::Relaxed));
    if let Some(Connection { task, .. }) = (0..open.len()).rev().max_by_key(rank).and_then(|at| open.remove(at)) {
        task.abort();
        let _ = task.await;
    }
}

async fn serve(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: SocketAddr,
    router: Router,
    is_busy: Arc<AtomicBool>,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(ConnectInfo(peer));
        let (busy, response) = (Busy::begin(&is_busy), router.call(request));
        async move { response.await.map(|response| response.map(|body| body.map_err(move |error| busy.pass(error)))) }
    });
    let mut http = http1::Builder::new();
    let deadline = (!peer.ip().to_canonical().is_loopback()).then_some(HEADERS_WITHIN);
    http.timer(TokioTimer::new()).header_read_timeout(deadline).max_buf_size(MAX_BUFFER_BYTES);
    // A request that has come whole is carried out and answered, though its client has stopped sending or has gone.
    http.half_close(true);
    let _ = http.serve_connection(TokioIo::new(&mut stream), service).await;
    // Closing a socket that has unread input resets it, which discards whatever is left of the last reply.
    let _ = stream.shutdown().await;
    let _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_closes_its_sending_side_gets_its_answer() {
        use tokio::io::AsyncReadExt;

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.write_all(b"POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n").await.unwrap();
        client.shutdown().await.unwrap();
        let (stream, peer) = listener.accept().await.unwrap();
        let slow = || async { tokio::time::sleep(Duration::from_millis(50)).await };
        tokio::spawn(serve(stream, peer, Router::new().fallback(slow), Arc::default()));
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer:?}");
    }

    #[tokio::test]
    async fn a_connection_is_busy_until_its_download_has_ended() {
        use tokio::io::AsyncReadExt;

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, peer) = listener.accept().await.unwrap();
        let endless =
            || async { axum::body::Body::from_stream(futures_util::stream::pending::<std::io::Result<Vec<u8>>>()) };
        let is_busy = Arc::default();
        tokio::spawn(serve(stream, peer, Router::new().fallback(endless), Arc::clone(&is_busy)));
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        client.read_u8().await.unwrap();
        assert!(is_busy.load(Ordering::Relaxed));
    }
}
