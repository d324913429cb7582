//! Cutting a bundle down to what a small carrier has room for.
//!
//! A part is a bundle in its own right, for fewer positions, so the receipts for a bundle's parts add up to one for the whole.

use floodline_record::{Body, UpdateId};

use super::Bundle;
use crate::custody::holdings::BodyRange;
use crate::log::Checkpoints;
use crate::storage::rows::encode;
use crate::version::Span;

/// The first run of `bodies` within `wanted` that takes at most `most_bytes`, made as long as it can be. The bodies are all
/// of one bundle's, in order, each with its position's number. One that is too large by itself is passed over.
pub(crate) fn first_part(
    wanted: BodyRange,
    bodies: &[(u32, UpdateId, Body)],
    checkpoints: &Checkpoints,
    most_bytes: u32,
) -> Option<(BodyRange, Vec<u8>)> {
    let bodies = &bodies[bodies.partition_point(|(n, ..)| *n < wanted.span.first)..];
    let part = |start: usize, end: usize| {
        let first = if start == 0 { wanted.span.first } else { bodies[start - 1].0 + 1 };
        let last = bodies.get(end).map_or(wanted.span.last, |(n, ..)| n - 1);
        let body_range = BodyRange { span: Span { first, last, ..wanted.span }, ..wanted };
        let bodies = Vec::from_iter(bodies[start..end].iter().map(|(_, id, body)| (*id, body)));
        let bytes = encode(&Bundle::with_checkpoints(body_range, &bodies, checkpoints));
        (bytes.len() <= most_bytes as usize).then_some((body_range, bytes))
    };
    let start = (0..bodies.len()).find(|&start| part(start, start + 1).is_some())?;
    let more = Vec::from_iter(start + 2..=bodies.len()).partition_point(|&end| part(start, end).is_some());
    part(start, start + 1 + more)
}
