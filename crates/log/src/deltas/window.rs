//! The deltas of consecutive segments of one stream, from a key frame on.

use std::sync::{Arc, Mutex, MutexGuard};

use floodline_context::Checks;
use floodline_context::rows::encode;
use floodline_context::version::Span;
use floodline_record::Update;

use super::codec::{Codec, Restored};
use super::skeleton;

/// A model takes at least 300 KB, and a window with fewer updates than this is decoded again in a few milliseconds.
const FEW_UPDATES: u32 = 256;
/// That is so only while their deltas are small. Decoding takes about a millisecond for each 4 KB.
const FEW_BYTES: usize = 16 << 10;

/// One segment's delta. Simulated devices that have had the same segments share it, through [`Checks`].
struct Step {
    /// A hash of the window's deltas up to this one.
    key: [u8; 32],
    span: Span,
    delta: Vec<u8>,
    /// The codec as this delta left it, until the next step takes it. It is only a cache, so sharing changes no result.
    codec: Mutex<Option<Codec>>,
    codec_bytes: usize,
}

impl Step {
    fn codec(&self) -> MutexGuard<'_, Option<Codec>> {
        self.codec.lock().expect("a replica panicked")
    }
}

/// A segment's stored bytes, and its step.
type Converted = (Vec<u8>, Arc<Step>);
/// That, and the segment's updates if they have just been decoded. They are too large to share through [`Checks`].
type Outcome = (Arc<Converted>, Option<Vec<Update>>);
type Converter = fn(&Checks, &[Arc<Step>], Span, Form) -> Option<Outcome>;

/// A conversion that was made ahead. It counts only if the steps before it are still the same.
pub(super) struct Prepared {
    after: [u8; 32],
    converted: Option<Outcome>,
}

