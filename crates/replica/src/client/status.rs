//! How the device is doing, for its operator.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodline_api::{Contact, HeldBack, Neighbour, Status, Traffic};
use floodline_disk::Table;
use floodline_fleet::Role;

use crate::camp::election::Duty;
use crate::client::view;
use crate::custody::Standing;
use crate::custody::copies::Wanted;
use crate::custody::holdings::{BodyRange, Holdings};
use crate::hub::MAX_NAMED;
use crate::link::refusal;
use crate::log::forks;
use crate::member::{LocalView, Outbox};
use crate::membership::Membership;
use crate::repair::lost_writes::LostWrites;
use crate::repair::restored_writes;
use crate::version::{Stream, VersionVector};
use crate::{Millis, Replica};

/// Counts since this start.
#[derive(Default)]
pub(crate) struct Tally {
    pub contact: Traffic,
    pub camp: Traffic,
    pub refusals: crate::Refusals,
    /// The latest first, each with when it ended.
    pub contacts: VecDeque<(Millis, Contact)>,
}

fn purpose(table: Table) -> &'static str {
    match table {
        Table::Outbox | Table::Parity | Table::Retries => "own writes",
        Table::Cache | Table::CacheJournal | Table::CacheBodies => "own records",
        Table::Segments | Table::Items | Table::Pasts => "summaries",
        Table::Loose | Table::Waiting | Table::Bundles | Table::Manifest | Table::BodyIndex => "bodies",
        Table::Records => "index",
        Table::Names => "names",
        Table::State | Table::Notices => "vectors, scores and receipts",
        Table::Answers => "spare copies",
        Table::Desk => "desk",
    }
}

/// A phone stays its own hub for a while beside another camp's shelter, and is sent no notice. Its writes then wait for
/// whatever comes before them in its log, and that the shelter still lacks after all that could cross has.
fn awaited_at(shelter: &VersionVector, local: LocalView, membership: &Membership) -> Option<HeldBack> {
    let lacks = |stream, n| {
        let mut position = VersionVector::default();
        position.raise(stream, n);
        !local.log.peer_meets(shelter, &position)
    };
    let waiting = local.outbox.awaited().into_iter().filter(|write| write.standing == Standing::Saved);
    let writes = waiting.filter(|write| lacks(write.position.stream, write.position.n)).count() as u64;
    let lacking = local.log.vector().iter().filter(|&(stream, n)| lacks(stream, n));
    let signers: BTreeSet<_> = lacking.map(|(stream, _)| membership.signer_of(stream)).collect();
    let others = signers.into_iter().filter(|&signer| signer != local.me.device).take(MAX_NAMED);
    let waits_for = Vec::from_iter(others.map(|signer| membership.name(signer)));
    (writes > 0 && !waits_for.is_empty()).then_some(HeldBack { writes, waits_for })
}

/// The writes, other than those that have been `rewritten`, of which no other device has taken or pledged a copy.
fn count_only_here<'a>(
    outbox: &Outbox,
    rewritten: &BTreeSet<u64>,
    other_pledges: impl Fn(Stream) -> Vec<&'a Holdings>,
) -> u64 {
    let mut pledges = BTreeMap::new();
    let mut is_pledged = |Wanted { lane, position, .. }| {
        position.is_some_and(|position| {
            let pledges = pledges.entry(position.stream).or_insert_with(|| other_pledges(position.stream));
            pledges.iter().any(|holdings| holdings.covers(BodyRange { lane, span: position.into() }))
        })
    };
    let is_lone = |number| outbox.backlog.is_only_here(number) && !rewritten.contains(&number);
    let lone = outbox.ids_from(Standing::Saved).filter(|&id| outbox.get(id).is_some_and(|own| is_lone(own.number)));
    lone.filter_map(|id| outbox.wanted(id)).filter(|&write| !is_pledged(write)).count() as u64
}

