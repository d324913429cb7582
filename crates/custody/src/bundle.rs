//! A bundle: the bodies of one lot, compressed together.

use std::collections::BTreeSet;

use floodline_context::fault::Fault;
use floodline_context::rows::{Rows, decode, encode};
use floodline_context::trailing::Trailing;
use floodline_context::version::Span;
use floodline_disk::{Disk, Table};
use floodline_fleet::{Role, SecretKey, Signature};
use floodline_log::{Checkpoints, Entry, Write};
use floodline_membership::Membership;
use floodline_record::{Body, DeviceId, Digest, MAX_WRITE_BYTES, Update, UpdateId, deflate, inflate};
use serde::{Deserialize, Serialize};

use crate::holdings::{BodyRange, Lane};

/// A bundle is closed at this size before compression. More compresses better, but is slower to read one body from.
const FULL_BYTES: usize = 128 << 10;
/// No honest bundle inflates to more, even with the largest writes in it.
const MAX_BYTES: usize = 2 * FULL_BYTES + 4 * MAX_WRITE_BYTES;
const REMAINS: &str = "remains";

#[derive(Serialize, Deserialize)]
pub struct Bundle {
    pub body_range: BodyRange,
    /// On remains: the word of the shelter that made them, since no carrier can tell what may be left out.
    thinned_by: Option<(DeviceId, Signature)>,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    /// Nothing vouches for these, so each is checked when it is used.
    pub checkpoints: Trailing<Checkpoints>,
}

/// A bundle's bodies, decompressed but not decoded.
pub struct Inflated(Vec<u8>);

impl Inflated {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// One body, without making the others.
    pub fn body(&self, id: UpdateId) -> Option<Body> {
        let bodies: Vec<(UpdateId, Vec<&[u8]>)> = postcard::from_bytes(&self.0).ok()?;
        decode(&encode(&bodies.iter().find(|(found, _)| *found == id)?.1))
    }
}

/// What a bundle has besides its range and its bodies.
#[derive(Serialize, Deserialize)]
pub struct Signatures {
    thinned_by: Option<(DeviceId, Signature)>,
    checkpoints: Option<Checkpoints>,
}

impl Bundle {
    /// Its signatures, and its bodies decompressed, for a link that compresses them better.
    pub fn split(self, max_bytes: usize) -> Option<(Signatures, Vec<u8>)> {
        let bodies = inflate(&self.packed, max_bytes).ok()?;
        Some((Signatures { thinned_by: self.thinned_by, checkpoints: self.checkpoints.0 }, bodies))
    }

    /// Undoes [`Self::split`], if this build compresses as the bundle's maker did.
    pub fn join(body_range: BodyRange, Signatures { thinned_by, checkpoints }: Signatures, bodies: &[u8]) -> Self {
        Self { body_range, thinned_by, packed: deflate(bodies), checkpoints: Trailing(checkpoints) }
    }

    /// Bundles that between them cover `span` in both lanes. `bodies` are in order, each with its position's number.
    pub fn wrap(span: Span, bodies: &[(u32, Lane, UpdateId, &Body)]) -> Vec<Self> {
        Self::wrap_with(span, bodies, [&Checkpoints::default(); 2])
    }

    fn wrap_with(span: Span, bodies: &[(u32, Lane, UpdateId, &Body)], by_lane: [&Checkpoints; 2]) -> Vec<Self> {
        let mut bundles = Vec::new();
        for (lane, checkpoints) in Lane::BOTH.into_iter().zip(by_lane) {
            let (mut first, mut batch, mut bytes) = (span.first, Vec::new(), 0);
            for &(n, _, id, body) in bodies.iter().filter(|body| body.1 == lane) {
                if bytes >= FULL_BYTES {
                    let span = Span { first, last: n - 1, ..span };
                    bundles.push(Self::with_checkpoints(BodyRange { lane, span }, &batch, checkpoints));
                    (first, batch, bytes) = (n, Vec::new(), 0);
                }
                bytes += body.bytes() + 3 * body.0.len() + 16;
                batch.push((id, body));
            }
            bundles.push(Self::with_checkpoints(BodyRange { lane, span: Span { first, ..span } }, &batch, checkpoints));
        }
        bundles
    }

    /// The same for one segment's entries.
    pub fn wrap_entries(entries: &[Entry]) -> Vec<Self> {
        Self::wrap_entries_apart(entries, |_| false)
    }

    /// An edit that `travels_alone` keeps its own signature, so that its proof has no other update in it.
    pub fn wrap_entries_apart(entries: &[Entry], travels_alone: impl Fn(&Update) -> bool) -> Vec<Self> {
        let (first, last) = (entries[0].position, entries[entries.len() - 1].position);
        let with_body = entries.iter().filter_map(|Entry { write, position, .. }| {
            Some((position.n, Lane::of(&write.update), write.update.id, write.body.as_ref()?))
        });
        let span = Span { stream: first.stream, first: first.n, last: last.n };
        let writes = || entries.iter().map(|entry| &entry.write);
        let usual = Checkpoints::of(writes());
        let own = writes().filter(|write| write.body.is_some() && travels_alone(&write.update));
        let own = own.map(|Write { update, proof, .. }| (update.id, proof.signature.without_names()));
        let with_own = writes().filter_map(|write| usual.after(write.update.id)).chain(own).collect();
        Self::wrap_with(span, &Vec::from_iter(with_body), [&usual, &with_own])
    }

