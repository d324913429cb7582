//! Answering inquiries by drive. A small hub lets go of old records, and where no vehicle comes it has no other way to
//! get one back.

use floodline_disk::Disk;
use floodline_fleet::Enrolment;
use floodline_record::DeviceId;

use super::Answers;
use super::answers::is_worth_answering;
use super::report::Report;
use crate::gossip::state::GossipState;
use crate::link::message::Load;
use crate::log::indexed::IndexedLog;
use crate::membership::Membership;
use crate::storage::budget::{Budget, Use};

impl Answers {
    /// A shelter reports on each inquiry that has no report here. It keeps them, so that every fill gives the same bytes.
    pub fn report_on_all(
        &mut self,
        disk: &mut dyn Disk,
        budget: Budget,
        me: &Enrolment,
        log: &IndexedLog,
        gossip: &GossipState,
        membership: &Membership,
    ) {
        let mut stored = 0;
        for (&asker, asks) in gossip.asks().iter().filter(|&(&asker, _)| is_worth_answering(gossip, membership, asker))
        {
            for (&number, inquiry) in &asks.inquiries {
                let load = Load::Report(asker, number);
                if !self.has(load)
                    && let Some(report) = Report::compile(disk, log, number, inquiry)
                    && let signed = report.sign(load, me.certificate.claims.device, &me.secret)
                    && budget.fits(Use::Carry, stored + signed.len() as u64)
                {
                    stored += signed.len() as u64;
                    self.put(disk, load, &signed);
                }
            }
        }
    }

    /// Each signed report, with its asker and the number of the inquiry.
    pub fn reports(&self, disk: &dyn Disk) -> impl Iterator<Item = (DeviceId, u32, Vec<u8>)> {
        self.loads().filter_map(|load| match load {
            Load::Report(asker, number) => Some((asker, number, self.row(disk, load)?)),
            _ => None,
        })
    }
}
