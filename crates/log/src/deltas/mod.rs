//! A *delta* is a segment or a core that is coded against the earlier ones of its stream, in about a third fewer bytes.
//!
//! It exists only on a link. The receiver turns it back into the stored bytes, which decode alone, and verifies those as
//! usual. Nothing here is stored or trusted, and a device that cannot restore a delta asks for the segment whole.
//! See journal/edition-coding.md.

mod codec;
mod skeleton;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::decode;
use floodline_context::version::{Position, Span, Stream, VersionVector};
use floodline_context::workers::{Job, Workers};
use floodline_disk::{Disk, Table};
use floodline_fleet::Role;
use floodline_record::Update;

use self::codec::{Delta, Restored};
use self::window::{Form, Prepared, Window};
use super::{Log, Offset};

/// A stream's model starts afresh with the segment that holds each multiple of this many places. That is five days of a
/// district of 100 camps, and the most of one stream that a restart must code again.
const WINDOW_PLACES: u32 = 1 << 18;
/// The most memory for models and deltas. Twenty districts of a hundred camps need about 300 MB.
const MAX_BYTES: u64 = 384 << 20;
/// After a restart, streams that have been silent for this long are not worth learning again.
const SILENT_FOR_S: i64 = 5 * 86_400;
/// The most streams that a device asks to be sent whole, so that the list stays small on the air.
const MAX_REFUSED: usize = 32;

#[derive(Default)]
pub struct Deltas {
    /// Zero on a device that uses no deltas.
    budget: usize,
    /// The fleet has several districts, so the models learn only what a segment and its core have in common.
    of_skeletons: bool,
    bytes: usize,
    /// By the position at which the model starts, each with the value of `additions` when it last grew.
    windows: BTreeMap<Position, (u64, Window)>,
    additions: u64,
    /// The streams of which a delta could not be restored, the latest last.
    refused: VecDeque<Stream>,
    /// The offset from which the log is still to be learnt after a restart.
    unlearnt: Option<Offset>,
    /// The segment before that, while it is being learnt.
    relearning: Option<Job<Conversion>>,
}

/// A segment on its way from one form to the other.
pub struct Conversion {
    span: Span,
    bytes: Vec<u8>,
    is_delta: bool,
    /// Missing unless another thread has done the work.
    prepared: Option<Prepared>,
}

impl Conversion {
    fn form<'a>(&'a self, updates: Option<&'a [&'a Update]>) -> Form<'a> {
        if self.is_delta { Form::Delta(&self.bytes) } else { Form::Stored(&self.bytes, updates) }
    }
}

/// The position at which the model of the segment that ends at `end` starts.
fn window_of(end: Position) -> Position {
    Position { n: end.n.saturating_sub(1) / WINDOW_PLACES * WINDOW_PLACES + 1, ..end }
}

/// The span and dependencies that a delta claims.
pub fn delta_header(delta: &[u8]) -> Option<(Span, VersionVector)> {
    decode(delta).map(|Delta { sealed, .. }| (sealed.span, sealed.needs))
}

impl Deltas {
    /// A handheld has no memory for the models, so it sends and takes whole segments.
    pub fn new(role: Role, disk_capacity: u64, has_log: bool) -> Self {
        let budget = if role == Role::Handheld { 0 } else { MAX_BYTES.min(disk_capacity / 2) as usize };
        Self { budget, unlearnt: (budget > 0 && has_log).then_some(0), ..Self::default() }
    }

    /// The fleet has several districts from now on. Returns whether that is news, in which case the log is learnt again.
    pub fn expect_cores(&mut self, has_log: bool) -> bool {
        let is_news = !self.of_skeletons;
        if is_news {
            std::mem::take(&mut self.windows).into_values().for_each(|(_, window)| window.discard());
            let unlearnt = (self.budget > 0 && has_log).then_some(0);
            *self = Self { budget: self.budget, of_skeletons: true, unlearnt, ..Self::default() };
        }
        is_news
    }

    pub fn is_learning(&self) -> bool {
        self.unlearnt.is_some()
    }

    /// The streams that must be sent whole, or nothing if all must.
    pub fn accepted_except(&self) -> Option<Vec<Stream>> {
        (self.budget > 0 && !self.is_learning()).then(|| self.refused.iter().copied().collect())
    }

    /// The delta of the `segment` that has this span.
    pub fn get(&self, checks: &Checks, span: Span, segment: &[u8]) -> Option<Vec<u8>> {
        let delta = self.noted(span).filter(|delta| !delta.is_empty())?;
        if self.of_skeletons { skeleton::dress_delta(checks, delta, segment) } else { Some(delta.to_vec()) }
    }

    fn noted(&self, span: Span) -> Option<&[u8]> {
        self.windows.get(&window_of(span.end()))?.1.delta(span)
    }

