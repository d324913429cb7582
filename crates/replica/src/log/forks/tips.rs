//! Comparing the ends of the streams that two logs have to the same length. No contact would send either history.
//!
//! Each end is put to each peer once, a few in each contact, unless it has crossed between the two. The peer may
//! come by another history after its turn, so a contact that brings news also compares one end at random.

use floodline_disk::{Disk, Table};
use floodline_fleet::{Claims, Role};
use serde::{Deserialize, Serialize};

use super::proof::{ForkProof, History};
use crate::context::Context;
use crate::link::Peer;
use crate::link::fault::Fault;
use crate::link::message::Bond;
use crate::log::{Chain, Form, Log, Offset, Sealed, Segment};
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};
use crate::storage::rows::{Rows, decode, encode, fingerprint};
use crate::version::{Position, VersionVector};

/// Begins the key of each peer's row, which has the offset in the log before which that peer has compared every end.
const COMPARED_WITH: &[u8] = b"compared with ";
/// At about 11 bytes each.
const MAX_TIPS: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Tips {
    /// A hub cannot foresee it, and so cannot choose two histories whose short fingerprints match.
    salt: u32,
    /// The fingerprints are of the chains' heads, which cores have too. The hub's signatures are quicker to find.
    by_head: bool,
    ends: Vec<(Position, [u8; 4])>,
}

/// The answer to [`Tips`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Compared {
    /// The last end that was compared.
    through: Position,
    /// The answerer's history up to there, if that differs.
    other: Option<Other>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Other {
    Whole(History),
    Core(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl Other {
    fn ending_at(disk: &dyn Disk, log: &Log, end: Position) -> Option<Self> {
        let core = || disk.get(Table::Segments, &log.core_ending_at(end)?.to_be_bytes());
        History::ending_at(disk, log, end).map(Self::Whole).or_else(|| core().map(Self::Core))
    }

    /// Where it ends, and the stream's chain there.
    fn verify(&self, membership: &Membership) -> Result<(Position, Chain), Fault> {
        match self {
            Self::Whole(history) => Ok((history.end, history.verify(membership)?)),
            Self::Core(bytes) => match decode(bytes) {
                Some(Sealed { form: Form::Core(vouchers), .. }) => {
                    Ok((Segment::verify(bytes, membership)?.span.end(), vouchers.head()))
                }
                _ => Err(Fault::Garbled),
            },
        }
    }
}

fn print(disk: &dyn Disk, log: &Log, (salt, by_head): (u32, bool), end: Position) -> Option<[u8; 4]> {
    let [a, b, c, d, ..] = if by_head {
        fingerprint(&(salt, log.head_at(disk, end)?))
    } else {
        log.camp_segment_ending_at(end)?;
        fingerprint(&(salt, log.proof_at(disk, end)?.signature))
    };
    Some([a, b, c, d])
}

fn key(peer: &Peer) -> Vec<u8> {
    [COMPARED_WITH, &encode(&peer.device)].concat()
}

fn next_offset(disk: &dyn Disk, peer: &Peer) -> Offset {
    disk.load(Table::State, &key(peer)).unwrap_or(0)
}

fn advance(disk: &mut dyn Disk, budget: Budget, peer: &Peer, next: Offset) {
    if next > next_offset(disk, peer) && budget.fits(Use::Spare, 64) {
        disk.save(Table::State, &key(peer), &next);
    }
}

/// The firmer of two devices asks, since its log retains more.
fn is_asker(me: &Claims, peer: &Peer) -> bool {
    peer.bond == Bond::Far && me.role != Role::Handheld && (me.role, me.device) > (peer.role, peer.device)
}

impl Tips {
    /// The next ends for a peer whose vector is `theirs`.
    pub fn next(
        cx: &Context,
        me: &Claims,
        (log, membership): (&Log, &Membership),
        peer: &Peer,
        theirs: &VersionVector,
    ) -> Option<Self> {
        if !is_asker(me, peer) {
            return None;
        }
        let items = log.items_from(next_offset(&*cx.disk, peer));
        let is_shared_end = |end: &Position| [log.vector(), theirs].iter().all(|it| it.get(end.stream) == end.n);
        let salt = u64::from_le_bytes(fingerprint(&(cx.now, cx.wall, log.version()))) as u32;
        let random = log.vector().iter().nth(salt as usize % log.vector().len().max(1));
        let random = random.filter(|_| log.vector() != theirs).map(|(stream, n)| Position { stream, n });
        let ends = random.into_iter().chain(items.map(|(_, item)| item.span.end())).filter(is_shared_end);
        let by_head = membership.is_divided();
        let prints = ends.filter_map(|end| Some((end, print(&*cx.disk, log, (salt, by_head), end)?)));
        Some(Self { salt, by_head, ends: prints.take(MAX_TIPS).collect() }).filter(|tips| !tips.ends.is_empty())
    }

    /// Whether more ends are left for the next contact.
    pub fn is_full(&self) -> bool {
        self.ends.len() == MAX_TIPS
    }

    /// A contact has compared every end that was due, and each side has sent all that the other lacked.
    pub fn note_level(disk: &mut dyn Disk, budget: Budget, me: &Claims, log: &Log, peer: &Peer) {
        if is_asker(me, peer) {
            advance(disk, budget, peer, log.end());
        }
    }

    /// It stops at the first end that differs. The rest are asked about in the next contact.
    pub fn compare(self, disk: &dyn Disk, log: &Log) -> Result<Compared, Fault> {
        let &(last, _) = self.ends.last().filter(|_| self.ends.len() <= MAX_TIPS).ok_or(Fault::Garbled)?;
        let differs =
            |&&(end, theirs): &&_| print(disk, log, (self.salt, self.by_head), end).is_some_and(|own| own != theirs);
        let first = self.ends.iter().find(differs).and_then(|&(end, _)| Some((end, Other::ending_at(disk, log, end)?)));
        let (end, other) = first.unzip();
        Ok(Compared { through: end.unwrap_or(last), other })
    }
}

impl Compared {
    pub fn has_stopped_early(&self) -> bool {
        self.other.is_some()
    }

    pub fn take(
        self,
        cx: &mut Context,
        budget: Budget,
        membership: &Membership,
        log: &Log,
        peer: &Peer,
    ) -> Result<(), Fault> {
        if let Some(other) = self.other {
            match (History::ending_at(&*cx.disk, log, self.through), other) {
                (Some(own), Other::Whole(other)) => {
                    if let Some(proof) = ForkProof::of(own, other) {
                        proof.verify(membership)?;
                        super::note_proof(cx, &proof);
                    }
                }
                (_, other) => {
                    let (end, head) = other.verify(membership)?;
                    if log.head_at(&*cx.disk, end).is_some_and(|own| own != head) {
                        super::note_disputed(cx, membership, end.stream);
                    }
                }
            }
        }
        if let Some(offset) = log.camp_segment_ending_at(self.through).or_else(|| log.core_ending_at(self.through)) {
            advance(&mut *cx.disk, budget, peer, offset + 1);
        }
        Ok(())
    }
}
