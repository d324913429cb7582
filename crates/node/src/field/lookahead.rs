//! How many bytes a link asks the replica for at a time.
//!
//! Whatever is queued delays more urgent bytes, but the radio idles if the queue runs dry while the replica syncs its
//! disk. Both costs are times, so the queue is sized by the link's recent rate.

use std::time::Duration;

use tokio::time::Instant;

/// The least: 65 ms of a 2 Mbps link.
pub const CHUNK: usize = 16 * 1024;
/// The most, which bounds a link's memory: 65 ms of 130 Mbps.
const MAX_CHUNK: usize = 1 << 20;
const AHEAD: Duration = Duration::from_millis(60);
/// The time constant of the rate's moving average. A growing queue counts as bytes sent, so this must be several times
/// `AHEAD`, or the queue would feed its own growth.
const AVERAGED_OVER: Duration = Duration::from_millis(300);

pub struct Lookahead {
    bytes_per_s: f64,
    updated: Instant,
}

impl Lookahead {
    pub fn begin() -> Self {
        Self { bytes_per_s: 0.0, updated: Instant::now() }
    }

    /// The socket has taken `bytes` more. Returns the length of the next chunk.
    pub fn next_chunk(&mut self, bytes: usize) -> usize {
        let took = self.updated.elapsed();
        self.updated += took;
        self.bytes_per_s *= (-took.div_duration_f64(AVERAGED_OVER)).exp();
        self.bytes_per_s += bytes as f64 / AVERAGED_OVER.as_secs_f64();
        ((self.bytes_per_s * AHEAD.as_secs_f64()) as usize / CHUNK * CHUNK).clamp(CHUNK, MAX_CHUNK)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    async fn chunk_after_sending(lookahead: &mut Lookahead, bits_per_s: f64) -> usize {
        let (began, mut chunk) = (Instant::now(), lookahead.next_chunk(0));
        while began.elapsed() < Duration::from_secs(5) {
            advance(Duration::from_secs_f64(8.0 * chunk as f64 / bits_per_s)).await;
            chunk = lookahead.next_chunk(chunk);
        }
        chunk
    }

    #[tokio::test(start_paused = true)]
    async fn the_queue_takes_about_the_same_time_to_cross_at_any_rate() {
        let mut lookahead = Lookahead::begin();
        for bits_per_s in [2e6, 100e6, 20e6, 2e6] {
            let seconds = 8.0 * chunk_after_sending(&mut lookahead, bits_per_s).await as f64 / bits_per_s;
            assert!((0.05..0.075).contains(&seconds), "{seconds} s at {bits_per_s} bit/s");
        }
        assert_eq!(chunk_after_sending(&mut lookahead, 1e10).await, MAX_CHUNK);
    }
}
