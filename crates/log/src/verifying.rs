//! Verifying a peer's segment. A large one takes longer than a client should wait, so it is done in steps.

use std::sync::Arc;

use floodline_context::Checks;
use floodline_context::fault::Fault;
use floodline_context::meter;
use floodline_context::version::{Position, Span, VersionVector};
use floodline_context::workers::{Job, Workers};
use floodline_fleet::Role;
use floodline_membership::Membership;
use floodline_record::{Update, UpdateId, count_coding, unpack, unpack_unchecked};

use super::cores::without_digest;
use super::entry::Chain;
use super::form::Form;
use super::segment::{Runs, Sealed, Segment, past_of};
use super::well_formed::fault_in;

/// Each is two or three milliseconds' work.
const HASHES_A_STEP: usize = 1024;
const SIGNATURES_A_STEP: usize = 48;

/// A segment that is not to be believed yet.
pub struct Verifying {
    sealed: Sealed,
    updates: Vec<Update>,
    numbers: Runs,
    /// How many updates have been hashed, and the chains so far: the stream's, and each run's with its last update.
    hashed: usize,
    chain: Chain,
    heads: Vec<Option<(UpdateId, Chain)>>,
    /// How many runs have had their signatures checked.
    signed: usize,
}

pub enum Verification {
    Unfinished(Box<Verifying>),
    Passed(Arc<Segment>),
}

/// A settling edit makes every small device fetch its record again, so only a shelter may write one.
pub fn check_right_to_settle(membership: &Membership, update: &Update) -> Result<(), Fault> {
    let writer = update.settles().and_then(|_| membership.get(update.id.writer.device));
    if writer.is_some_and(|it| it.role != Role::Shelter) { Err(Fault::Forged) } else { Ok(()) }
}

/// How many ordinary updates take as long to decode as this segment. A bulky update is like many.
fn size_in_updates(span: Span, bytes: &[u8]) -> u32 {
    span.last.saturating_sub(span.first).max((bytes.len() / 16) as u32)
}

fn unpacked(packed: &[u8]) -> Result<Vec<Update>, Fault> {
    unpack(packed).map_err(|_| unpack_unchecked(packed).map_or(Fault::Garbled, |updates| fault_in(&updates)))
}

impl Segment {
    /// The segment with these bytes, if `checks` remembers that it has passed. The caller is charged for decoding it.
    pub(super) fn recall(bytes: &[u8], checks: &Checks) -> Option<Arc<Self>> {
        checks.recall(&[b"slice", bytes]).inspect(|it: &Arc<Self>| count_coding(it.updates.iter().map(Arc::as_ref)))
    }

    /// Has `checks` count these bytes as verified, for a simulation that has itself made them of this segment.
    pub fn remember(&self, bytes: &[u8], checks: &Checks) {
        checks.remember(&[b"slice", bytes], self.clone());
    }

    /// Opens a segment from a peer, all at once.
    pub fn verify(bytes: &[u8], membership: &Membership) -> Result<Arc<Self>, Fault> {
        Self::verify_decoded(bytes, None, membership)
    }

    /// The same, for the core that this device has just made of this segment, which it need not decode again.
    pub fn verify_own_core(&self, core: &[u8], membership: &Membership) -> Result<Arc<Self>, Fault> {
        Self::verify_decoded(core, Some(self.updates.iter().map(|it| without_digest(it)).collect()), membership)
    }

    fn verify_decoded(bytes: &[u8], updates: Option<Vec<Update>>, membership: &Membership) -> Result<Arc<Self>, Fault> {
        let Job::Done(begun) = Verifying::begin(bytes, updates, membership, &Workers::default()) else {
            unreachable!("work is done at once by default")
        };
        let mut verification = begun?;
        loop {
            match verification {
                Verification::Unfinished(verifying) => verification = verifying.step(bytes, membership)?,
                Verification::Passed(segment) => return Ok(segment),
            }
        }
    }
}

