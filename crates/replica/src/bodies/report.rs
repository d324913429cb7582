//! A shelter's signed answer to an inquiry.

use std::collections::BTreeMap;

use floodline_api::Search;
use floodline_disk::Disk;
use floodline_fleet::{Role, SecretKey, Signature};
use floodline_names::LIKELY;
use floodline_record::{DeviceId, Record, RecordId, deflate, inflate};
use rand_chacha::rand_core::RngCore;
use serde::{Deserialize, Serialize};

use super::fetch_requests::{MAX_INQUIRY_NAMES, MAX_INQUIRY_RECORDS};
use crate::context::Context;
use crate::gossip::state::Inquiry;
use crate::link::fault::Fault;
use crate::link::message::Load;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::rows::{decode, encode};
use crate::storage::trailing::Trailing;
use crate::version::VersionVector;

const REPORT: &str = "report";
/// The most that a report's records may take, so that small devices on the way can carry it.
const USUAL_BYTES: u64 = 1 << 20;
/// The same for a record that is asked for by itself.
const MAX_BYTES: u64 = 4 << 20;
/// The low byte of an inquiry's number gives its asker's own limit, in these units.
const LIMIT_UNIT_BYTES: u64 = MAX_BYTES / 256;
/// Names that are less alike, other than a best match, get this much of a report.
/// Their rosters could push the likely ones off a small disk.
const MAX_UNLIKELY_BYTES: u64 = 128 << 10;
/// A report has this many matches for a name, and more only if they are its namesakes: any of those may be the one.
const MATCHES_PER_NAME: (usize, usize) = (20, 250);

/// The rest of it is random, so that a device with an old disk does not take an old report for a new one.
pub(super) fn number_for_inquiry(cx: &mut Context) -> u32 {
    // A report is stored, and then needs twice its size to be taken in.
    let units = (cx.disk.capacity() / 3 / LIMIT_UNIT_BYTES).clamp(1, 256);
    cx.rng.next_u32() & !0xff | (units - 1) as u32
}

/// Whether a record of that size fits in a report of its own, and in this device's index.
pub(super) fn can_come_alone(disk: &dyn Disk, bytes: u64) -> bool {
    bytes < MAX_BYTES.min(disk.capacity() / 8)
}

/// A shelter's copies of some records, exact as of a vector.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub vector: VersionVector,
    pub records: Vec<(RecordId, Record)>,
    /// The names whose best match did not fit. The asker sends those out again.
    pub unanswered: Vec<String>,
    /// The records that would not have fitted even in an empty report, with their sizes.
    oversized: Trailing<Vec<(RecordId, u64)>>,
}

#[derive(Serialize, Deserialize)]
struct SignedReport {
    shelter: DeviceId,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    signature: Signature,
}