    pub fn new(body_range: BodyRange, bodies: &[(UpdateId, &Body)]) -> Self {
        Self::with_checkpoints(body_range, bodies, &Checkpoints::default())
    }

    pub fn with_checkpoints(body_range: BodyRange, bodies: &[(UpdateId, &Body)], all: &Checkpoints) -> Self {
        let packed = match bodies {
            [] => Vec::new(),
            _ => deflate(&encode(bodies)),
        };
        let checkpoints = Trailing(all.needed_by(bodies.iter().map(|&(id, _)| id)));
        Self { body_range, packed, thinned_by: None, checkpoints }
    }

    /// Those of the bundle that is stored for that range.
    pub fn stored_checkpoints(disk: &dyn Disk, body_range: BodyRange) -> Checkpoints {
        disk.load::<Self>(Table::Bundles, &encode(&body_range)).and_then(|it| it.checkpoints.0).unwrap_or_default()
    }

    /// `bodies` are some of those in the stored bundle of edits for `span`. The signatures of those that `went_alone` are
    /// left out with them.
    pub fn remains(
        disk: &dyn Disk,
        span: Span,
        bodies: &[(UpdateId, Body)],
        went_alone: &[UpdateId],
        shelter: DeviceId,
        secret: &SecretKey,
    ) -> Self {
        let stored = Self::stored_checkpoints(disk, BodyRange { lane: Lane::Edits, span });
        let next = |&(id, _): &(UpdateId, _)| stored.after(UpdateId { seq: id.seq.checked_add(1)?, ..id });
        let nearest = |id| std::iter::successors(stored.after(id), next).find(|(id, _)| !went_alone.contains(id));
        let checkpoints = bodies.iter().filter_map(|&(id, _)| nearest(id)).collect();
        let bodies: Vec<_> = bodies.iter().map(|(id, body)| (*id, body)).collect();
        let bundle = Self::with_checkpoints(BodyRange { lane: Lane::Remains, span }, &bodies, &checkpoints);
        Self { thinned_by: Some((shelter, secret.sign(REMAINS, &encode(&bundle)))), ..bundle }
    }

    pub fn open(&self) -> Option<Vec<(UpdateId, Body)>> {
        if self.packed.is_empty() { Some(Vec::new()) } else { decode(&inflate(&self.packed, MAX_BYTES).ok()?) }
    }

    /// Puts a tombstone in place of each text that `is_erased`. Returns whether there was any.
    pub fn entomb(&mut self, is_erased: impl Fn(UpdateId) -> bool) -> bool {
        let mut bodies = self.open().unwrap_or_default();
        let due = bodies.iter_mut().filter(|(id, body)| is_erased(*id) && !body.is_tombstone());
        let has_changed = due.map(|(_, body)| *body = Body::TOMBSTONE).count() > 0;
        if has_changed {
            self.packed = deflate(&encode(&bodies));
        }
        has_changed
    }

    pub fn inflate(&self) -> Option<Inflated> {
        inflate(&self.packed, MAX_BYTES).ok().map(Inflated)
    }

    /// Checks that it has exactly the bodies that its lot's summaries announce, or some of them on a
    /// shelter's word. Returns those that it has, with their positions' numbers.
    pub fn verify(
        mut self,
        membership: &Membership,
        mut announced: Vec<(u32, UpdateId, Digest)>,
    ) -> Result<Vec<(u32, UpdateId, Body)>, Fault> {
        let bodies = self.open().ok_or(Fault::Forged)?;
        if self.checkpoints.0.as_ref().is_some_and(|it| it.count() > bodies.len()) {
            return Err(Fault::Forged);
        }
        match (self.body_range.lane, self.thinned_by.take()) {
            (Lane::Creates | Lane::Edits, None) => {}
            (Lane::Remains, Some((shelter, signature))) => {
                // An erasure spoils the signature. Remains are spare copies, and a shelter asks for a text that they lack.
                if !bodies.iter().any(|(_, body)| body.is_tombstone()) {
                    membership.verify(shelter, REMAINS, &encode(&self), &signature)?;
                }
                membership.get(shelter).filter(|author| author.role == Role::Shelter).ok_or(Fault::Forged)?;
                let kept: BTreeSet<_> = bodies.iter().map(|(id, _)| id).collect();
                announced.retain(|(_, id, _)| kept.contains(id));
            }
            _ => return Err(Fault::Forged),
        }
        let is_announced = |((id, body), (_, announced, digest)): (&(UpdateId, Body), &(u32, UpdateId, Digest))| {
            let is_erased = body.is_tombstone() && membership.erasures.condemned.get().takes_text(*id);
            id == announced && (is_erased || body.digest(*id) == *digest)
        };
        let is_true = bodies.len() == announced.len() && bodies.iter().zip(&announced).all(is_announced);
        let numbered = announced.into_iter().zip(bodies).map(|((n, ..), (id, body))| (n, id, body));
        is_true.then(|| numbered.collect()).ok_or(Fault::Forged)
    }
}
