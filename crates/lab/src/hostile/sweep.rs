//! Plays a range of seeds on the thread pool, and gives up on any that takes too long.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// Calls `each` in the order of the seeds, with `None` for one that has not ended within `limit`.
///
/// A thread cannot be stopped, so an overdue seed keeps its thread until the process ends. If overdue seeds have every
/// thread of the pool, the sweep ends early.
pub(super) fn sweep<T: Send + 'static, E>(
    mut seeds: Range<u64>,
    limit: Duration,
    play: impl Fn(u64) -> T + Send + Sync + 'static,
    mut each: impl FnMut(u64, Option<T>) -> Result<(), E>,
) -> Result<(), E> {
    let (play, (sender, events)) = (Arc::new(play), mpsc::channel());
    let (mut threads, mut next) = (rayon::current_num_threads(), seeds.start);
    // A seed has no deadline while it waits for a thread, since other sweeps may share the pool.
    let (mut deadlines, mut ended) = (BTreeMap::<u64, Option<Instant>>::new(), BTreeMap::new());
    loop {
        for seed in seeds.by_ref().take(threads - deadlines.len()) {
            deadlines.insert(seed, None);
            let (play, sender) = (play.clone(), sender.clone());
            rayon::spawn(move || {
                let _ = sender.send((seed, None));
                let _ = sender.send((seed, Some(catch_unwind(AssertUnwindSafe(|| play(seed))))));
            });
        }
        if deadlines.is_empty() {
            return Ok(());
        }
        let first = deadlines.iter().filter_map(|(&seed, &deadline)| Some((deadline?, seed))).min();
        let wait = first.map_or(limit, |(deadline, _)| deadline.saturating_duration_since(Instant::now()));
        match (events.recv_timeout(wait), first) {
            (Ok((seed, None)), _) => {
                deadlines.insert(seed, Instant::now().checked_add(limit));
            }
            (Ok((seed, Some(result))), _) if deadlines.remove(&seed).is_some() => {
                ended.insert(seed, Some(result.unwrap_or_else(|panic| resume_unwind(panic))));
            }
            // An overdue seed has ended after all.
            (Ok(_), _) => threads += 1,
            (Err(_), Some((_, seed))) => {
                deadlines.remove(&seed);
                ended.insert(seed, None);
                threads -= 1;
            }
            (Err(_), None) => {}
        }
        while let Some(result) = ended.remove(&next) {
            each(next, result)?;
            next += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_never_ends_is_named_after_those_before_it() {
        let (release, released) = mpsc::channel::<()>();
        let released = parking_lot::Mutex::new(released);
        let play = move |seed| seed < 9 || released.lock().recv().is_ok();
        let mut results = Vec::new();
        let swept = sweep(7..10, Duration::from_secs(3), play, |seed, result| {
            results.push((seed, result));
            Ok::<_, ()>(())
        });
        drop(release);
        assert_eq!((swept, results), (Ok(()), vec![(7, Some(true)), (8, Some(true)), (9, None)]));
    }
}