impl Verifying {
    /// The first step, which decodes the updates unless the caller has them.
    pub fn begin(
        bytes: &[u8],
        updates: Option<Vec<Update>>,
        membership: &Membership,
        workers: &Workers,
    ) -> Job<Result<Verification, Fault>> {
        if let (Some(segment), decoding) = meter::apart(|| Segment::recall(bytes, &membership.checks)) {
            if updates.is_none() && !workers.take_on(size_in_updates(segment.span, bytes)) {
                decoding.charge();
            }
            return Job::Done(Ok(Verification::Passed(segment)));
        }
        let Ok((sealed, [])) = postcard::take_from_bytes::<Sealed>(bytes) else {
            return Job::Done(Err(Fault::Garbled));
        };
        // Nothing of an edition is decoded until both signatures have passed.
        if let Form::Edition(imprint) = &sealed.form
            && let Err(fault) = imprint.verify(&sealed, membership)
        {
            return Job::Done(Err(fault));
        }
        match updates {
            Some(updates) => Job::Done(Self::of_updates(updates, sealed)),
            None => {
                let count = size_in_updates(sealed.span, bytes);
                workers.start(count, move || Self::of_updates(unpacked(&sealed.packed)?, sealed))
            }
        }
    }

    fn of_updates(updates: Vec<Update>, sealed: Sealed) -> Result<Verification, Fault> {
        if sealed.span.length() != Some(updates.len()) {
            return Err(Fault::Garbled);
        }
        if sealed.form.is_whole() {
            past_of(&sealed.runs, &updates).ok_or(Fault::Garbled)?;
        }
        let heads = vec![None; sealed.runs.len()];
        let (chain, numbers) = (sealed.proof.before, Runs::default());
        Ok(Verification::Unfinished(Box::new(Self { sealed, updates, numbers, hashed: 0, chain, heads, signed: 0 })))
    }

    /// `bytes` are those that it began with.
    pub fn step(mut self: Box<Self>, bytes: &[u8], membership: &Membership) -> Result<Verification, Fault> {
        if !self.sealed.form.is_whole() {
            let segment = self.sealed.open(self.updates).ok_or(Fault::Garbled)?;
            if let Form::Core(vouchers) = &self.sealed.form {
                vouchers.verify(&self.sealed, &segment, membership)?;
            }
            return Ok(Verification::Passed(membership.checks.remember(&[b"slice", bytes], segment)));
        } else if self.hashed < self.updates.len() {
            self.hash_some(membership)?;
        } else if self.signed < self.heads.len() {
            let runs = self.sealed.runs.iter().zip(&self.heads).skip(self.signed);
            runs.take(SIGNATURES_A_STEP).try_for_each(|(run, head)| {
                let (last, head) = head.ok_or(Fault::Garbled)?;
                run.verify_writes(membership, last, head)
            })?;
            self.signed += SIGNATURES_A_STEP;
        } else {
            let Sealed { span, needs, runs, .. } = self.sealed;
            let segment = Segment::new(span, needs, &runs, self.updates);
            return Ok(Verification::Passed(membership.checks.remember(&[b"slice", bytes], segment)));
        }
        Ok(Verification::Unfinished(self))
    }

    /// After the last update, it checks the hub's signature.
    fn hash_some(&mut self, membership: &Membership) -> Result<(), Fault> {
        let (Sealed { span, needs, proof, runs, .. }, nothing) = (&self.sealed, VersionVector::default());
        for update in self.updates[self.hashed..].iter().take(HASHES_A_STEP) {
            check_right_to_settle(membership, update)?;
            let run = self.numbers.of(update.id);
            let so_far = self.heads.get_mut(run).ok_or(Fault::Garbled)?;
            let head = so_far.map_or(runs[run].before, |(_, head)| head.as_previous()).written(update);
            *so_far = Some((update.id, head));
            self.chain = self.chain.placed(if self.hashed == 0 { needs } else { &nothing }, head);
            self.hashed += 1;
        }
        if self.hashed == self.updates.len() {
            proof.verify_positions(membership, Position { stream: span.stream, n: span.last }, self.chain)?;
        }
        Ok(())
    }
}
