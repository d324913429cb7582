//! What the segments on one direction of a link have taught, and the coding of the next one against that.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::{Span, Stream, VersionVector};
use floodline_fleet::Signature;
use floodline_record::{Coder, Digests, Update, Writer, unpack};
use serde::{Deserialize, Serialize};

use super::names::{Names, Shortened};
use crate::segment::Runs;
use crate::signed_past::WriterSignature;
use crate::{Chain, Form, PreviousHash, Proof, Sealed, Segment};

/// About what it takes to remember one writer's name or the end of its chain, and one stream.
const WRITER_BYTES: usize = 40;
const STREAM_BYTES: usize = 80;

/// A [`Sealed`] without its span, and without what the model predicts.
#[derive(Serialize, Deserialize)]
pub(super) struct Abridged {
    known_needs: Shortened,
    other_needs: VersionVector,
    /// Missing if it is the head of the stream's last core.
    pub before: Option<Chain>,
    signature: Signature,
    /// The runs that start where their writers' last runs ended, by their numbers.
    pub tied_runs: Vec<(u32, WriterSignature)>,
    other_runs: Vec<Proof>,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    /// The entries of a core's past that its `form` leaves out: streams, and then writers.
    known_past: (Shortened, Shortened),
    form: Form,
}

#[derive(Default)]
pub(super) struct Model {
    coder: Coder,
    /// The head of each writer's hash chain.
    ties: BTreeMap<Writer, PreviousHash>,
    streams: Names<Stream>,
    writers: Names<Writer>,
    /// The head of each stream's chain, if its last segment was a core.
    heads: BTreeMap<Stream, Chain>,
    peak_bytes: usize,
}

/// The segment and what its coder did with digests, if it can go as a delta. An edition's signatures cover its packed bytes,
/// and what is packed as columns is too bulky for a model.
pub(super) fn codable(stored: &[u8]) -> Option<(Sealed, Digests)> {
    let sealed = decode(stored).filter(|it: &Sealed| !matches!(it.form, Form::Edition(_)))?;
    Coder::digests_of(&sealed.packed).map(|digests| (sealed, digests))
}

impl Model {
    /// The model that has learnt just this stored segment.
    pub fn primed(stored: &[u8]) -> Option<Self> {
        let ((sealed, _), mut model) = (codable(stored)?, Self::default());
        let updates = model.coder.decode(&sealed.packed).ok()?;
        model.follow_runs(&sealed.form, &updates, |number, _| Some(sealed.runs.get(number as usize)?.before))?;
        model.note_writers(&updates);
        model.note(&sealed);
        Some(model)
    }

    /// About the most memory that it has taken. Both ends get the same figure. The sender also has an index of its words,
    /// which takes up to half as much again.
    pub fn bytes(&self) -> usize {
        self.peak_bytes
    }

    /// Codes a segment, which is stored as `stored`. After a failure the model is of no further use.
    pub fn abridge(&mut self, checks: &Checks, (sealed, digests): (Sealed, Digests), stored: &[u8]) -> Option<Vec<u8>> {
        let opened = Segment::recall(stored, checks);
        let unpacked = if opened.is_some() { Vec::new() } else { unpack(&sealed.packed).ok()? };
        let updates = Vec::from_iter(opened.iter().flat_map(|it| &it.updates).map(Arc::as_ref).chain(&unpacked));
        let packed = self.coder.encode(updates.iter().copied(), digests);

        let (mut tied_runs, mut other_runs) = (Vec::new(), Vec::new());
        self.note_writers(updates.iter().copied());
        self.follow_runs(&sealed.form, updates, |number, expected| {
            let run = sealed.runs.get(number as usize)?;
            if expected == Some(run.before) {
                tied_runs.push((number, run.signature.clone()));
            } else {
                other_runs.push(run.clone());
            }
            Some(run.before)
        })?;

        let (mut other_needs, mut form, mut known_past) =
            (sealed.needs.clone(), sealed.form.clone(), Default::default());
        let known_needs = self.streams.shorten(&mut other_needs)?;
        if let Form::Core(vouchers) = &mut form {
            let past = vouchers.past_mut();
            known_past = (self.streams.shorten(&mut past.base)?, self.writers.shorten(&mut past.updates)?);
        }

        let before = Some(sealed.proof.before).filter(|&before| self.head_of(sealed.span.stream) != Some(before));
        self.note(&sealed);
        let signature = sealed.proof.signature;
        Some(encode(&Abridged {
            known_needs,
            other_needs,
            before,
            signature,
            tied_runs,
            other_runs,
            packed,
            known_past,
            form,
        }))
    }

    /// Undoes [`Self::abridge`], except that the segment's updates stay packed by this model. It is safe on any bytes.
    pub fn expand(&mut self, span: Span, abridged: &[u8]) -> Option<(Sealed, Vec<Update>)> {
        let Abridged {
            known_needs,
            other_needs: mut needs,
            before,
            signature,
            tied_runs,
            other_runs,
            packed,
            known_past,
            mut form,
        } = decode(abridged)?;
        let updates = self.coder.decode(&packed).ok().filter(|updates| span.length() == Some(updates.len()))?;
        let (mut runs, mut tied, mut others) = (Vec::new(), tied_runs.into_iter().peekable(), other_runs.into_iter());
        self.follow_runs(&form, &updates, |number, expected| {
            runs.push(match tied.next_if(|(tied, _)| *tied == number) {
                Some((_, signature)) => Proof { before: expected?, signature },
                None => others.next()?,
            });
            runs.last().map(|run| run.before)
        })?;
        let proof = Proof { before: before.or(self.head_of(span.stream))?, signature };
        self.note_writers(&updates);
        self.streams.restore(&known_needs, &mut needs)?;
        if let Form::Core(vouchers) = &mut form {
            self.streams.restore(&known_past.0, &mut vouchers.past_mut().base)?;
            self.writers.restore(&known_past.1, &mut vouchers.past_mut().updates)?;
        }
        let sealed = Sealed { span, needs, proof, runs, packed, form };
        self.note(&sealed);
        Some((sealed, updates))
    }

    fn head_of(&self, stream: Stream) -> Option<Chain> {
        self.heads.get(&stream).copied()
    }

    fn note_writers<'a>(&mut self, updates: impl IntoIterator<Item = &'a Update>) {
        updates.into_iter().for_each(|update| self.writers.note(update.id.writer, update.id.seq));
    }

    /// Learns the positions that a segment names, once its updates have been coded.
    fn note(&mut self, sealed: &Sealed) {
        let Span { stream, last, .. } = sealed.span;
        sealed.needs.iter().chain([(stream, last)]).for_each(|(stream, n)| self.streams.note(stream, n));
        match &sealed.form {
            Form::Core(vouchers) => self.heads.insert(stream, vouchers.head()),
            _ => self.heads.remove(&stream),
        };
        let names = WRITER_BYTES * (self.ties.len() + self.writers.len()) + STREAM_BYTES * self.streams.len();
        self.peak_bytes = self.peak_bytes.max(self.coder.bytes() + names);
    }

    /// Extends each writer's hash chain. `start` is given each run's number and the end of its writer's last run, and returns
    /// the hash that the run starts from. A core has no runs.
    fn follow_runs<'a>(
        &mut self,
        form: &Form,
        updates: impl IntoIterator<Item = &'a Update>,
        mut start: impl FnMut(u32, Option<PreviousHash>) -> Option<PreviousHash>,
    ) -> Option<()> {
        let (mut numbers, mut begun) = (Runs::default(), 0);
        for update in updates.into_iter().take_while(|_| form.is_whole()) {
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
