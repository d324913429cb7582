//! The steps from the bytes that a peer has sent to a verified segment. The long ones are done by [`Workers`].

use std::sync::Arc;

use floodline_context::fault::Fault;
use floodline_context::version::Span;
use floodline_context::workers::{Job, Workers};
use floodline_membership::Membership;

use super::deltas::{Deltas, Restored};
use super::segment::Segment;
use super::verifying::{Verification, Verifying};

pub struct Opening(Stage);

enum Stage {
    /// From a delta to the segment's stored bytes.
    Restoring(Job<Option<Restored>>),
    Verifying(Job<Result<Verification, Fault>>),
}

pub enum Opened {
    NotYet(Opening),
    Segment(Arc<Segment>),
}

impl Opening {
    pub fn of_segment(bytes: &[u8], membership: &Membership, workers: &Workers) -> Self {
        Self(Stage::Verifying(Verifying::begin(bytes, None, membership, workers)))
    }

    pub fn of_delta(span: Span, delta: &[u8], link: &Deltas, membership: &Membership, workers: &Workers) -> Self {
        Self(Stage::Restoring(link.restore((&membership.checks, workers), span, delta)))
    }

    /// `bytes` are those that it began with. A delta is replaced by its segment's.
    pub fn step(self, bytes: &mut Vec<u8>, membership: &Membership, workers: &Workers) -> Result<Opened, Fault> {
        let next = match self.0 {
            Stage::Restoring(job) => match job.finish() {
                Err(job) => Stage::Restoring(job),
                Ok(restored) => {
                    let restored = restored.ok_or(Fault::Garbled)?;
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
                    Verification::Passed(segment) => return Ok(Opened::Segment(segment)),
                },
            },
        };
        Ok(Opened::NotYet(Self(next)))
    }
}