impl Replica {
    pub(super) fn status(&self, catching_up: bool) -> Status {
        let mut disk = BTreeMap::new();
        Table::ALL
            .into_iter()
            .for_each(|table| *disk.entry(purpose(table).into()).or_default() += self.cx.disk.bytes(table));
        let stand_in_for = |id| self.stranded().stand_in_for(id);
        let rewritten = &super::rewritten::numbers(&*self.cx.disk, &self.outbox, self.local().heads(), stand_in_for);
        let own = self.outbox.writes().filter(|own| !rewritten.contains(&own.number));
        let standing_at = |lane, position| self.holders_at(lane, position).0.standing();
        let mut standings = restored_writes::standings(&*self.cx.disk, standing_at);
        standings.extend(own.map(|own| (own.at, own.standing())));
        let other_pledges = |stream| {
            let is_other = |device| device != self.me.device && !self.membership.is_lost(device);
            self.pledges(stream).filter(|&(device, _)| is_other(device)).map(|(_, holdings)| holdings).collect()
        };
        let short_of = |goal| standings.iter().filter(move |&&(_, standing)| standing < goal);
        let neighbours = self.links.iter().filter_map(|(&id, link)| {
            link.peer.as_ref().map(|peer| Neighbour {
                name: self.membership.name(peer.device),
                role: peer.role.name().into(),
                wire_version: link.wire().0,
                open_s: (self.cx.now - link.opened).as_seconds(),
                backlog_bytes: self.backlog_bytes(id),
                received_bytes: link.received,
                sent_bytes: link.sent,
            })
        });
        let linked = self.links.values().filter(|link| link.greeted).filter_map(|link| Some(link.certified?.0));
        let ago = |(ended, contact): &(Millis, Contact)| Contact {
            ended_s_ago: (self.cx.now - *ended).as_seconds(),
            ..contact.clone()
        };
        let lost = LostWrites::open(&*self.cx.disk);
        let duty = match self.duty {
            _ if self.is_read_only => "read_only",
            Duty::Searching { .. } => "searching",
            Duty::Hub => "hub",
            Duty::Member { .. } if self.keeper => "keeper",
            Duty::Member { .. } => "member",
            Duty::Carrier => "carrier",
        };
        Status {
            device: self.me.device.0,
            name: self.me.name.clone(),
            role: self.me.role.name().into(),
            camp: self.me.camp.map(|camp| self.membership.camp_name(camp)),
            duty: duty.into(),
            protection: None,
            key_trouble: None,
            wire_version: self.cx.wire.0,
            needs_upgrade: crate::extensions::upgrade_needed(&*self.cx.disk, self.cx.wire),
            time: self.time.estimate(),
            catching_up: catching_up || self.withholding().is_rolled_back(),
            rolled_back: self.withholding().withholds_any() || self.past.is_behind(self.log.vector()),
            shared_numbers: self
                .membership
                .shared_numbers()
                .map(|it| (it.to_string(), self.membership.name(it)))
                .collect(),
            forks: forks::known(&*self.cx.disk, &self.membership, &self.gossip),
            unanswered_fetches: self.fetch_requests.given_up(),
            unanswered_searches: self.fetch_requests.names_given_up(),
            has_shown_lost: !self.loss.positions.is_empty() && !self.loss.is_accepted(),
            turned_away_by: refusal::turned_away_by(&*self.cx.disk).map(|peer| self.membership.name(peer)),
            declared_lost: self.membership.is_declared_lost(self.me.device),
            entries: self.log.vector().total(),
            neighbours: neighbours.collect(),
            failed_links: self.hearing.failed_links(self.cx.now, &self.membership, &linked.collect()),
            capacity_bytes: self.cx.disk.capacity(),
            room_bytes: self.cx.disk.room(),
            disk,
            uncustodied: short_of(Standing::Custodied).count() as u64,
            oldest_uncustodied_s: short_of(Standing::Custodied).map(|&(at, _)| view::age_of(self.cx.wall, at)).max(),
            only_here: count_only_here(&self.outbox, rewritten, other_pledges),
            not_lasting: short_of(Standing::Lasting).count() as u64,
            stranded: self.stranded().count(rewritten),
            held_back: self
                .outbox
                .held_back
                .clone()
                .or_else(|| self.waiting.held_back(&self.log, &self.stand_ins, &self.membership))
                .or_else(|| {
                    let is_shelter = |link| self.links.peer(link).is_some_and(|peer| peer.role == Role::Shelter);
                    let is_visiting = self.districts.is_divided() && self.duty == Duty::Hub && self.has_cache();
                    let mut exchanges = self.exchanges.iter().filter(|_| is_visiting);
                    let (_, shelter) = exchanges.find(|&(&link, it)| is_shelter(link) && it.is_drained())?;
                    awaited_at(&shelter.confirmed, self.local(), &self.membership)
                }),
            lost_writes: self.local().count_lost(&lost),
            may_have_lost_more: lost.are_uncounted,
            refused_writes: self.tally.refusals.writes(),
            refused_carries: self.tally.refusals.carries(),
            contact_traffic: self.tally.contact,
            camp_traffic: self.tally.camp,
            recent_contacts: self.tally.contacts.iter().map(ago).collect(),
            news: super::news::News::new(&self.membership, self.cx.wall, &view::heard(&self.log, &self.cache))
                .by_camp_or_district(self.districts.own()),
            scores: self
                .scores
                .reach(self.cx.now)
                .iter()
                .map(|(camp, score)| (self.membership.camp_name(camp), score))
                .collect(),
            camps_without_a_shelter: self.membership.camps_without_a_shelter(self.districts.own()),
            membership_revision: self.membership.revision,
            erasure_revision: self.membership.erasure_revision,
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{LinkFailure, Reply, Request, Status};
    use floodline_fleet::Role::{Handheld, Shelter, Truck};
    use serde_json::json;

    use crate::Millis;
    use crate::testbed::{Testbed, noise, released};

    #[test]
    fn a_truck_has_a_backlog_for_a_phone_that_has_yet_to_become_its_own_hub() {
        const PHONE: usize = 0;
        const TRUCK: usize = 1;
        let mut bed = Testbed::new(&[Handheld, Truck, Shelter]);
        let news = bed.create(2, json!({ "name": "Ana Ruiz" }));
        bed.meet(TRUCK, 2);
        bed.devices.pop();
        bed.restart(PHONE, false);
        bed.create(PHONE, json!({ "name": "Bo Chen" }));
        bed.gather();
        let mut is_done = false;
        for _ in 0..20 {
            bed.wait(Millis::seconds(1));
            let Reply::Status(status) = bed.ask(TRUCK, Request::Status) else { panic!("there is always a status") };
            is_done = status.neighbours.iter().any(|phone| phone.seconds_to_finish() == Some(0));
            assert!(!is_done || bed.devices[PHONE].log.heads().has(news), "the driver is told to drive on");
        }
        assert!(is_done, "the driver is kept waiting");
    }

    fn status(bed: &mut Testbed, device: usize) -> Status {
        let Reply::Status(status) = bed.ask(device, Request::Status) else { panic!("there is always a status") };
        *status
    }

    #[test]
    fn a_write_is_only_here_until_another_disk_is_known_to_have_it_and_a_restart_changes_nothing() {
        for role in [Shelter, Handheld] {
            let mut bed = Testbed::new(&[role, Truck]);
            let counts_around_a_restart = |bed: &mut Testbed| {
                let before = status(bed, 0).only_here;
                bed.wait(Millis::minutes(1));
                bed.restart(0, false);
                [before, status(bed, 0).only_here]
            };
            // They are bulk, about which a hub is asked only a few at a time.
            (0..150).for_each(|n| _ = bed.create(0, json!({ "text": noise(n, 30_000) })));
            assert_eq!(counts_around_a_restart(&mut bed), [150, 150], "{role:?}");
            bed.wait(Millis::minutes(1));
            bed.meet(1, 0);
            bed.create(0, json!({ "name": "Ana Ruiz" }));
            assert_eq!(counts_around_a_restart(&mut bed), [1, 1], "{role:?}");
        }
    }

    #[test]
    fn a_write_that_the_hub_has_taken_is_not_only_here_after_a_restart() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        bed.gather();
        bed.wait(Millis::minutes(1));
        bed.create(1, json!({ "name": "Ana Ruiz" }));
        bed.wait(Millis::seconds(1));
        bed.freeze_links();
        bed.create(1, json!({ "name": "Bo Chen" }));
        assert_eq!(status(&mut bed, 1).only_here, 1);
        bed.scatter();
        bed.restart(1, false);
        assert_eq!(status(&mut bed, 1).only_here, 1);
    }

    #[test]
    fn a_phone_that_has_brought_its_news_to_a_hub_is_not_told_to_stay() {
        const PHONE: usize = 1;
        let mut bed = Testbed::new(&[Shelter, Handheld, Shelter]);
        let news = bed.create(2, json!({ "name": "Ana Ruiz" }));
        bed.meet(PHONE, 2);
        bed.devices.pop();
        bed.gather();
        bed.wait(Millis::minutes(1));
        assert!(bed.read(0, news).is_some());
        assert_eq!(Vec::from_iter(status(&mut bed, PHONE).neighbours.iter().map(|hub| hub.backlog_bytes)), [0]);
    }

    #[test]
    fn a_driver_is_not_told_to_stay_for_news_that_the_camp_no_longer_has() {
        const PHONE: usize = 0;
        const TRUCK: usize = 1;
        let mut bed = Testbed::new(&[Handheld, Truck, Shelter]);
        bed.create(2, json!({ "name": "Ana Ruiz" }));
        bed.meet(PHONE, 2);
        bed.devices.pop();
        let phone = &mut bed.devices[PHONE];
        let segments: Vec<_> = phone.log.items_from(0).map(|(offset, _)| offset).collect();
        phone.log.drop_segments(&mut phone.cx, &released(&segments));
        bed.gather();
        bed.wait(Millis::seconds(40));
        for device in [PHONE, TRUCK] {
            assert_eq!(Vec::from_iter(status(&mut bed, device).neighbours.iter().map(|it| it.backlog_bytes)), [0]);
        }
    }

    #[test]
    fn a_laptop_behind_nat_dials_out_whichever_number_it_has() {
        for (hidden, base) in [(0, 1), (1, 0)] {
            let mut bed = Testbed::new(&[Shelter, Shelter]);
            let news = [hidden, base].map(|laptop| bed.create(laptop, json!({ "name": "Ana Ruiz" })));
            bed.unreachable = vec![hidden];
            bed.gather();
            bed.wait(Millis::minutes(1));
            assert!(bed.read(base, news[0]).is_some() && bed.read(hidden, news[1]).is_some());
            for laptop in [hidden, base] {
                let status = status(&mut bed, laptop);
                assert_eq!((status.neighbours.len(), status.failed_links), (1, vec![]));
            }
        }
    }

    #[test]
    fn a_laptop_behind_nat_dials_a_vehicle() {
        let mut bed = Testbed::new(&[Shelter, floodline_fleet::Role::Truck]);
        bed.unreachable = vec![0];
        bed.gather();
        bed.wait(Millis::minutes(2));
        assert_eq!(status(&mut bed, 0).neighbours.len(), 1, "the laptop waits to be dialled");
    }

    #[test]
    fn a_device_that_is_heard_and_cannot_be_reached_is_named_until_it_can() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        bed.unreachable = vec![0, 1];
        bed.gather();
        bed.wait(Millis::minutes(1));
        for (device, other) in [(0, "handheld-1"), (1, "shelter-0")] {
            let failed = status(&mut bed, device).failed_links.into_iter().map(|link| (link.peer, link.cause));
            assert_eq!(Vec::from_iter(failed), [(Some(other.into()), LinkFailure::NoConnection)]);
        }
        bed.unreachable.clear();
        bed.wait(Millis::minutes(1));
        assert_eq!([0, 1].map(|device| status(&mut bed, device).failed_links), [[], []]);
    }
}