    /// Learns from a segment that has entered the log.
    pub fn note<'a>(&mut self, checks: &Checks, span: Span, segment: &[u8], updates: impl Iterator<Item = &'a Update>) {
        if self.budget > 0 && self.noted(span).is_none() {
            self.add(checks, span, Form::Stored(segment, Some(&Vec::from_iter(updates))), None);
        }
    }

    /// As `note`, up to `finish`. Nothing if the segment has been learnt already.
    pub fn begin_learning(
        &self,
        checks: &Checks,
        workers: &Workers,
        span: Span,
        segment: &[u8],
        updates: Option<&[Arc<Update>]>,
    ) -> Option<Job<Conversion>> {
        self.noted(span).is_none().then(|| self.begin(checks, workers, span, Form::Stored(segment, None), updates))
    }

    /// Starts on a peer's delta, unless its stream is refused.
    pub fn begin_restoring(
        &self,
        checks: &Checks,
        workers: &Workers,
        span: Span,
        delta: &[u8],
    ) -> Option<Job<Conversion>> {
        (!self.refused.contains(&span.stream)).then(|| self.begin(checks, workers, span, Form::Delta(delta), None))
    }

    fn begin(
        &self,
        checks: &Checks,
        workers: &Workers,
        span: Span,
        form: Form,
        updates: Option<&[Arc<Update>]>,
    ) -> Job<Conversion> {
        let (Form::Stored(bytes, _) | Form::Delta(bytes)) = form;
        let conversion =
            Conversion { span, bytes: bytes.to_vec(), is_delta: matches!(form, Form::Delta(_)), prepared: None };
        let Some(kept) = self.steps_before(span).filter(|_| workers.take_on(span)) else {
            return Job::Done(conversion);
        };
        let (checks, updates, empty) = (checks.clone(), updates.map(<[_]>::to_vec), Window::new(self.of_skeletons));
        let prepare = self.windows.get(&window_of(span.end())).map_or(&empty, |(_, window)| window).prepare(kept);
        workers.start(span, move || {
            let updates = updates.as_ref().map(|updates| Vec::from_iter(updates.iter().map(Arc::as_ref)));
            Conversion { prepared: Some(prepare(&checks, span, conversion.form(updates.as_deref()))), ..conversion }
        })
    }

    /// Returns the stored bytes of a peer's delta. If they cannot be made, the stream is refused until its model works again.
    pub fn finish(&mut self, checks: &Checks, mut conversion: Conversion) -> Option<Restored> {
        let (span, prepared) = (conversion.span, conversion.prepared.take());
        if !conversion.is_delta && self.noted(span).is_some() {
            return Some(Restored { bytes: conversion.bytes, updates: None });
        }
        let segment = self.add(checks, span, conversion.form(None), prepared);
        if segment.is_none() && conversion.is_delta {
            if self.refused.len() == MAX_REFUSED {
                self.refused.pop_front();
            }
            self.refused.push_back(span.stream);
        }
        segment
    }

    /// How many segments of its window come before `span`, if they are all here.
    fn steps_before(&self, span: Span) -> Option<usize> {
        let start = window_of(span.end());
        if self.budget == 0 || span.first == 0 || span.first > span.last {
            None
        } else if span.first <= start.n {
            Some(0)
        } else {
            self.windows.get(&start)?.1.steps_before(span)
        }
    }

    fn add(&mut self, checks: &Checks, span: Span, form: Form, prepared: Option<Prepared>) -> Option<Restored> {
        let (kept, start) = (self.steps_before(span)?, window_of(span.end()));
        let (_, mut window) = self.windows.remove(&start).unwrap_or_else(|| (0, Window::new(self.of_skeletons)));
        self.bytes -= window.bytes();
        let segment = window.add(checks, kept, span, form, prepared);
        if segment.is_some() {
            self.refused.retain(|&stream| stream != span.stream);
        }
        if window.bytes() > 0 {
            (self.bytes, self.additions) = (self.bytes + window.bytes(), self.additions + 1);
            self.windows.insert(start, (self.additions, window));
        }
        while self.bytes > self.budget
            && let Some((&stalest, _)) = self.windows.iter().min_by_key(|(_, (grown, _))| grown)
            && let Some((_, window)) = self.windows.remove(&stalest)
        {
            self.bytes -= window.bytes();
            window.discard();
        }
        segment
    }
}

impl Log {
    /// Learns one more of the segments that were in the log at the start.
    pub fn relearn_segment(&mut self, disk: &dyn Disk, workers: &Workers) {
        let job = self.deltas.relearning.take().or_else(|| self.begin_relearning(disk, workers));
        match job.map(Job::finish) {
            Some(Ok(conversion)) => _ = self.deltas.finish(&self.checks, conversion),
            Some(Err(job)) => self.deltas.relearning = Some(job),
            None => {}
        }
    }

    fn begin_relearning(&mut self, disk: &dyn Disk, workers: &Workers) -> Option<Job<Conversion>> {
        let from = self.deltas.unlearnt?;
        let silent_since = self.wall.unwrap_or_default().0.saturating_sub(SILENT_FOR_S);
        let is_useful = |span: Span| {
            let end = Position { stream: span.stream, n: self.vector.get(span.stream) };
            window_of(span.end()) == window_of(end)
                && self.last_written(span.stream).0 >= silent_since
                && self.deltas.steps_before(span).is_some()
        };
        let next = self.items_from(from).find(|(_, item)| item.sealed && is_useful(item.span));
        let next = next.map(|(offset, item)| (offset, item.span));
        self.deltas.unlearnt = next.map(|(offset, _)| offset + 1);
        let (offset, span) = next?;
        self.deltas.begin_learning(
            &self.checks,
            workers,
            span,
            &disk.get(Table::Segments, &offset.to_be_bytes())?,
            None,
        )
    }
}
