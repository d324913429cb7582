//! Orphans that a drive can do without.
//!
//! The gap before an orphan may never be filled. A drive that has it then cannot be taken whole, and whoever takes it doubts
//! their marks of "do not disclose". So the orphans stay off drives once all their writes are in the log in another form.

use floodline_record::Update;

use super::Orphans;
use crate::bodies::BodyStore;
use crate::client::StrandedWrites;
use crate::inventory::Content;
use crate::log::write_proofs::segment_at;

/// Whether this copy is an orphan, and every orphan's writes have been placed again whole, or written again.
pub(crate) fn is_spent(content: &Content, orphans: &Orphans, stranded: StrandedWrites, bodies: &BodyStore) -> bool {
    let (disk, log) = (stranded.local.disk, stranded.local.log);
    let span = match content {
        Content::Segment(span, _) => *span,
        Content::Bundle(body_range, _) => body_range.span,
        _ => return false,
    };
    let is_in_log = |update: &Update| {
        stranded.stand_in_for(update.id).is_some_and(|stand_in| log.heads().has(stand_in))
            || (log.heads().has(update.id) && (update.body.is_none() || bodies.has_body(disk, update.id)))
    };
    orphans.spans().any(|orphan| orphan.overlaps(span))
        && log.vector().get(span.stream) < span.first
        && orphans
            .segments()
            .all(|(offset, _)| segment_at(disk, offset).is_some_and(|it| it.updates.iter().all(|it| is_in_log(it))))
}
