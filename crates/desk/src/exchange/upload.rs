//! Limits on an upload. Only one import runs at a time, so a sender that has gone away must not hold it up.

use std::io;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use futures_util::{Stream, StreamExt};

#[derive(Clone, Copy)]
pub struct Limits {
    bytes: u64,
    /// The longest wait for more of the file. Waiting uses it up, and each byte that arrives gives some back.
    patience: Duration,
    per_byte: Duration,
}

pub const LIMITS: Limits =
    Limits { bytes: 4 << 30, patience: Duration::from_secs(60), per_byte: Duration::from_millis(1) };

/// The same chunks, until they are too many or too slow. Then one error, and the end.
pub fn bounded(
    chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    limits: Limits,
) -> impl Stream<Item = io::Result<Bytes>> {
    let chunks = futures_util::stream::unfold(Some((chunks, 0, limits.patience)), move |state| async move {
        let (mut chunks, bytes, patience) = state?;
        let began = Instant::now();
        let error = match tokio::time::timeout(patience, chunks.next()).await {
            Ok(None) => return None,
            Ok(Some(Ok(chunk))) if bytes + chunk.len() as u64 <= limits.bytes => {
                let earned = limits.per_byte.saturating_mul(chunk.len().try_into().unwrap_or(u32::MAX));
                let patience = (patience.saturating_sub(began.elapsed()) + earned).min(limits.patience);
                let bytes = bytes + chunk.len() as u64;
                return Some((Ok(chunk), Some((chunks, bytes, patience))));
            }
            Ok(Some(Ok(_))) => io::Error::other(say!("exchange.file_too_large")),
            Ok(Some(Err(error))) => io::Error::other(error),
            Err(_) => io::Error::other(say!("exchange.stalled")),
        };
        Some((Err(error), None))
    });
    chunks.fuse()
}

#[cfg(test)]
mod tests {
    use futures_util::stream;

    use super::*;

    #[tokio::test]
    async fn an_upload_that_stalls_or_never_ends_is_broken_off() {
        let chunk = || Ok(Bytes::from_static(b"place,name\n"));
        let limits = Limits { bytes: 30, patience: Duration::from_millis(20), ..LIMITS };
        let stalled: Vec<_> = bounded(stream::iter([chunk()]).chain(stream::pending()), limits).collect().await;
        assert!(matches!(&stalled[..], [Ok(_), Err(error)] if error.to_string() == say!("exchange.stalled")));
        let endless: Vec<_> = bounded(stream::repeat_with(chunk), limits).collect().await;
        assert!(matches!(&endless[..], [Ok(_), Ok(_), Err(_)]));
    }
}
