//! Keeping a shelter's pages and searches from crowding out its writes.
//!
//! Only a few are worked on at once, so a write never finds many ahead of it. The others wait here in order, where they
//! cost nothing, and a crowd that has waited for a second is refused. See journal/overload.md.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const MAX_WAIT: Duration = Duration::from_secs(1);
/// A camp's own few browsers are better served late than refused.
const SMALLEST_CROWD: usize = 32;
/// Work that takes longer may only be waiting, as for a list that is still being built, so it gives up its place.
const MAX_STAY: Duration = Duration::from_millis(500);
/// Only so many do at once. Otherwise a processor that made every page slow would be given more and more of them.
const MAX_LINGERING: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the device has more searches and pages to answer than it can: try again in a moment")]
pub struct Overloaded;

pub(crate) struct Admission {
    places: Semaphore,
    lingering: Semaphore,
    waiting: AtomicUsize,
}

/// Counts a request as waiting until it is dropped.
struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Admission {
    /// Each core has one request to work on while another is with the replica.
    pub fn for_cores(cores: usize) -> Self {
        Self {
            places: Semaphore::new(2 * cores),
            lingering: Semaphore::new(MAX_LINGERING),
            waiting: AtomicUsize::new(0),
        }
    }

    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Result<T, Overloaded> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        let (waiting, mut asking) = (Waiting(&self.waiting), pin!(self.places.acquire()));
        let place = loop {
            match timeout(MAX_WAIT, &mut asking).await {
                Ok(place) => break place,
                Err(_) if self.waiting.load(Ordering::Relaxed) > SMALLEST_CROWD => return Err(Overloaded),
                Err(_) => {}
            }
        };
        drop(waiting);
        let mut work = pin!(work);
        let step_aside = async {
            sleep(MAX_STAY).await;
            self.lingering.acquire().await
        };
        let _lingering = tokio::select! {
            biased;
            outcome = &mut work => return Ok(outcome),
            lingering = step_aside => lingering,
        };
        drop(place);
        Ok(work.await)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;

    /// When each of so many requests that come together is answered, and whether it was served.
    async fn answers(requests: usize, each_takes: Duration) -> Vec<(Duration, bool)> {
        let (admission, began) = (&Admission::for_cores(2), Instant::now());
        let ask = |_| async move {
            let is_served = admission.run(async { sleep(each_takes).await }).await.is_ok();
            (began.elapsed(), is_served)
        };
        join_all((0..requests).map(ask)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_refused_after_a_second_and_a_few_only_wait() {
        let crowd = answers(800, Duration::from_millis(30)).await;
        let refused = Vec::from_iter(crowd.iter().filter(|it| !it.1));
        assert!(refused.len() > 600 && refused.iter().all(|it| it.0 == MAX_WAIT), "{} refused", refused.len());
        assert!(crowd[..130].iter().all(|it| it.1), "those who came first are served");
        assert!(answers(SMALLEST_CROWD, Duration::from_millis(400)).await.iter().all(|it| it.1));
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_wait_for_a_minute_do_not_hold_up_the_next() {
        let minute = Duration::from_secs(60);
        assert_eq!(answers(5, minute).await[4], (MAX_STAY + minute, true));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_requests_do_not_pile_up() {
        let minute = Duration::from_secs(60);
        let first_minute = answers(SMALLEST_CROWD, minute).await.into_iter().filter(|it| it.0 < 2 * minute);
        assert_eq!(first_minute.count(), 4 + MAX_LINGERING);
    }
}
