//! Using other threads where the system allows. It refuses one when its user has too many, or memory is short, and
//! the work is then done on the caller's.

use std::panic::resume_unwind;
use std::sync::mpsc::sync_channel;
use std::thread::{self, Builder};

/// Runs `work` on a new thread, or else before it returns.
pub fn spawn_or_run(work: impl FnOnce() + Send + 'static) {
    spawn_by(Builder::new(), work);
}

fn spawn_by<W: FnOnce() + Send + 'static>(builder: Builder, work: W) {
    // A thread that fails to start drops its closure, so it is handed the work afterwards.
    let (hand_over, handed) = sync_channel::<W>(1);
    match builder.spawn(move || handed.recv().map(|work| work())) {
        Ok(_) => drop(hand_over.send(work)),
        Err(_) => work(),
    }
}

/// Gives each item a thread of its own, if it can. The results are in the order of the items.
pub fn in_parallel<T: Send, R: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    in_parallel_by(Builder::new, items, &work)
}

fn in_parallel_by<T: Send, R: Send>(
    builder: fn() -> Builder,
    items: impl IntoIterator<Item = T>,
    work: &(impl Fn(T) -> R + Sync),
) -> Vec<R> {
    thread::scope(|scope| {
        let start = |item| {
            let (hand_over, handed) = sync_channel(1);
            match builder().spawn_scoped(scope, move || work(handed.recv().expect("each thread is handed an item"))) {
                Ok(thread) => {
                    drop(hand_over.send(item));
                    Share::Running(thread)
                }
                Err(_) => Share::Done(work(item)),
            }
        };
        let finish = |share: Share<R>| match share {
            Share::Running(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Share::Done(result) => result,
        };
        Vec::from_iter(items.into_iter().map(start)).into_iter().map(finish).collect()
    })
}

enum Share<'scope, R> {
    Running(thread::ScopedJoinHandle<'scope, R>),
    Done(R),
}

#[cfg(all(test, unix, target_pointer_width = "64"))]
mod tests {
    use super::*;

    fn refused() -> Builder {
        Builder::new().stack_size(1 << 60)
    }

    #[test]
    fn work_is_done_whether_or_not_a_thread_can_start() {
        assert!(refused().spawn(|| {}).is_err());
        for builder in [Builder::new, refused] {
            assert_eq!(in_parallel_by(builder, 1..4, &|number| number * 2), [2, 4, 6]);
            let (done, is_done) = sync_channel(1);
            spawn_by(builder(), move || done.send(()).unwrap());
            is_done.recv().unwrap();
        }
    }
}
