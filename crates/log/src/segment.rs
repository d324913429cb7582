//! A segment: the summaries of a span of one stream, sealed once and never changed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::rows::{decode, encode};
use floodline_context::version::{Span, VersionVector};
use floodline_membership::Membership;
use floodline_record::{MAX_PACKED, MAX_PACKED_WEIGHT, Update, UpdateId, Writer, pack_adaptive, unpack};
use serde::{Deserialize, Serialize};

use super::entry::{Chain, Entry, Proof, StreamProof};
use super::form::Form;
use super::signed_past::WriterSignature;
use crate::seen::Seen;

/// Ordinary summaries stay far below this. Bulky ones are split, so that a nearly full device can take some.
const MAX_SEGMENT_BYTES: usize = 64 << 10;
/// An ordinary summary weighs well under this.
const BULKY_WEIGHT: usize = 1 << 10;
/// Coding this much of a bulky batch shows about how many of its entries will overfill a segment.
const TRIAL_WEIGHT: usize = MAX_SEGMENT_BYTES;

/// A segment as it is stored and sent. It proves itself: no other segment is needed to verify it.
#[derive(Serialize, Deserialize)]
pub struct Sealed {
    pub span: Span,
    /// What its first entry needs. A segment ends wherever a later entry needs more, so that no two
    /// segments can wait for each other.
    pub needs: VersionVector,
    pub proof: StreamProof,
    /// One for each run of consecutive updates by one writer, in the order in which the runs begin.
    pub runs: Vec<Proof>,
    #[serde(with = "serde_bytes")]
    pub packed: Vec<u8>,
    pub form: Form,
}

impl Sealed {
    /// The head of each update's writer's chain. `segment` must be the contents of this one, which is whole and verified.
    pub fn writers_heads(&self, segment: &Segment) -> Vec<Chain> {
        let (mut numbers, mut runs) = (Runs::default(), Vec::from_iter(self.runs.iter().map(|run| run.before)));
        let extend = |update: &Arc<Update>| {
            let run = &mut runs[numbers.of(update.id)];
            let head = run.written(update);
            *run = head.as_previous();
            head
        };
        segment.updates.iter().map(extend).collect()
    }

    /// The stream's chain after the same.
    pub fn head_after(&self, segment: &Segment) -> Chain {
        self.proof.before.after(&self.needs, &self.writers_heads(segment))
    }

    /// The contents, given what `packed` decodes to.
    pub(super) fn open(&self, updates: Vec<Update>) -> Option<Segment> {
        match &self.form {
            Form::Whole | Form::Endorsed(_) | Form::Vouched(_) => {
                Some(Segment::new(self.span, self.needs.clone(), &self.runs, updates))
            }
            Form::Core(vouchers) => vouchers.open(self.span, self.needs.clone(), updates),
            Form::Edition(imprint) => imprint.open(self, updates),
        }
    }
}

#[derive(Clone)]
pub struct Segment {
    pub span: Span,
    pub needs: VersionVector,
    pub updates: Vec<Arc<Update>>,
    /// The updates that are their writers' first.
    pub firsts: BTreeSet<UpdateId>,
    /// The spans whose updates it has without their writers' signatures: none for a whole segment, its own for a core, and
    /// several camps' for an edition.
    pub cut: Vec<Span>,
    /// What its writers have signed that its updates depend on. Some of that may be in the segment.
    pub past: Seen,
}

/// Numbers the runs of a sequence of updates.
#[derive(Default)]
pub struct Runs {
    open: BTreeMap<Writer, (u32, usize)>,
    count: usize,
}

impl Runs {
    pub fn of(&mut self, id: UpdateId) -> usize {
        let run = match self.open.get(&id.writer) {
            Some(&(seq, run)) if seq.checked_add(1) == Some(id.seq) => run,
            _ => {
                self.count += 1;
                self.count - 1
            }
        };
        self.open.insert(id.writer, (id.seq, run));
        run
    }
}

/// What these runs of updates depend on. Nothing if some run does not spell that out, which verifying refuses.
pub(super) fn past_of(runs: &[Proof], updates: &[Update]) -> Option<Seen> {
    let (mut numbers, mut lengths, mut past) = (Runs::default(), vec![0; runs.len()], Seen::default());
    for update in updates {
        *lengths.get_mut(numbers.of(update.id))? += 1;
    }
    for (run, length) in runs.iter().zip(lengths) {
        if let Some(signed) = run.past() {
            signed.add_to(&mut past, length, run.before.is_start())?;
        }
    }
    Some(past)
}

