//! A witness's signed word on which writes its log has at some positions.

use floodline_context::fault::Fault;
use floodline_context::rows::encode;
use floodline_context::version::Position;
use floodline_disk::Disk;
use floodline_fleet::{Claims, Enrolment, Role, Signature};
use floodline_log::Log;
use floodline_membership::Membership;
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use crate::claims::{Claim, writes_at};
use crate::holdings::{BodyRange, Holdings};
use crate::notices::{Content, GossipState, Topic};

const ATTESTATION: &str = "attestation";
/// Each writer in an attestation is sent the whole of it, so it names only a few writes.
pub const MAX_ATTESTED: usize = 16;
/// The most positions that one hub asks about by notice. The rest have their turn once those are answered.
pub const MAX_DOUBTED: usize = 1 << 10;
/// The most writes in one shelter's notice, at about 18 bytes each.
const MAX_PUBLISHED: usize = 1 << 12;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attestation {
    pub witness: DeviceId,
    pub writes: Vec<Claim>,
    signature: Signature,
}

impl Attestation {
    pub fn sign(enrolment: &Enrolment, writes: Vec<Claim>) -> Self {
        let signature = enrolment.secret.sign(ATTESTATION, &encode(&writes));
        Self { witness: enrolment.certificate.claims.device, writes, signature }
    }

    pub fn verify(&self, membership: &Membership) -> Result<(), Fault> {
        if self.writes.len() > MAX_ATTESTED {
            return Err(Fault::Garbled);
        }
        membership.verify(self.witness, ATTESTATION, &encode(&self.writes), &self.signature)
    }

    /// What a shelter should publish in answer to other devices' notices of doubts, for the positions that it holds.
    /// A vehicle answers too while only one shelter could, since that may be the device whose word is in doubt.
    /// Nothing if it has never had anything to answer.
    pub fn to_publish(
        disk: &dyn Disk,
        enrolment: &Enrolment,
        log: &Log,
        held: &Holdings,
        (gossip, membership): (&GossipState, &Membership),
    ) -> Option<Vec<Self>> {
        let Claims { device: me, role, .. } = enrolment.certificate.claims;
        if role == Role::Handheld {
            return None;
        }
        // Doubts stay in their author's district.
        let shelters_near = |asker, body_range| {
            let is_near = |it: &&Claims| membership.first_district(it.device) == membership.first_district(asker);
            let holds = |it: &&Claims| gossip.holdings().get(&it.device).is_some_and(|held| held.covers(body_range));
            membership.shelters().filter(is_near).filter(holds).take(2).count()
        };
        let mut asked: Vec<Vec<Position>> = Vec::new();
        for notice in gossip.on(Topic::Doubts).filter(|notice| notice.pin.1 != me) {
            let Some(Content::Doubts(spans)) = notice.read() else { continue };
            let all = spans.into_iter().flat_map(|it| (it.first..=it.last).map(move |n| Position { n, ..it.end() }));
            let is_needed = |it| role == Role::Shelter || shelters_near(notice.pin.1, it) == 1;
            let is_held =
                |&position: &Position| BodyRange::both(position).into_iter().any(|it| held.covers(it) && is_needed(it));
            asked.push(all.take(MAX_DOUBTED).filter(is_held).collect());
        }
        asked.retain(|positions| !positions.is_empty());
        // A hub that is lost never takes its notice down, and must not crowd out the others.
        let share = MAX_PUBLISHED.div_ceil(asked.len().max(1));
        let mut writes =
            writes_at(disk, log, asked.into_iter().flat_map(|positions| positions.into_iter().take(share)));
        writes.sort_unstable();
        (!writes.is_empty() || gossip.get((Topic::Attestations, me)).is_some())
            .then(|| writes.chunks(MAX_ATTESTED).map(|writes| Self::sign(enrolment, writes.to_vec())).collect())
    }
}
