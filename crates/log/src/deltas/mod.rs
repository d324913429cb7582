//! A *delta* is a segment or a core that is coded against those that crossed the same link before it, whatever their streams.
//!
//! Both ends of a link build the same model from what crosses it, and forget that model when the link ends. So the busier a
//! contact is, the fewer bytes each update takes, and nothing has to be stored, spread or trusted. The receiver turns a delta
//! back into a segment that decodes alone, and verifies that as usual. See journal/priming-the-coder.md.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::Span;
use floodline_context::workers::{Job, Workers};
use floodline_record::{Coder, Digests, Update, Writer, unpack};
use serde::{Deserialize, Serialize};

use crate::segment::Runs;
use crate::signed_past::WriterSignature;
use crate::{Form, PreviousHash, Proof, Sealed, Segment};

/// A delta that is cut short is wasted, since no other link has its model. So a segment larger than this goes as a delta only
/// once the link has carried twice its size, and has thus shown that it lasts.
const SMALL_SEGMENT_BYTES: usize = 16 << 10;
/// About what the model takes to remember the end of one writer's chain.
const TIE_BYTES: usize = 40;

#[derive(Serialize, Deserialize)]
struct Delta {
    /// The model starts afresh, from the last segment that crossed the link in its stored form.
    restarts: bool,
    /// The runs that start where their writers' last runs on this link ended, by their numbers.
    tied: Vec<(u32, WriterSignature)>,
    /// The segment without those runs, and with its updates coded by the model.
    sealed: Sealed,
}

/// What the segments on one direction of a link have taught.
#[derive(Default)]
struct Model {
    coder: Coder,
    /// The head of each writer's hash chain.
    ties: BTreeMap<Writer, PreviousHash>,
}

/// One end's state. A link that carries a single segment never builds a model.
#[derive(Default)]
struct End {
    model: Option<Model>,
    /// The last segment that crossed in its stored form and from its first byte.
    primer: Option<Vec<u8>>,
}

/// It is shared with the worker that is coding a segment. A link codes one segment at a time, so nothing waits for the lock.
#[derive(Clone, Default)]
struct SharedEnd(Arc<Mutex<End>>);

/// The sending end of a link.
#[derive(Default)]
pub struct DeltaSender {
    end: SharedEnd,
    /// The most memory that both ends will give the model. Zero if either takes no deltas.
    pub model_bytes: usize,
    /// The stored size of the segments so far.
    carried: usize,
    /// How many updates have been coded since a worker last did it.
    coded_here: u32,
}

/// The receiving end of a link. It must be given every segment and delta that comes, even one of no use.
pub struct DeltaReceiver {
    end: SharedEnd,
    model_bytes: usize,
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

impl SharedEnd {
    fn lock(&self) -> MutexGuard<'_, End> {
        self.0.lock().expect("a worker has panicked")
    }
}

impl DeltaSender {
    /// Codes a stored segment, all of which will be sent next. With `must_be_resumable` it stays as it is.
    pub fn code(
        &mut self,
        (checks, workers): (&Checks, &Workers),
        span: Span,
        stored: Vec<u8>,
        must_be_resumable: bool,
    ) -> Job<Coded> {
        let is_small = stored.len() <= SMALL_SEGMENT_BYTES.max(self.carried / 2);
        self.carried += stored.len();
        if self.model_bytes == 0 {
            *self.end.lock() = End::default();
            return Job::Done(Coded::Stored(stored));
        } else if must_be_resumable || !is_small {
            return Job::Done(self.end.lock().send_stored(stored));
        }
        // A run of small segments would keep clients waiting as long as one large one does.
        let updates = self.coded_here.saturating_add(span.last.saturating_sub(span.first)).saturating_add(1);
        self.coded_here = if workers.take_on(updates) { 0 } else { updates };
        let (end, checks, model_bytes) = (self.end.clone(), checks.clone(), self.model_bytes);
        workers.start(updates, move || {
            let mut end = end.lock();
            end.compress(&checks, &stored, model_bytes).map_or_else(|| end.send_stored(stored), Coded::Delta)
        })
    }
}

impl DeltaReceiver {
    /// It takes no deltas if `model_bytes` is zero.
    pub fn new(model_bytes: usize) -> Self {
        Self { end: SharedEnd::default(), model_bytes }
    }

    /// The most memory that it gives the model, which the sender must be told.
    pub fn model_bytes(&self) -> usize {
        self.model_bytes
    }

    /// Notes a segment that has come in its stored form, and all by this link.
    pub fn note_stored(&self, stored: &[u8]) {
        self.end.lock().primer = (self.model_bytes > 0).then(|| stored.to_vec());
    }

    /// Nothing if the delta is not what an honest sender would have made.
    pub(super) fn restore(
        &self,
        (checks, workers): (&Checks, &Workers),
        span: Span,
        delta: Vec<u8>,
    ) -> Job<Option<Restored>> {
        let (end, checks, model_bytes) = (self.end.clone(), checks.clone(), self.model_bytes);
        workers.start(span.last.saturating_sub(span.first), move || {
            let (sealed, digests, updates) = end.lock().expand(&delta, model_bytes)?;
            let packed = key_frame(&checks, &updates, digests);
            // The adaptive coder checks that its bytes decode to just what it was given. Packing as columns does not.
            let updates = Coder::digests_of(&packed).map(|_| updates);
            (sealed.span == span).then(|| Restored { bytes: encode(&Sealed { packed, ..sealed }), updates })
        })
    }
}