/// How many of `entries`, which are of one stream and in order, go in the next segment.
fn next_segment(entries: &[Entry]) -> usize {
    let mut weight = 0;
    let mut chains = BTreeMap::new();
    let mut chain = None;
    let fits = |index: &usize| {
        let entry = &entries[*index];
        let (write, id) = (&entry.write, entry.write.update.id);
        weight += write.update.weight();
        // A device that signs two histories must not be able to spoil a segment for everyone in it.
        let previous = chains.insert(id.writer, (id.seq, write.head().as_previous(), &write.proof.signature));
        let previous = previous.filter(|(seq, ..)| seq.wrapping_add(1) == id.seq);
        let covers_its_run = previous.is_none_or(|(.., signature)| write.proof.signature.can_cover(signature));
        let forked = previous.is_some_and(|(_, head, _)| head != write.proof.before)
            || chain.replace(entry.head()).is_some_and(|head| head != entry.proof.before);
        let follows = entry.position.n - entries[0].position.n == *index as u32;
        *index == 0 || (follows && entry.needs.is_empty() && weight <= MAX_PACKED_WEIGHT && !forked && covers_its_run)
    };
    (0..entries.len().min(MAX_PACKED)).take_while(fits).count()
}

/// Finding where the next segment ends, by one trial coding at a time. Every release must find the same end.
pub struct Cutting {
    /// How many entries may fit.
    count: usize,
    weight: usize,
    /// Bulky entries may fill dozens of segments, and coding them all for each one would take quadratic time. So only this
    /// many are tried at first.
    few: Option<usize>,
}

impl Cutting {
    pub fn new(entries: &[Entry]) -> Self {
        let count = next_segment(entries);
        let weight: usize = entries[..count].iter().map(|entry| entry.write.update.weight()).sum();
        Self { count, weight, few: Some((count * TRIAL_WEIGHT).div_ceil(weight)) }
    }

    /// `entries` are those that it began with. In the end it gives what [`Segment::seal_next`] does.
    pub fn step(&mut self, entries: &[Entry]) -> Option<(usize, Vec<u8>)> {
        self.few = self.few.filter(|few| self.weight > self.count * BULKY_WEIGHT && 2 * few < self.count);
        let tried = self.few.unwrap_or(self.count);
        let bytes = Segment::seal(&entries[..tried]);
        if self.few.is_none() && (bytes.len() <= MAX_SEGMENT_BYTES || tried == 1) {
            return Some((tried, bytes));
        } else if bytes.len() > MAX_SEGMENT_BYTES {
            self.count = (tried * MAX_SEGMENT_BYTES / bytes.len() * 3 / 4).max(1);
        }
        self.few = self.few.map(|few| (few * MAX_SEGMENT_BYTES * 5 / 4).div_ceil(bytes.len()));
        None
    }
}

impl From<&Entry> for Segment {
    fn from(Entry { write, position, needs, .. }: &Entry) -> Self {
        Self::new((*position).into(), needs.clone(), std::slice::from_ref(&write.proof), vec![write.update.clone()])
    }
}

impl Segment {
    pub fn new(span: Span, needs: VersionVector, runs: &[Proof], updates: Vec<Update>) -> Self {
        let (mut numbers, mut firsts) = (Runs::default(), BTreeSet::new());
        for id in updates.iter().map(|update| update.id) {
            let next = numbers.count;
            if numbers.of(id) == next && runs.get(next).is_some_and(|run| run.before.is_start()) {
                firsts.insert(id);
            }
        }
        let past = past_of(runs, &updates).unwrap_or_default();
        Self { span, needs, updates: updates.into_iter().map(Arc::new).collect(), firsts, cut: Vec::new(), past }
    }

    /// Seals the first of `entries`, and says how many. Any device that holds them makes the same bytes.
    pub fn seal_next(entries: &[Entry]) -> (usize, Vec<u8>) {
        let mut cutting = Cutting::new(entries);
        loop {
            if let Some(sealed) = cutting.step(entries) {
                return sealed;
            }
        }
    }

    fn seal(entries: &[Entry]) -> Vec<u8> {
        let (first, last) = (&entries[0], &entries[entries.len() - 1]);
        let (mut numbers, mut runs) = (Runs::default(), Vec::<(_, Vec<_>)>::new());
        for Entry { write, .. } in entries {
            match runs.get_mut(numbers.of(write.update.id)) {
                Some((_, signatures)) => signatures.push(&write.proof.signature),
                None => runs.push((write.proof.before, vec![&write.proof.signature])),
            }
        }
        let runs = runs.iter().map(|(before, signatures)| Proof {
            before: *before,
            signature: WriterSignature::of_run(signatures, before.is_start()),
        });
        encode(&Sealed {
            span: Span { stream: first.position.stream, first: first.position.n, last: last.position.n },
            needs: first.needs.clone(),
            proof: Proof { before: first.proof.before, signature: last.proof.signature },
            runs: runs.collect(),
            packed: pack_adaptive(entries.iter().map(|entry| &entry.write.update)),
            form: Form::Whole,
        })
    }

