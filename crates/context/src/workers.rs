//! Pure computations that would keep clients waiting, and that the host may therefore run on other threads.
//! Long work that must stay on the replica's thread is done in steps, at a [`Pace`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};

use crate::timers::Timer;
use crate::{Context, Millis};

/// Coding a segment with fewer updates takes under 4 ms, which is not worth another turn and its sync.
const FEWEST_UPDATES: u32 = 512;

/// The host must run it, and then have the replica take a turn.
pub type Work = Box<dyn FnOnce() + Send>;

/// The default does all work at once, on the replica's thread, so that a seed replays any run.
#[derive(Clone, Default)]
pub struct Workers(Staff);

#[derive(Clone, Default)]
enum Staff {
    #[default]
    None,
    Simulated,
    Threads(Arc<Threads>),
}

struct Threads {
    spawn: Box<dyn Fn(Work) + Send + Sync>,
    is_awaited: AtomicBool,
}

/// A result that may not be ready yet.
pub enum Job<T> {
    Done(T),
    Running(Receiver<T>, Workers),
}

impl Workers {
    pub fn new(spawn: impl Fn(Work) + Send + Sync + 'static) -> Self {
        Self(Staff::Threads(Arc::new(Threads { spawn: Box::new(spawn), is_awaited: AtomicBool::new(false) })))
    }

    /// As the default, but the replica's steps are not charged for the work that threads would have done.
    pub fn simulated() -> Self {
        Self(Staff::Simulated)
    }

    fn threads(&self) -> Option<&Threads> {
        if let Staff::Threads(threads) = &self.0 { Some(threads) } else { None }
    }

    /// Whether the replica has found a result missing since the last call.
    pub fn take_awaited(&self) -> bool {
        self.threads().is_some_and(|threads| threads.is_awaited.swap(false, Ordering::Relaxed))
    }

    /// Whether work on so many updates goes to another thread.
    pub fn take_on(&self, updates: u32) -> bool {
        self.are_available() && updates >= FEWEST_UPDATES
    }

    pub fn are_available(&self) -> bool {
        !matches!(self.0, Staff::None)
    }

    /// For work that is known to be worth a thread.
    pub fn start_long<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Job<T> {
        self.start(FEWEST_UPDATES, work)
    }

    pub fn start<T: Send + 'static>(&self, updates: u32, work: impl FnOnce() -> T + Send + 'static) -> Job<T> {
        if !self.take_on(updates) {
            return Job::Done(work());
        }
        let Some(threads) = self.threads() else { return Job::Done(crate::meter::apart(work).0) };
        let (sender, result) = sync_channel(1);
        (threads.spawn)(Box::new(move || _ = sender.send(work())));
        Job::Running(result, self.clone())
    }
}

impl<T> Job<T> {
    /// Blocks until the result is ready.
    pub fn wait(self) -> T {
        match self {
            Self::Done(value) => value,
            Self::Running(result, _) => result.recv().expect("a worker has panicked"),
        }
    }

    /// The result, or the job again if it is still running.
    pub fn finish(self) -> Result<T, Self> {
        let (result, workers) = match self {
            Self::Done(value) => return Ok(value),
            Self::Running(result, workers) => (result, workers),
        };
        result.try_recv().map_err(|error| {
            assert!(error == TryRecvError::Empty, "a worker has panicked");
            workers.threads().iter().for_each(|threads| threads.is_awaited.store(true, Ordering::Relaxed));
            Self::Running(result, workers)
        })
    }
}

/// Spaces out the steps of a long job that is looked at in every poll. After each step, the device's clients and links have
/// its thread for as long as that step and its turn took.
#[derive(Default)]
pub struct Pace {
    /// When the last step began, until the clock has moved on and shown how long it took.
    began: Option<Millis>,
    next: Millis,
}

impl Pace {
    const SHORTEST_PAUSE: Millis = Millis(1);
    /// A device that has been asleep has not been at work.
    const LONGEST_PAUSE: Millis = Millis::seconds(1);

    /// If a step is not due, the device will be woken when it is.
    pub fn is_due(&mut self, cx: &mut Context) -> bool {
        if let Some(began) = self.began.take_if(|began| *began < cx.now) {
            self.next = cx.now + (cx.now - began - Self::SHORTEST_PAUSE).min(Self::LONGEST_PAUSE);
        }
        if cx.now < self.next {
            cx.timers.set(Timer::Offer, self.next);
        }
        cx.now >= self.next
    }

    pub fn note_step(&mut self, cx: &mut Context) {
        (self.began, self.next) = (Some(cx.now), cx.now + Self::SHORTEST_PAUSE);
        cx.timers.set(Timer::Offer, self.next);
    }
}