fn key_frame(checks: &Checks, updates: &[Update], digests: Digests) -> Vec<u8> {
    let pack = || Ok::<_, std::convert::Infallible>(Coder::default().encode(updates, digests));
    let input = if checks.is_shared() { encode(&(digests, updates)) } else { Vec::new() };
    let Ok(packed) = checks.once(&[b"key frame", &input], pack);
    Arc::unwrap_or_clone(packed)
}

impl End {
    fn send_stored(&mut self, stored: Vec<u8>) -> Coded {
        self.primer = Some(stored.clone());
        Coded::Stored(stored)
    }

    /// Nothing if the segment should go as it is.
    fn compress(&mut self, checks: &Checks, stored: &[u8], model_bytes: usize) -> Option<Vec<u8>> {
        // An edition's signatures cover its packed bytes. What is packed as columns is too bulky for a model.
        let mut sealed = decode(stored).filter(|it: &Sealed| !matches!(it.form, Form::Edition(_)))?;
        let (digests, restarts) = (Coder::digests_of(&sealed.packed)?, self.model.is_none());
        let mut model = self.model.take().or_else(|| Model::primed(&self.primer.take()?))?;

        let opened = Segment::recall(stored, checks);
        let unpacked = if opened.is_some() { Vec::new() } else { unpack(&sealed.packed).ok()? };
        let updates = Vec::from_iter(opened.iter().flat_map(|it| &it.updates).map(Arc::as_ref).chain(&unpacked));
        sealed.packed = model.coder.encode(updates.iter().copied(), digests);

        let (mut runs, mut tied) = (std::mem::take(&mut sealed.runs).into_iter(), Vec::new());
        if sealed.form.is_whole() {
            model.follow_runs(updates, |number, expected| {
                let run = runs.next()?;
                let before = run.before;
                if expected == Some(before) {
                    tied.push((number, run.signature));
                } else {
                    sealed.runs.push(run);
                }
                Some(before)
            })?;
        }
        self.model = Some(model).filter(|model| model.bytes() <= model_bytes);
        Some(encode(&Delta { restarts, tied, sealed }))
    }

    /// Undoes [`Self::compress`], but for packing the updates again.
    fn expand(&mut self, delta: &[u8], model_bytes: usize) -> Option<(Sealed, Digests, Vec<Update>)> {
        let (model, Delta { restarts, tied, mut sealed }) = (self.model.take(), decode(delta)?);
        let mut model = if restarts { Model::primed(&self.primer.take()?) } else { model }?;
        let updates = model.coder.decode(&sealed.packed).ok()?;
        if sealed.form.is_whole() {
            let (mut runs, mut tied) = (std::mem::take(&mut sealed.runs).into_iter(), tied.into_iter().peekable());
            model.follow_runs(&updates, |number, expected| {
                sealed.runs.push(match tied.next_if(|(tied, _)| *tied == number) {
                    Some((_, signature)) => Proof { before: expected?, signature },
                    None => runs.next()?,
                });
                sealed.runs.last().map(|run| run.before)
            })?;
        }
        self.model = Some(model).filter(|model| model.bytes() <= model_bytes);
        let digests = Coder::digests_of(&sealed.packed).unwrap_or(Digests::Kept);
        Some((sealed, digests, updates))
    }
}

impl Model {
    fn primed(stored: &[u8]) -> Option<Self> {
        let (Sealed { packed, runs, form, .. }, mut model) = (decode(stored)?, Self::default());
        Coder::digests_of(&packed)?;
        let updates = model.coder.decode(&packed).ok()?;
        if form.is_whole() {
            model.follow_runs(&updates, |number, _| Some(runs.get(number as usize)?.before))?;
        }
        Some(model)
    }

    /// Both ends get the same figure. The sender also has an index of its words, which takes up to half as much again.
    fn bytes(&self) -> usize {
        self.coder.bytes() + TIE_BYTES * self.ties.len()
    }

    /// Extends each writer's hash chain. `start` is given each run's number and the end of its writer's last run, and returns
    /// the hash that the run starts from.
    fn follow_runs<'a>(
        &mut self,
        updates: impl IntoIterator<Item = &'a Update>,
        mut start: impl FnMut(u32, Option<PreviousHash>) -> Option<PreviousHash>,
    ) -> Option<()> {
        let (mut numbers, mut begun) = (Runs::default(), 0);
        for update in updates {
            let mut before = self.ties.get(&update.id.writer).copied();
            if numbers.of(update.id) == begun as usize {
                before = Some(start(begun, before)?);
                begun += 1;
            }
            self.ties.insert(update.id.writer, before?.written(update).as_previous());
        }
        Some(())
    }
}