#[derive(Clone, Copy)]
pub(super) enum Form<'a> {
    /// With its updates, if they are at hand.
    Stored(&'a [u8], Option<&'a [&'a Update]>),
    Delta(&'a [u8]),
}

#[derive(Default)]
pub(super) struct Window {
    steps: Vec<Arc<Step>>,
    delta_bytes: usize,
    /// Its steps are those of the segments' skeletons.
    of_skeletons: bool,
}

impl Window {
    pub fn new(of_skeletons: bool) -> Self {
        Self { of_skeletons, ..Self::default() }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.delta_bytes + 256 * self.steps.len() + self.steps.last().map_or(0, |step| step.codec_bytes)
    }

    /// How many steps come before `span`, if it follows one of them directly.
    pub fn steps_before(&self, span: Span) -> Option<usize> {
        let index = self.steps.binary_search_by_key(&span.first.checked_sub(1)?, |step| step.span.last);
        index.ok().map(|index| index + 1)
    }

    pub fn delta(&self, span: Span) -> Option<&[u8]> {
        let step = &self.steps[self.steps.binary_search_by_key(&span.last, |step| step.span.last).ok()?];
        (step.span == span).then_some(&step.delta)
    }

    /// The work of converting a segment that follows the first `kept` steps, for any thread to do.
    pub fn prepare(&self, kept: usize) -> impl FnOnce(&Checks, Span, Form) -> Prepared + use<> {
        let (earlier, convert) = (self.steps[..kept].to_vec(), self.converter());
        move |checks, span, form| Prepared {
            after: key_after(&earlier),
            converted: convert(checks, &earlier, span, form),
        }
    }

    fn converter(&self) -> Converter {
        if self.of_skeletons { convert_skeleton } else { convert }
    }

    /// Adds a segment after the first `kept` steps, in place of any later ones.
    pub fn add(
        &mut self,
        checks: &Checks,
        kept: usize,
        span: Span,
        form: Form,
        prepared: Option<Prepared>,
    ) -> Option<Restored> {
        let (earlier, convert) = (&self.steps[..kept], self.converter());
        let prepared = prepared.filter(|it| it.after == key_after(earlier));
        let (converted, updates) = prepared.map_or_else(|| convert(checks, earlier, span, form), |it| it.converted)?;
        let (bytes, step) = Arc::unwrap_or_clone(converted);
        self.delta_bytes -= self.steps.drain(kept..).map(|step| step.delta.len()).sum::<usize>();
        self.delta_bytes += step.delta.len();
        self.steps.push(step);
        Some(Restored { bytes, updates })
    }

    /// Frees the model, which [`Checks`] would otherwise keep for a whole simulation.
    pub fn discard(self) {
        if let Some(last) = self.steps.last() {
            *last.codec() = None;
        }
    }
}

fn key_after(steps: &[Arc<Step>]) -> [u8; 32] {
    steps.last().map_or([0; 32], |step| step.key)
}

fn convert_skeleton(checks: &Checks, earlier: &[Arc<Step>], span: Span, form: Form) -> Option<Outcome> {
    let (bare, updates) = match form {
        Form::Stored(segment, updates) => {
            convert(checks, earlier, span, Form::Stored(&skeleton::of_segment(checks, segment, updates)?, updates))
        }
        Form::Delta(delta) => convert(checks, earlier, span, Form::Delta(&skeleton::of_delta(delta)?)),
    }?;
    let (bytes, step) = Arc::unwrap_or_clone(bare);
    let Restored { bytes, updates } = match form {
        Form::Stored(segment, _) => Restored { bytes: segment.to_vec(), updates: None },
        Form::Delta(delta) => skeleton::dress_segment(checks, delta, Restored { bytes, updates })?,
    };
    Some((Arc::new((bytes, step)), updates))
}

fn convert(checks: &Checks, earlier: &[Arc<Step>], span: Span, form: Form) -> Option<Outcome> {
    let key = key_after(earlier);
    // The lock is held to the end, so that simulated devices do not make the same step at once.
    let mut cached = earlier.last().map(|step| step.codec());
    let known = match form {
        Form::Stored(segment, _) => checks.recall::<Arc<Converted>>(&[b"delta of", &key, segment]),
        Form::Delta(delta) => checks.recall(&[b"slice of", &key, delta]),
    };
    if let Some(converted) = known {
        return Some((Arc::clone(&converted), None));
    }

    let mut codec = cached.as_mut().and_then(|codec| codec.take()).or_else(|| replay(earlier))?;
    let (Restored { bytes: segment, updates: decoded }, delta) = match form {
        Form::Stored(segment, updates) => {
            (Restored { bytes: segment.to_vec(), updates: None }, codec.compress(segment, updates)?)
        }
        Form::Delta(delta) => (codec.restore(delta)?, delta.to_vec()),
    };
    let updates = span.last - earlier.first().map_or(span.first, |step| step.span.first);
    let bytes = || delta.len() + earlier.iter().map(|step| step.delta.len()).sum::<usize>();
    let codec = (updates >= FEW_UPDATES || bytes() >= FEW_BYTES).then_some(codec);
    let step = Step {
        key: *blake3::keyed_hash(&key, &encode(&(span, &delta))).as_bytes(),
        span,
        delta,
        codec_bytes: codec.as_ref().map_or(0, Codec::bytes),
        codec: Mutex::new(codec),
    };
    let converted = Arc::new((segment, Arc::new(step)));
    checks.remember(&[b"slice of", &key, &converted.1.delta], converted.clone());
    // A peer's delta may restore the segment and yet not be the one that `compress` would make.
    if let Form::Stored(segment, _) = form {
        checks.remember(&[b"delta of", &key, segment], converted.clone());
    }
    Some((converted, decoded))
}

fn replay(steps: &[Arc<Step>]) -> Option<Codec> {
    let mut codec = Codec::default();
    for step in steps.iter().filter(|step| !step.delta.is_empty()) {
        codec.learn(&step.delta)?;
    }
    Some(codec)
}
