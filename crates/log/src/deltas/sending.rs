//! The sending end of a link's deltas.

use std::collections::VecDeque;
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::encode;
use floodline_context::version::Span;

use super::model::{Model, codable};
use super::{Coded, Delta, Fingerprint, Lesson, MAX_LESSONS, Mark, Outcome, Start};

/// The latest deltas are kept up to this size, in case they were on the air when the link was cut. Sending more of them again
/// would cost about as much as the model saves.
const RECENT_BYTES: usize = 24 << 10;
/// Well over the segments that can be on their way across a simulated link.
const OUTCOME_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Sending {
    /// The last segment that went in its stored form and from its first byte.
    pub primer: Option<Vec<u8>>,
    pub course: Option<Course>,
    pub outcomes: Outcomes,
}

/// The latest deltas' outcomes, which a simulated receiver finds for as long as they are held here. They outlive a model that
/// has filled up, since a receiver that misses one outcome must decode every delta since the primer.
#[derive(Default)]
pub(super) struct Outcomes {
    latest: VecDeque<(usize, Arc<Option<Outcome>>)>,
    bytes: usize,
}

impl Outcomes {
    fn share(&mut self, checks: &Checks, fingerprint: Fingerprint, outcome: Outcome) {
        while self.bytes > OUTCOME_BYTES {
            self.bytes -= self.latest.pop_front().map_or(self.bytes, |(bytes, _)| bytes);
        }
        self.bytes += outcome.stored.len();
        self.latest.push_back((outcome.stored.len(), fingerprint.share(checks, Some(outcome))));
    }
}

/// A model, from its primer on.
pub(super) struct Course {
    pub model: Model,
    pub is_worth_keeping: bool,
    fingerprint: Fingerprint,
    recent: VecDeque<Recent>,
    /// How many of the last of those the receiver has missed.
    missed: usize,
}

struct Recent {
    follows: Mark,
    lesson: Lesson,
}

impl Course {
    /// Goes on from an earlier link, unless the receiver cannot be brought up to this model from the one that it has.
    pub fn resume(self, received: Mark) -> Option<Self> {
        let marks = self.recent.iter().map(|it| it.follows).chain([self.fingerprint.mark()]);
        let missed = marks.rev().position(|mark| mark == received)?;
        Some(Self { missed, ..self })
    }

    fn remember(&mut self, recent: Recent) {
        self.recent.push_back(recent);
        let mut bytes: usize = self.recent.iter().map(|it| it.lesson.abridged.len()).sum();
        while self.recent.len() > MAX_LESSONS || (bytes > RECENT_BYTES && self.recent.len() > 1) {
            bytes -= self.recent.pop_front().map_or(0, |it| it.lesson.abridged.len());
        }
    }
}

impl Sending {
    pub fn send_stored(&mut self, stored: Vec<u8>) -> Coded {
        self.primer = Some(stored.clone());
        Coded::Stored(stored)
    }

    /// Nothing if the segment should go as it is stored.
    pub fn delta_of(&mut self, checks: &Checks, span: Span, stored: &[u8], model_bytes: usize) -> Option<Vec<u8>> {
        let segment = codable(stored).filter(|(sealed, _)| sealed.span == span)?;
        let (start, mut course) = match self.course.take() {
            Some(mut course) => {
                let missed = course.recent.iter().skip(course.recent.len() - std::mem::take(&mut course.missed));
                let missed = Vec::from_iter(missed.map(|it| it.lesson.clone()));
                (if missed.is_empty() { Start::Continue } else { Start::CatchUp(missed) }, course)
            }
            None => {
                let primer = self.primer.take()?;
                let (model, fingerprint) = (Model::primed(&primer)?, Fingerprint::of(&primer));
                (
                    Start::Afresh,
                    Course { model, fingerprint, is_worth_keeping: false, recent: VecDeque::new(), missed: 0 },
                )
            }
        };
        let lesson = Lesson { span, abridged: course.model.abridge(checks, segment, stored)? };
        let delta = encode(&Delta { start, abridged: lesson.abridged.clone() });

        let (follows, bytes) = (course.fingerprint.mark(), course.model.bytes());
        course.fingerprint = course.fingerprint.after(&lesson);
        if checks.is_shared() {
            self.outcomes.share(checks, course.fingerprint, Outcome { stored: stored.to_vec(), model_bytes: bytes });
        }
        course.remember(Recent { follows, lesson });
        self.course = (bytes <= model_bytes).then_some(course);
        Some(delta)
    }
}
