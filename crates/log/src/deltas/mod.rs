//! A *delta* is a segment or a core that is coded against those that the same peer was sent before it, whatever their streams.
//!
//! Both ends of a link build the same model from what crosses it, starting from one segment in its stored form, the *primer*.
//! So the busier a contact is, the fewer bytes each update takes. If a contact is too short for its summaries, both ends keep
//! their models in memory for the next one. No model is stored, spread or trusted: the receiver turns a delta back into a
//! segment that decodes alone, and verifies that as usual. See journal/priming-the-coder.md.

mod model;
mod names;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex, MutexGuard};

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::Span;
use floodline_context::workers::{Job, Workers};
use floodline_record::Update;
use serde::{Deserialize, Serialize};

use self::receiving::Receiving;
use self::sending::Sending;

/// No other carrier can finish a delta that is cut short. So a segment larger than this goes as a delta only once the link has
/// carried twice its size, and has thus shown that it lasts.
const SMALL_SEGMENT_BYTES: usize = 16 << 10;
/// The most deltas that a receiver may be sent again to catch up.
const MAX_LESSONS: usize = 64;

#[derive(Serialize, Deserialize)]
struct Delta {
    start: Start,
    #[serde(with = "serde_bytes")]
    abridged: Vec<u8>,
}

/// The model that a delta is coded with.
#[derive(Serialize, Deserialize)]
enum Start {
    /// The one that the delta before it left.
    Continue,
    /// A new one, which has learnt the last segment that crossed in its stored form.
    Afresh,
    /// The one from an earlier link, once it has learnt these, which were on their way when that link was cut.
    CatchUp(Vec<Lesson>),
}

/// What a model learns from one delta.
#[derive(Clone, Serialize, Deserialize)]
struct Lesson {
    span: Span,
    #[serde(with = "serde_bytes")]
    abridged: Vec<u8>,
}

/// A hash of a model's primer and of every lesson since, which names its state.
#[derive(Clone, Copy)]
struct Fingerprint([u8; 32]);

/// Enough of a fingerprint for one peer to tell its own few models apart.
type Mark = [u8; 6];

/// What restoring a delta gives. A simulated sender leaves it for its receiver, which is then spared the work.
struct Outcome {
    stored: Vec<u8>,
    model_bytes: usize,
}

/// What a device tells the peer whose log it follows.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeltaTerms {
    /// The memory that I will give the model of your deltas. Zero if I take none.
    model_kb: u32,
    /// The model that I have of them now.
    kept: Option<Mark>,
}

/// A segment in the form in which it crosses a link.
pub enum Coded {
    Stored(Vec<u8>),
    Delta(Vec<u8>),
}

/// A segment's stored bytes, which are not verified yet.
pub struct Restored {
    pub bytes: Vec<u8>,
    /// What those bytes decode to, if that is known already.
    pub updates: Option<Vec<Update>>,
}

/// One device's end of a link, in both directions. It must be given every segment and delta that crosses, even one of no use.
pub struct Deltas {
    /// The most memory for each direction's model. Zero if the link has no deltas.
    model_bytes: usize,
    /// The same, or less if the peer says so. Missing until it has.
    agreed_bytes: Option<usize>,
    /// The stored size of the segments that have been sent.
    carried: usize,
    /// How many updates have been coded since a worker last did it.
    coded_here: u32,
    // A worker has one of these while it codes a segment. Each direction codes one at a time, so nothing waits for a lock.
    sending: Arc<Mutex<Sending>>,
    receiving: Arc<Mutex<Receiving>>,
}

/// The models that a link has left for the next one to the same peer.
#[derive(Default)]
pub struct KeptModels {
    sent: Option<sending::Course>,
    received: Option<receiving::Course>,
}

fn lock<T>(end: &Mutex<T>) -> MutexGuard<'_, T> {
    end.lock().expect("a worker has panicked")
}

impl Fingerprint {
    fn of(primer: &[u8]) -> Self {
        Self(*blake3::hash(primer).as_bytes())
    }

    fn after(self, lesson: &Lesson) -> Self {
        Self(*blake3::keyed_hash(&self.0, &encode(lesson)).as_bytes())
    }

    fn mark(self) -> Mark {
        std::array::from_fn(|at| self.0[at])
    }

    /// The outcome of the delta that led to this state, if another replica in the process holds it, or else `own`.
    fn share(self, checks: &Checks, own: Option<Outcome>) -> Arc<Option<Outcome>> {
        checks.while_in_use(&[b"delta", &self.0], || Arc::new(own))
    }
}