impl Report {
    /// The answer to the inquiry with that number, unless this shelter is too far behind the asker.
    pub fn compile(disk: &dyn Disk, log: &IndexedLog, number: u32, inquiry: &Inquiry) -> Option<Self> {
        let is_alone = inquiry.records.len() == 1 && inquiry.names.is_empty();
        let most = (u64::from(number & 0xff) + 1) * LIMIT_UNIT_BYTES;
        let most = if is_alone { most } else { most.min(USUAL_BYTES) };
        let asked = || inquiry.records.iter().take(MAX_INQUIRY_RECORDS).copied();
        // The asker has had as much of those records' writers.
        if !asked().all(|id| log.heads().highest(id.writer.device) >= id.seq || log.is_early(id)) {
            return None;
        }
        // The id of an edit stands for the record that it is to.
        let edits = asked().filter(|&id| log.heads().has(id) && log.index().get(disk, id).is_none()).collect();
        let edited = log.records_of(disk, edits);
        let mut named = Vec::new();
        // A family is told of guests who have left too. Those are searched for apart, so that they crowd out nobody.
        for (name, departed) in inquiry.names.iter().take(MAX_INQUIRY_NAMES).flat_map(|it| [(it, false), (it, true)]) {
            let search = Search { name: name.clone(), limit: MATCHES_PER_NAME.1 as u32, departed, ..Search::default() };
            let ranked = log.index().search(disk, log, &search).0.into_iter().enumerate();
            let kept = ranked.filter(|(rank, found)| *rank < MATCHES_PER_NAME.0 || found.likeness.score == 1.0);
            named.extend(
                kept.map(|(rank, found)| (rank > 0 && found.likeness.score < LIKELY, rank, found.record, Some(name))),
            );
        }
        // If the report fills, it is the commonest names that are cut short.
        named.sort();
        named.dedup();
        let (mut records, mut bytes, mut unlikely_bytes) = (BTreeMap::new(), 0, 0);
        let (mut left_out, mut unanswered, mut oversized) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (is_unlikely, rank, id, name) in
            asked().chain(edited.into_values()).map(|id| (false, 0, id, None)).chain(named)
        {
            if !records.contains_key(&id)
                && !left_out.contains_key(&id)
                && let Some(record) = log.index().get(disk, id)
            {
                let mut group = log.index().subjects(disk, log, &record).unwrap_or_default();
                group.retain(|(id, _)| !records.contains_key(id));
                group.push((id, record));
                let size = encode(&group).len() as u64;
                let unlikely_size = if is_unlikely { size } else { 0 };
                if bytes + size < most && unlikely_bytes + unlikely_size < MAX_UNLIKELY_BYTES {
                    (bytes, unlikely_bytes) = (bytes + size, unlikely_bytes + unlikely_size);
                    records.extend(group);
                } else {
                    left_out.insert(id, size);
                    oversized.extend((size >= most && !is_unlikely).then_some((id, size)));
                }
            }
            // Sending the name out again would not bring an oversized record.
            if rank == 0 && left_out.get(&id).is_some_and(|&size| size < most) {
                unanswered.extend(name.cloned());
            }
        }
        let (vector, records) = (log.vector().clone(), records.into_iter().collect());
        Some(Self { vector, records, unanswered, oversized: Trailing((!oversized.is_empty()).then_some(oversized)) })
    }

    /// The records that were left out for their size, and those that are too large to stay in this device's index.
    pub fn oversized_for(&self, disk: &dyn Disk) -> Vec<(RecordId, u64)> {
        let own =
            BTreeMap::from_iter(self.records.iter().map(|(id, it)| (*id, (encode(it).len() as u64, it.subject()))));
        // A record cannot be shown without what it is about.
        let sizes = own.iter().map(|(&id, first)| {
            let trail = std::iter::successors(Some(first), |(_, subject)| own.get(subject.as_ref()?));
            (id, trail.take(own.len()).map(|(bytes, _)| bytes).sum::<u64>())
        });
        sizes
            .filter(|&(_, bytes)| !can_come_alone(disk, bytes))
            .chain(self.oversized.0.iter().flatten().copied())
            .collect()
    }

    pub fn sign(&self, load: Load, shelter: DeviceId, secret: &SecretKey) -> Vec<u8> {
        let packed = deflate(&encode(self));
        let signature = secret.sign(REPORT, &encode(&(load, &packed)));
        encode(&SignedReport { shelter, packed, signature })
    }

    pub fn verify(membership: &Membership, load: Load, signed: &[u8]) -> Result<(), Fault> {
        let SignedReport { shelter, packed, signature } = decode(signed).ok_or(Fault::Garbled)?;
        membership.verify(shelter, REPORT, &encode(&(load, &packed)), &signature)?;
        membership.get(shelter).filter(|author| author.role == Role::Shelter).map(drop).ok_or(Fault::Forged)
    }

    /// Opens one that has been verified. Nothing if it cannot be read, or its shelter has been revoked.
    pub fn open(membership: &Membership, signed: &[u8]) -> Option<Self> {
        let signed = decode::<SignedReport>(signed).filter(|it| !membership.is_revoked(it.shelter))?;
        decode(&inflate(&signed.packed, (MAX_BYTES + USUAL_BYTES) as usize).ok()?)
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn a_report_keeps_its_layout_and_still_verifies() {
        floodline_golden::assert_layout::<Report>("report");
        let bed = crate::tests::golden::fleet();
        let (shelter, load) = (&bed.devices[0], Load::Report(bed.devices[2].me.device, 300));
        let (vector, records, oversized) = Default::default();
        let report = Report { vector, records, unanswered: vec!["Ana Ruiz".into()], oversized };
        let sign = || vec![report.sign(load, shelter.me.device, &shelter.enrolment.secret)];
        for signed in floodline_golden::recorded("signed-report", sign).concat() {
            assert_eq!(Report::verify(&shelter.membership, load, &signed), Ok(()));
            assert_eq!(Report::open(&shelter.membership, &signed).unwrap().unanswered, report.unanswered);
        }
    }
}
