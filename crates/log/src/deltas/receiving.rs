//! The receiving end of a link's deltas.

use floodline_context::Checks;
use floodline_context::meter::{self, Work};
use floodline_context::rows::encode;
use floodline_context::version::Span;
use floodline_record::{Coder, Digests};

use super::model::Model;
use super::{Delta, Fingerprint, Lesson, MAX_LESSONS, Restored, Start};
use crate::Sealed;

#[derive(Default)]
pub(super) struct Receiving {
    /// The last segment that came in its stored form and from its first byte.
    pub primer: Option<Vec<u8>>,
    pub course: Option<Course>,
}

/// A model, from its primer on. It learns only when a delta has to be decoded, which in the simulator is seldom.
pub(super) struct Course {
    pub fingerprint: Fingerprint,
    /// What the model takes once it has learnt everything.
    pub model_bytes: usize,
    pub is_worth_keeping: bool,
    learnt: Learnt,
    unlearnt: Vec<Lesson>,
}

enum Learnt {
    Nothing { primer: Vec<u8> },
    Model(Model),
}

impl Receiving {
    /// Nothing if no honest sender would have made this delta. The model is then forgotten.
    pub fn restore(&mut self, checks: &Checks, span: Span, delta: Delta, model_bytes: usize) -> Option<Restored> {
        let (mut course, missed) = match (delta.start, self.course.take()) {
            (Start::Afresh, _) => (Course::new(self.primer.take()?), Vec::new()),
            (Start::Continue, course) => (course?, Vec::new()),
            (Start::CatchUp(missed), course) => (course.filter(|_| missed.len() <= MAX_LESSONS)?, missed),
        };
        for lesson in missed.into_iter().chain([Lesson { span, abridged: delta.abridged }]) {
            course.fingerprint = course.fingerprint.after(&lesson);
            course.unlearnt.push(lesson);
        }
        let (course, restored) = match &*course.fingerprint.share(checks, None) {
            Some(outcome) => {
                meter::count(Work::Coded, span.length().unwrap_or(0));
                let restored = Restored { bytes: outcome.stored.clone(), updates: None };
                (Course { model_bytes: outcome.model_bytes, ..course }, restored)
            }
            // A simulated receiver now learns the deltas that it was spared, for which it has been charged already.
            None if checks.is_shared() => meter::apart(|| course.decode_last(model_bytes)).0?,
            None => course.decode_last(model_bytes)?,
        };
        self.course = Some(course).filter(|course| course.model_bytes <= model_bytes);
        Some(restored)
    }
}

impl Course {
    fn new(primer: Vec<u8>) -> Self {
        let (fingerprint, learnt) = (Fingerprint::of(&primer), Learnt::Nothing { primer });
        Self { fingerprint, model_bytes: 0, is_worth_keeping: false, learnt, unlearnt: Vec::new() }
    }

    fn decode_last(mut self, most_bytes: usize) -> Option<(Self, Restored)> {
        let mut model = match self.learnt {
            Learnt::Nothing { primer } => Model::primed(&primer)?,
            Learnt::Model(model) => model,
        };
        let last = self.unlearnt.pop()?;
        for lesson in self.unlearnt.drain(..) {
            model.expand(lesson.span, &lesson.abridged).filter(|_| model.bytes() <= most_bytes)?;
        }
        let (sealed, updates) = model.expand(last.span, &last.abridged)?;
        let packed = Coder::default().encode(&updates, Coder::digests_of(&sealed.packed).unwrap_or(Digests::Kept));
        // The adaptive coder checks that its bytes decode to just what it was given. Packing as columns does not.
        let updates = Coder::digests_of(&packed).map(|_| updates);
        let restored = Restored { bytes: encode(&Sealed { packed, ..sealed }), updates };
        Some((Self { model_bytes: model.bytes(), learnt: Learnt::Model(model), ..self }, restored))
    }
}
