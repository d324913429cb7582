//! Getting the most out of TCP on a slow radio that both directions share.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// BBR all but stops for a moment every 10 seconds to measure the round trip again, unless it is started afresh.
const BBR_AFRESH_EVERY: Duration = Duration::from_secs(8);
/// That measuring keeps a long-lived link fair to others, so it is put off only for about as long as a pass lasts.
const PASS: Duration = Duration::from_secs(60);
/// A link that brings this much without a lull is carrying a backlog, and nobody is waiting on its next bytes.
const STREAM_BYTES: usize = 64 << 10;
const LULL: Duration = Duration::from_millis(500);
/// A faster link would fill its window during a pause, and has little to gain from one.
const SLOW_BYTES_PER_S: f64 = 1e6;
/// Less than the 40 ms for which TCP will hold an acknowledgement back.
const READ_EVERY: Duration = Duration::from_millis(30);

/// The usual congestion control takes each packet that a radio loses as a sign to slow down, and so wastes a third of
/// a pass that loses one in a hundred. BBR does not. Where the system does not offer it, this does nothing.
pub async fn keep_sending(stream: &TcpStream) -> Infallible {
    let began = Instant::now();
    while choose(stream, b"bbr") && began.elapsed() < PASS {
        sleep(BBR_AFRESH_EVERY).await;
        choose(stream, b"reno");
    }
    pending().await
}

#[cfg(target_os = "linux")]
fn choose(stream: &TcpStream, congestion_control: &[u8]) -> bool {
    socket2::SockRef::from(stream).set_tcp_congestion(congestion_control).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn choose(_: &TcpStream, _: &[u8]) -> bool {
    false
}

/// TCP acknowledges every other packet while its reader keeps up, and otherwise when the reader comes. So a slow
/// stream is read a few packets at a time.
pub struct Reading {
    /// When the socket was last emptied, and what has been read since.
    emptied: Instant,
    since_emptied: usize,
    since_lull: usize,
}

impl Reading {
    pub fn begin() -> Self {
        Self { emptied: Instant::now(), since_emptied: 0, since_lull: 0 }
    }

    pub fn count(&mut self, bytes: usize) {
        self.since_emptied += bytes;
    }

    /// The socket is empty. Once this side has `spoken`, somebody may be waiting for the answer.
    pub async fn pause(&mut self, spoken: &Notify) {
        let (took, bytes) = (self.emptied.elapsed(), std::mem::take(&mut self.since_emptied));
        self.emptied += took;
        self.since_lull = if took >= LULL { 0 } else { self.since_lull.saturating_add(bytes) };
        let is_slow = (bytes as f64) < SLOW_BYTES_PER_S * took.as_secs_f64();
        if is_slow && self.since_lull >= STREAM_BYTES {
            let _ = timeout(READ_EVERY, spoken.notified()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a link is left unread after the last of many small arrivals.
    async fn last_pause(each_was_asked_for: bool) -> Duration {
        let (mut reading, spoken, mut last) = (Reading::begin(), Notify::new(), Duration::ZERO);
        for _ in 0..1000 {
            sleep(Duration::from_millis(2)).await;
            reading.count(200);
            if each_was_asked_for {
                spoken.notify_one();
            }
            let began = Instant::now();
            reading.pause(&spoken).await;
            last = began.elapsed();
        }
        last
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_is_paced_but_a_run_of_answers_is_not() {
        assert_eq!(last_pause(false).await, READ_EVERY);
        assert_eq!(last_pause(true).await, Duration::ZERO);
    }
}