impl KeptModels {
    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.sent.as_ref().map_or(0, |it| it.model.bytes() * 3 / 2)
            + self.received.as_ref().map_or(0, |it| it.model_bytes)
    }
}

impl Deltas {
    pub fn new(model_bytes: usize, KeptModels { sent, received }: KeptModels) -> Self {
        let sending = Sending { course: sent, ..Sending::default() };
        let receiving = Receiving { primer: None, course: received.filter(|it| it.model_bytes <= model_bytes) };
        let (sending, receiving) = (Arc::new(Mutex::new(sending)), Arc::new(Mutex::new(receiving)));
        Self { model_bytes, agreed_bytes: None, carried: 0, coded_here: 0, sending, receiving }
    }

    /// The link has ended. A model that has been worth keeping once is kept until it is full.
    pub fn close(self, is_worth_keeping: bool) -> KeptModels {
        // A model that a worker still has is about to change.
        let sent = Arc::into_inner(self.sending).and_then(|end| end.into_inner().ok()?.course);
        let received = Arc::into_inner(self.receiving).and_then(|end| end.into_inner().ok()?.course);
        let mut kept = KeptModels {
            sent: sent.filter(|it| is_worth_keeping || it.is_worth_keeping),
            received: received.filter(|it| is_worth_keeping || it.is_worth_keeping),
        };
        kept.sent.iter_mut().for_each(|it| it.is_worth_keeping = true);
        kept.received.iter_mut().for_each(|it| it.is_worth_keeping = true);
        kept
    }

    pub fn model_bytes(&self) -> usize {
        self.model_bytes
    }

    pub fn terms(&self) -> DeltaTerms {
        // If a worker has the model, the peer has had these terms already.
        let kept = self.receiving.try_lock().ok().and_then(|end| Some(end.course.as_ref()?.fingerprint.mark()));
        DeltaTerms { model_kb: (self.model_bytes >> 10) as u32, kept }
    }

    /// Only a peer's first terms count, since deltas may be on their way when it repeats them.
    pub fn take_terms(&mut self, terms: &DeltaTerms) {
        if self.agreed_bytes.is_none() {
            let bytes = self.model_bytes.min((terms.model_kb as usize).saturating_mul(1 << 10));
            let course = &mut lock(&self.sending).course;
            *course = course.take().filter(|it| it.model.bytes() <= bytes).and_then(|it| it.resume(terms.kept?));
            self.agreed_bytes = Some(bytes);
        }
    }

    /// Codes a stored segment, all of which will be sent next. With `keep_stored` it stays as it is.
    pub fn send(
        &mut self,
        (checks, workers): (&Checks, &Workers),
        span: Span,
        stored: Vec<u8>,
        keep_stored: bool,
    ) -> Job<Coded> {
        let Some(model_bytes @ 1..) = self.agreed_bytes else { return Job::Done(Coded::Stored(stored)) };
        let is_small = stored.len() <= SMALL_SEGMENT_BYTES.max(self.carried / 2);
        self.carried += stored.len();
        if keep_stored || !is_small {
            return Job::Done(lock(&self.sending).send_stored(stored));
        }
        // A run of small segments would keep clients waiting as long as one large one does.
        let updates = self.coded_here.saturating_add(span.last.saturating_sub(span.first)).saturating_add(1);
        self.coded_here = if workers.take_on(updates) { 0 } else { updates };
        let (end, checks) = (self.sending.clone(), checks.clone());
        workers.start(updates, move || {
            let mut end = lock(&end);
            end.delta_of(&checks, span, &stored, model_bytes).map_or_else(|| end.send_stored(stored), Coded::Delta)
        })
    }

    /// Notes a segment that has come in its stored form, and all by this link.
    pub fn receive_stored(&self, stored: &[u8]) {
        lock(&self.receiving).primer = (self.model_bytes > 0).then(|| stored.to_vec());
    }

    /// Nothing if no honest sender would have made this delta.
    pub(super) fn restore(
        &self,
        (checks, workers): (&Checks, &Workers),
        span: Span,
        delta: &[u8],
    ) -> Job<Option<Restored>> {
        let Some(delta) = decode::<Delta>(delta) else { return Job::Done(None) };
        let updates = if let Start::CatchUp(_) = delta.start { u32::MAX } else { span.last.saturating_sub(span.first) };
        let (end, checks, model_bytes) = (self.receiving.clone(), checks.clone(), self.model_bytes);
        workers.start(updates, move || lock(&end).restore(&checks, span, delta, model_bytes))
    }
}
