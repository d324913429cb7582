//! The second signature on an edition, which keeps a stolen publisher from forging or hiding an update.
//!
//! A publisher could hide one edition behind another at the same position. So a stream's name says which device may
//! witness it, and that device signs only one draft for each position. See journal/stolen-publisher.md.

use floodline_disk::{Disk, Table};
use floodline_fleet::{SecretKey, Signature, WITNESS_BITS, edition_alias, witness_tag};
use floodline_record::{DeviceId, Writer};

use crate::log::{Draft, Log, may_witness};
use crate::membership::Membership;
use crate::storage::rows::{Rows, encode};
use crate::version::{Stream, VersionVector};

const PREFIX: &[u8] = b"witnessed ";
/// An honest publisher abandons a draft only if its link is cut within a second of asking. This bounds a row to 12 KB.
const MAX_UNSEALED: usize = 1024;

/// A name for a new stream of editions that only this witness will sign. Beside the witness's tag it has 17 random bits, so
/// that a publisher and a witness that have both lost their disks are unlikely to use a name again.
pub(super) fn stream_for(publisher: DeviceId, witness: DeviceId, random: u32) -> Stream {
    let incarnation = (random << WITNESS_BITS) | witness_tag(witness);
    Stream(Writer { device: edition_alias(publisher), incarnation })
}

/// Whether no other device would sign in this one's streams, as far as it knows. A founder whose number is its tag keeps
/// the tag, since every device knows of the founders. Two later devices cannot tell which has signed already, so both give it up.
pub(super) fn owns_its_tag(membership: &Membership, me: DeviceId) -> bool {
    let mut known = membership.certificates().map(|it| it.claims.device);
    witness_tag(me) == me.0 || !known.any(|it| witness_tag(it) == witness_tag(me) && may_witness(membership, it, me))
}

/// A witness's answer to a draft from `publisher`: its signature, if its own log gives a sound edition.
pub(crate) fn countersign(
    disk: &mut dyn Disk,
    log: &Log,
    membership: &Membership,
    (me, secret): (DeviceId, &SecretKey),
    publisher: DeviceId,
    draft: &Draft,
) -> Option<Signature> {
    // The first positions of the drafts that this device has signed, until its log has their editions.
    let (key, stream) = ([PREFIX, &encode(&publisher)].concat(), draft.span.stream);
    let mut unsealed = disk.load::<VersionVector>(Table::State, &key).unwrap_or_default().beyond(log.vector());
    let is_only_draft = stream == stream_for(publisher, me, stream.0.incarnation >> WITNESS_BITS)
        && owns_its_tag(membership, me)
        && unsealed.get(stream) == 0
        && unsealed.len() < MAX_UNSEALED;
    let is_sound = is_only_draft && draft.publisher(membership) == Some(publisher) && log.is_causally_closed(draft);
    let packed = is_sound.then(|| log.pack_edition(disk, draft))??;
    unsealed.raise(stream, draft.span.first);
    disk.save(Table::State, &key, &unsealed);
    Some(draft.countersign(&packed, secret))
}