    /// Opens a segment from this device's own disk, which was verified when it came.
    pub fn reopen(bytes: &[u8]) -> Option<Self> {
        let sealed: Sealed = decode(bytes)?;
        sealed.open(unpack(&sealed.packed).ok()?)
    }

    /// The same, unless it is a core or an edition. Another replica in the process may have opened it already.
    pub fn reopen_whole(bytes: &[u8], checks: &Checks) -> Option<Arc<Self>> {
        decode::<Sealed>(bytes).filter(|sealed| sealed.form.is_whole())?;
        Self::recall(bytes, checks).or_else(|| Self::reopen(bytes).map(Arc::new))
    }

    /// Whether the certificates of its hub and its writers are known. A core or an edition has neither's signature.
    pub fn has_known_signers(&self, membership: &Membership) -> bool {
        let mut signers = self.updates.iter().map(|it| it.id.writer.device).chain([self.span.stream.0.device]);
        !self.cut.is_empty() || signers.all(|device| membership.get(device).is_some())
    }

    /// Each update with its position's number.
    pub fn entries(&self) -> impl Iterator<Item = (u32, &Update)> {
        (self.span.first..=self.span.last).zip(self.updates.iter().map(Arc::as_ref))
    }
}

#[cfg(test)]
mod tests {
    use floodline_context::version::{Position, Stream};
    use floodline_record::{Action, Change, Json, Kind, Target, Timestamp};

    use super::*;
    use crate::{Handed, PreviousHash, Write};

    /// How release 0.3.0 cut a segment. Its keepers seal the same entries as a later hub.
    fn cut_as_released(entries: &[Entry]) -> (usize, Vec<u8>) {
        let shrunk = |count: usize, bytes: usize| (count * 65_536 / bytes * 3 / 4).max(1);
        let mut count = next_segment(entries);
        let weight: usize = entries[..count].iter().map(|entry| entry.write.update.weight()).sum();
        let mut few = (count * 65_536).div_ceil(weight);
        while weight > count * 1024 && 2 * few < count {
            let bytes = Segment::seal(&entries[..few]).len();
            if bytes > 65_536 {
                count = shrunk(few, bytes);
            }
            few = (few * 65_536 * 5 / 4).div_ceil(bytes);
        }
        loop {
            let bytes = Segment::seal(&entries[..count]);
            if bytes.len() <= 65_536 || count == 1 {
                return (count, bytes);
            }
            count = shrunk(count, bytes.len());
        }
    }

    /// Each is another writer's first update, with that many short values that hardly compress.
    fn entries(count: u32, values: usize) -> Vec<Entry> {
        let (secret, mut chain) = ([0; 32].into(), Chain::default());
        let entry = |n: u32| {
            let change = |field: usize| {
                let text = blake3::hash(&encode(&(n, field))).to_hex()[..32].to_string();
                Change {
                    field: format!("f{field:03}").into(),
                    action: Action::Set(Json::new(&text.into())),
                    absorbed: 0,
                }
            };
            let update = Update {
                id: UpdateId { writer: Writer { incarnation: n, ..Writer::default() }, seq: 1 },
                at: Timestamp(0),
                target: Target::Create { kind: Kind::Person, about: None },
                changes: (0..values).map(change).collect(),
                replaces: Vec::new(),
                body: None,
            };
            let (needs, witnesses, seen, after) = Default::default();
            let handed = Handed {
                write: Write::sign(&secret, PreviousHash::default(), update, None),
                needs,
                witnesses,
                seen,
                after,
            };
            let entry = Entry::sign(
                &secret,
                chain,
                Position { stream: Stream::default(), n },
                VersionVector::default(),
                handed,
            );
            chain = entry.head();
            entry
        };
        (1..=count).map(entry).collect()
    }

    #[test]
    fn a_segment_that_is_cut_in_steps_ends_where_release_0_3_0_ends_it() {
        for (count, values) in [(10, 1), (1500, 2), (600, 9), (400, 30), (60, 200)] {
            let entries = entries(count, values);
            let (taken, bytes) = Segment::seal_next(&entries);
            assert_eq!(taken < entries.len(), count > 10);
            assert!((taken, bytes) == cut_as_released(&entries), "{count} entries of {values} values");
        }
    }
}
