//! What a write depends on, under its writer's signature, so that no carrier or hub can have it shown sooner.
//!
//! A past has two names, and either will do: a frontier of positions, and the ids of what the writer had shown. The writer
//! signs a hash of each. A segment spells out one name for each run and keeps only the hash of the other, and every log
//! checks that name before it takes the segment.
//!
//! A run keeps only its last signature. That covers the whole run, since a frontier implies the writer's earlier ones, and
//! the ids are a hash chain. See journal/bugs/carrier-strips-a-writes-past.md.

use std::fmt;

use floodline_context::version::{Stream, VersionVector};
use floodline_fleet::Signature;
use floodline_record::UpdateId;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Chain, Log, PreviousHash};
use crate::seen::Seen;

/// A hub goes by a frontier of this many streams even if the ids are fewer, since each change to the ids ends a segment.
const SHORT_FRONTIER: usize = 2;
/// The same, if going by the ids is sure to end a segment. A frontier of this many streams takes about as much as that costs.
const SHORTER_THAN_A_SEGMENT: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedPast {
    positions: Positions,
    ids: Ids,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Positions {
    /// The past goes by this name.
    Named(VersionVector),
    Hashed(PreviousHash),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Ids {
    Named(ShownChain),
    Hashed(PreviousHash),
}

/// What a writer had shown before each of its writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShownChain {
    /// Its device's last write before this writer's first.
    follows: Option<UpdateId>,
    /// Stands for the writes before those in `latest`.
    earlier: PreviousHash,
    latest: Vec<Seen>,
}

fn hash(contents: &impl Serialize) -> PreviousHash {
    Chain::of(contents).as_previous()
}

impl ShownChain {
    pub fn following(follows: Option<UpdateId>) -> Self {
        Self { follows, ..Self::default() }
    }

    fn folded(&self) -> Self {
        let earlier = self.latest.iter().fold(self.earlier, |earlier, seen| hash(&("shown", earlier, seen)));
        Self { follows: self.follows, earlier, latest: Vec::new() }
    }
}

impl SignedPast {
    pub fn new(chain: &ShownChain, mut needs: VersionVector, mut seen: Seen) -> Self {
        needs.retain(|_, n| n > 0);
        seen.base.retain(|_, n| n > 0);
        seen.updates.retain(|_, n| n > 0);
        Self {
            positions: Positions::Named(needs),
            ids: Ids::Named(ShownChain { latest: vec![seen], ..chain.folded() }),
        }
    }

    /// What the writer signs.
    pub(super) fn hashes(&self) -> [PreviousHash; 2] {
        let positions = match &self.positions {
            Positions::Named(needs) => hash(needs),
            &Positions::Hashed(hash) => hash,
        };
        match &self.ids {
            Ids::Named(chain) => [positions, hash(&chain.folded())],
            &Ids::Hashed(ids) => [positions, ids],
        }
    }

    fn chain(&self) -> Option<&ShownChain> {
        if let Ids::Named(chain) = &self.ids { Some(chain) } else { None }
    }

    fn goes_by_positions(&self) -> bool {
        matches!(self.positions, Positions::Named(_))
    }

    /// What the writer's next write goes on from.
    pub fn next_chain(&self) -> ShownChain {
        self.chain().map(ShownChain::folded).unwrap_or_default()
    }

    /// For a single write: both names of its past, and the write that its writer's first one follows. Nothing if both are
    /// missing, or one is padded with entries that any log would meet.
    pub(super) fn of_one_write(&self) -> Option<(VersionVector, Seen, Option<UpdateId>)> {
        let needs = match &self.positions {
            Positions::Named(needs) => needs,
            // No device has the number 0, so no log meets this.
            Positions::Hashed(_) => &VersionVector::from_iter([(Stream::default(), 1)]),
        };
        let seen = match &self.chain()?.latest[..] {
            [] if self.goes_by_positions() => Seen::everything_in(needs),
            [seen] => seen.clone(),
            _ => return None,
        };
        let is_padded =
            needs.iter().chain(seen.base.iter()).any(|(_, n)| n == 0) || seen.updates.iter().any(|(_, n)| n == 0);
        (!is_padded).then_some((needs.clone(), seen, self.chain()?.follows))
    }

    /// Chooses the name by which the hub with this log places the write. A phone's frontier can name every stream, so the
    /// ids may be shorter. Long ids that are not needed would crowd other writes' pasts off each disk.
    /// `previous` gives the past of the writer's previous write, if that one is still to be sealed.
    pub fn choose_name(&mut self, log: &Log, previous: impl FnOnce() -> Option<Box<Self>>) {
        let Some((needs, seen, _)) = self.of_one_write() else { return };
        let has_shorter_ids = needs.len() > SHORT_FRONTIER.max(seen.base.len() + seen.updates.len());
        let ends_a_run =
            || needs.len() <= SHORTER_THAN_A_SEGMENT && previous().is_some_and(|it| it.goes_by_positions());
        if !log.meets(&needs) || (has_shorter_ids && !seen.is_long() && seen.is_in(log) && !ends_a_run()) {
            self.go_by_ids();
        } else if seen.is_long() {
            self.ids = Ids::Named(self.next_chain());
        }
    }

    pub fn go_by_ids(&mut self) {
        self.positions = Positions::Hashed(self.hashes()[0]);
    }

    /// Whether this write's signature can stand for a run that has ended with `previous` so far.
    fn can_cover(&self, previous: &Self) -> bool {
        let before = previous.next_chain();
        self.chain().is_some_and(|chain| {
            chain.follows == before.follows
                && (self.goes_by_positions() || (!previous.goes_by_positions() && chain.earlier == before.earlier))
        })
    }

    /// Adds to `past` what a run of that many writes depends on. Nothing if that is not all spelt out.
    pub(super) fn add_to(&self, past: &mut Seen, writes: usize, has_the_first: bool) -> Option<()> {
        if let Positions::Named(needs) = &self.positions {
            past.base.merge(needs);
        } else {
            self.chain().filter(|chain| chain.latest.len() == writes)?.latest.iter().for_each(|seen| past.merge(seen));
        }
        if has_the_first && let Some(follows) = self.chain()?.follows {
            past.updates.add(follows);
        }
        Some(())
    }
}

/// A writer's signature, with the past that it covers. A write from an earlier release has none.
#[derive(Clone, Debug, PartialEq)]
pub struct WriterSignature {
    pub bare: Signature,
    pub past: Option<Box<SignedPast>>,
}

impl WriterSignature {
    pub(super) fn can_cover(&self, previous: &Self) -> bool {
        match (&self.past, &previous.past) {
            (Some(past), Some(previous)) => past.can_cover(previous),
            (past, previous) => past == previous,
        }
    }

    /// What a segment keeps of a run's signatures, each of which can cover the one before.
    pub(super) fn of_run(run: &[&Self], has_the_first: bool) -> Self {
        let mut last = run[run.len() - 1].clone();
        let Some(past) = &mut last.past else { return last };
        let [positions, ids] = past.hashes();
        if past.goes_by_positions() {
            past.ids = if has_the_first { Ids::Named(past.next_chain()) } else { Ids::Hashed(ids) };
        } else {
            let mut chains = run.iter().filter_map(|it| it.past.as_ref()?.chain().cloned());
            let mut whole = chains.next().unwrap_or_default();
            whole.latest.extend(chains.flat_map(|chain| chain.latest));
            **past = SignedPast { positions: Positions::Hashed(positions), ids: Ids::Named(whole) };
        }
        last
    }

    /// Enough to prove who wrote an update, and not to place it.
    pub fn without_names(&self) -> Self {
        let hashed =
            |[positions, ids]: [_; 2]| SignedPast { positions: Positions::Hashed(positions), ids: Ids::Hashed(ids) };
        Self { bare: self.bare, past: self.past.as_ref().map(|past| Box::new(hashed(past.hashes()))) }
    }
}

/// The top bit of an Ed25519 signature is always clear. It is set to say that a past follows, so every row, segment and
/// drive of an earlier release keeps its bytes.
const HAS_PAST: u8 = 0x80;

impl Serialize for WriterSignature {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(past) = &self.past else { return self.bare.serialize(serializer) };
        let mut flagged = self.bare;
        flagged.0[1][31] |= HAS_PAST;
        (flagged, past).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for WriterSignature {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Flagged)
    }
}

struct Flagged;

impl<'de> Visitor<'de> for Flagged {
    type Value = WriterSignature;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a signature, and a past if it is flagged")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Self::Value, A::Error> {
        let mut bare: Signature = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let past = if bare.0[1][31] & HAS_PAST == 0 { None } else { parts.next_element()? };
        bare.0[1][31] &= !HAS_PAST;
        Ok(WriterSignature { bare, past })
    }
}
