//! What the segments on one direction of a link have taught, and the coding of the next one against that.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::{Position, Span, Stream, VersionVector};
use floodline_fleet::Signature;
use floodline_record::{Coder, Digests, Update, Writer, unpack};
use serde::{Deserialize, Serialize};

use crate::segment::Runs;
use crate::signed_past::WriterSignature;
use crate::{Chain, Form, PreviousHash, Proof, Sealed, Segment};

/// About what it takes to remember the end of one writer's chain, and one stream.
const TIE_BYTES: usize = 40;
const STREAM_BYTES: usize = 80;

/// A [`Sealed`] without its span, and without what the model predicts.
#[derive(Serialize, Deserialize)]
pub(super) struct Abridged {
    /// The needs in streams that the model knows: each stream's number, and the distance from where it was last named.
    known_needs: Vec<(u32, i32)>,
    other_needs: VersionVector,
    /// Missing if it is the head of the stream's last core.
    pub before: Option<Chain>,
    signature: Signature,
    /// The runs that start where their writers' last runs ended, by their numbers.
    pub tied_runs: Vec<(u32, WriterSignature)>,
    other_runs: Vec<Proof>,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    form: Form,
}

struct KnownStream {
    last_named: Position,
    head: Option<Chain>,
}

#[derive(Default)]
pub(super) struct Model {
    coder: Coder,
    /// The head of each writer's hash chain.
    ties: BTreeMap<Writer, PreviousHash>,
    streams: Vec<KnownStream>,
    stream_numbers: BTreeMap<Stream, u32>,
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
        self.follow_runs(&sealed.form, updates, |number, expected| {
            let run = sealed.runs.get(number as usize)?;
            if expected == Some(run.before) {
                tied_runs.push((number, run.signature.clone()));
            } else {
                other_runs.push(run.clone());
            }
            Some(run.before)
        })?;

        let (mut known_needs, mut other_needs) = (Vec::new(), sealed.needs.clone());
        other_needs.retain(|stream, n| {
            let number = self.stream_numbers.get(&stream).filter(|_| n > 0);
            let distance = |&number: &u32| (number, n.wrapping_sub(self.streams[number as usize].last_named.n) as i32);
            known_needs.extend(number.map(distance));
            number.is_none()
        });
        // The receiver would blame this device for any odd vector that a hub has signed, and that did not come back the same.
        self.needs(&known_needs, other_needs.clone()).filter(|needs| encode(needs) == encode(&sealed.needs))?;

        let before = Some(sealed.proof.before).filter(|&before| self.head_of(sealed.span.stream) != Some(before));
        self.note(&sealed);
        let Sealed { proof: Proof { signature, .. }, form, .. } = sealed;
        Some(encode(&Abridged { known_needs, other_needs, before, signature, tied_runs, other_runs, packed, form }))
    }

    /// Undoes [`Self::abridge`], except that the segment's updates stay packed by this model. It is safe on any bytes.
    pub fn expand(&mut self, span: Span, abridged: &[u8]) -> Option<(Sealed, Vec<Update>)> {
        let Abridged { known_needs, other_needs, before, signature, tied_runs, other_runs, packed, form } =
            decode(abridged)?;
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
        let sealed = Sealed { span, needs: self.needs(&known_needs, other_needs)?, proof, runs, packed, form };
        self.note(&sealed);
        Some((sealed, updates))
    }

    fn needs(&self, known: &[(u32, i32)], mut needs: VersionVector) -> Option<VersionVector> {
        let position = |&(number, distance): &(u32, i32)| {
            let Position { stream, n } = self.streams.get(number as usize)?.last_named;
            Some((stream, n.wrapping_add_signed(distance)))
        };
        needs.merge(&known.iter().map(position).collect::<Option<_>>()?);
        Some(needs)
    }

    fn head_of(&self, stream: Stream) -> Option<Chain> {
        self.streams[*self.stream_numbers.get(&stream)? as usize].head
    }

    /// Learns the positions that a segment names, once its updates have been coded.
    fn note(&mut self, sealed: &Sealed) {
        sealed.needs.iter().for_each(|(stream, n)| _ = self.name(Position { stream, n }));
        self.name(sealed.span.end()).head = if let Form::Core(it) = &sealed.form { Some(it.head()) } else { None };
        let bytes = self.coder.bytes() + TIE_BYTES * self.ties.len() + STREAM_BYTES * self.streams.len();
        self.peak_bytes = self.peak_bytes.max(bytes);
    }

    fn name(&mut self, position: Position) -> &mut KnownStream {
        let number = *self.stream_numbers.entry(position.stream).or_insert(self.streams.len() as u32) as usize;
        if number == self.streams.len() {
            self.streams.push(KnownStream { last_named: position, head: None });
        }
        self.streams[number].last_named = position;
        &mut self.streams[number]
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
