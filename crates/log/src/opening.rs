//! The steps from the bytes that a peer has sent to a verified segment. The long ones are done by [`Workers`].

use std::sync::Arc;

use floodline_context::fault::Fault;
use floodline_context::version::Span;
use floodline_context::workers::{Job, Workers};
use floodline_membership::Membership;

use super::deltas::{Conversion, Deltas};
use super::segment::Segment;
use super::verifying::{Verification, Verifying};

pub struct Opening(Stage);

enum Stage {
    /// From a delta to the segment's stored bytes.
    Restoring(Job<Conversion>),
    Verifying(Job<Result<Verification, Fault>>),
    /// The stream's model takes in the segment, as it otherwise would when the segment enters the log.
    Learning(Arc<Segment>, Job<Conversion>),
}

pub enum Opened {
    NotYet(Opening),
    /// The delta does not fit this device's model, so the segment must be sent whole.
    Unrestorable,
    Segment(Arc<Segment>),
}

impl Opening {
    pub fn of_segment(bytes: &[u8], membership: &Membership, workers: &Workers) -> Self {
        Self(Stage::Verifying(Verifying::begin(bytes, None, membership, workers)))
    }

    /// Nothing if this device cannot restore the delta.
    pub fn of_delta(
        span: Span,
        delta: &[u8],
        deltas: &Deltas,
        membership: &Membership,
        workers: &Workers,
    ) -> Option<Self> {
        deltas.begin_restoring(&membership.checks, workers, span, delta).map(|job| Self(Stage::Restoring(job)))
    }

    /// `bytes` are those that it began with. A delta is replaced by its segment's.
    pub fn step(
        self,
        bytes: &mut Vec<u8>,
        deltas: &mut Deltas,
        membership: &Membership,
        workers: &Workers,
    ) -> Result<Opened, Fault> {
        let next = match self.0 {
            Stage::Restoring(job) => match job.finish().map(|conversion| deltas.finish(&membership.checks, conversion))
            {
                Err(job) => Stage::Restoring(job),
                Ok(None) => return Ok(Opened::Unrestorable),
                Ok(Some(restored)) => {
                    *bytes = restored.bytes;
                    Stage::Verifying(Verifying::begin(bytes, restored.updates, membership, workers))
                }
            },
            Stage::Verifying(job) => match job.finish() {
                Err(job) => Stage::Verifying(job),
                Ok(verification) => match verification? {
                    Verification::Unfinished(verifying) => {
                        Stage::Verifying(Job::Done(verifying.step(bytes, membership)))
                    }
                    Verification::Passed(segment) => {
                        let updates = Some(&segment.updates[..]);
                        let learn = || deltas.begin_learning(&membership.checks, workers, segment.span, bytes, updates);
                        match workers.take_on(segment.span).then(learn).flatten() {
                            Some(job) => Stage::Learning(segment, job),
                            None => return Ok(Opened::Segment(segment)),
                        }
                    }
                },
            },
            Stage::Learning(segment, job) => match job.finish() {
                Err(job) => Stage::Learning(segment, job),
                Ok(conversion) => {
                    deltas.finish(&membership.checks, conversion);
                    return Ok(Opened::Segment(segment));
                }
            },
        };
        Ok(Opened::NotYet(Self(next)))
    }
}
