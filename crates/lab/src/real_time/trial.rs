//! One device under the heaviest work that it gets: a large camp's hub, taking in days of the valley's news.

use std::fmt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use floodline_api::Status;
use floodline_node::Folder;
use serde::Serialize;

use super::air::{Air, Radio};
use super::backlog::Backlog;
use super::latency::{self, Latencies, without_key};
use super::network::Network;
use super::plain::{Plain, is_finished, until};
use super::uses::Uses;
use crate::{LabError, Processes, Progress};

/// To get what is left of the backlog out of the way.
const DRAINING_BITS_PER_S: f64 = 50e6;
/// For the contact with nothing new.
const BRIEF: Duration = Duration::from_secs(4);

pub struct Trial<'a> {
    pub backlog: &'a Backlog,
    /// Without it, the handhelds elect one of themselves.
    pub with_laptop: bool,
    pub radio: Radio,
    /// Of the pass, and of each other stretch that is measured.
    pub span: Duration,
}

#[derive(Debug, Default, Serialize)]
pub struct TrialReport {
    pub hub_role: String,
    pub members: usize,
    /// Records and edits that the hub had been through before the pass, and that the pass brought it.
    pub entries: u64,
    pub updates_brought: u64,
    /// The share of one core, for the busiest member and for the hub.
    pub idle_member_cpu: f64,
    pub idle_hub_cpu: f64,
    /// Everything that the camp sent, with all headers.
    pub idle_bytes_per_s: f64,
    pub at_rest: Latencies,
    pub during_pass: Latencies,
    pub after_pass: Latencies,
    /// Both ways, over the whole of the first pass.
    pub first_meeting: Uses,
    /// Both ways: on the link, and on the air with headers and beacons.
    pub nothing_new: Uses,
    pub nothing_new_aired_bytes: u64,
    /// From starting the killed hub again to its first answered search.
    pub restart_s: f64,
    /// Peak resident bytes.
    pub hub_memory: u64,
    pub keeper_memory: u64,
    pub member_memory: u64,
    pub truck_memory: u64,
    /// The part of the hub's that is the program's own pages.
    pub program_memory: u64,
}

/// The hub is first.
struct Camp<'a> {
    devices: Vec<Plain<'a>>,
    hub_folder: Folder,
}

impl Trial<'_> {
    pub fn run(&self, host: &Processes, progress: &Progress, say: impl Fn(&str)) -> Result<TrialReport, LabError> {
        let scratch = tempfile::tempdir_in(host.scratch()).map_err(LabError::setup)?;
        let (ground, road) = (Network::new(1)?, Network::new(2)?);
        let air = Air::between(&ground, &road, self.radio, 1);
        let mut camp = self.pitch(host, scratch.path(), &ground, progress)?;
        let truck = self.backlog.copy(self.backlog.truck, scratch.path())?;
        let mut truck = Plain::start(host, &truck, &road, progress)?;
        // Copying has left the drive a gigabyte to write, which the first syncs would wait for.
        nix::unistd::sync();
        let (requests, before) = (&self.backlog.requests, camp.devices[0].status()?);
        let (members, entries) = (camp.devices.len() - 1, before.entries);
        let mut report = TrialReport { hub_role: before.role, members, entries, ..TrialReport::default() };

        say("every member writes and searches once");
        for (device, (write, search)) in
            camp.devices.iter_mut().zip(requests.writes.iter().rev().zip(&requests.searches))
        {
            device.ask(&without_key(write)).and(device.ask(search))?;
        }
        say("measuring at rest");
        report.at_rest = latency::measure(&camp.devices[0], requests, 0, self.span)?;
        say("the truck passes");
        air.open_for(self.span);
        report.during_pass = latency::measure(&camp.devices[0], requests, 1, self.span)?;
        report.after_pass = latency::measure(&camp.devices[0], requests, 2, self.span)?;
        report.first_meeting = traffic(&mut camp, &mut truck)?;
        report.updates_brought = camp.devices[0].status()?.contact_traffic.updates;

        say("the truck stays until nothing is left, and then passes again");
        air.set_rate(DRAINING_BITS_PER_S);
        air.open();
        until("the backlog is gone", progress, || Ok(is_finished(&truck.status()?).then_some(())))?;
        air.close();
        wait_until_parted(&mut camp, &mut truck, progress)?;
        air.set_rate(self.radio.bits_per_s);
        // Receipts for the backlog are still being made, and each is news.
        report.nothing_new = until("a contact brings nothing new", progress, || {
            let crossed = brief_contact(&air, &mut camp, &mut truck, progress)?;
            Ok(Some(crossed).filter(|crossed| !crossed.has_news()))
        })?;
        report.nothing_new_aired_bytes = air.bytes_by_second().iter().sum();

        say("measuring the idle camp");
        self.measure_idle(&camp, &ground, &mut report)?;
        (report.hub_memory, report.truck_memory) = (camp.devices[0].peak_memory_bytes(), truck.peak_memory_bytes());
        report.program_memory = camp.devices[0].program_bytes();
        for device in &mut camp.devices[1..] {
            let peak =
                if device.status()?.duty == "keeper" { &mut report.keeper_memory } else { &mut report.member_memory };
            *peak = device.peak_memory_bytes().max(*peak);
        }

        say("the hub is killed, and started again");
        camp.devices[0].ask(&without_key(&requests.writes[0]))?;
        drop(camp.devices.remove(0));
        let began = Instant::now();
        let mut hub = Plain::start(host, &camp.hub_folder, &ground, progress)?;
        until("the hub answers", progress, || Ok(hub.ask(&requests.searches[0]).ok()))?;
        report.restart_s = began.elapsed().as_secs_f64();
        Ok(report)
    }

    fn pitch<'a>(
        &self,
        host: &Processes,
        scratch: &std::path::Path,
        ground: &'a Network,
        progress: &Progress,
    ) -> Result<Camp<'a>, LabError> {
        let members = self.with_laptop.then_some(&self.backlog.laptop).into_iter().chain(&self.backlog.phones);
        let folders: Vec<Folder> =
            members.map(|&device| self.backlog.copy(device, scratch)).collect::<Result<_, _>>()?;
        let devices = folders.iter().map(|folder| Plain::start(host, folder, ground, progress));
        let mut devices: Vec<Plain> = devices.collect::<Result<_, _>>()?;
        let is_hub = |status: &Status| status.duty == "hub" && status.neighbours.len() + 1 >= folders.len();
        let hub = until("the camp has formed", progress, || {
            let statuses: Vec<Status> = devices.iter_mut().map(Plain::status).collect::<Result<_, _>>()?;
            Ok(statuses.iter().position(is_hub).filter(|_| statuses.iter().all(|status| !status.catching_up)))
        })?;
        devices.swap(0, hub);
        Ok(Camp { devices, hub_folder: folders[hub].clone() })
    }

    fn measure_idle(&self, camp: &Camp, ground: &Network, report: &mut TrialReport) -> Result<(), LabError> {
        let cpu = || camp.devices.iter().map(Plain::cpu_time).collect::<Vec<_>>();
        let (cpu_before, sent_before) = (cpu(), ground.bytes_sent()?);
        sleep(self.span);
        report.idle_bytes_per_s = (ground.bytes_sent()? - sent_before) as f64 / self.span.as_secs_f64();
        let mut shares = cpu()
            .into_iter()
            .zip(cpu_before)
            .map(|(now, before)| now.saturating_sub(before).div_duration_f64(self.span));
        report.idle_hub_cpu = shares.next().unwrap_or(0.0);
        report.idle_member_cpu = shares.fold(0.0, f64::max);
        Ok(())
    }
}

/// What contacts have brought to either side.
fn traffic<'a>(camp: &mut Camp<'a>, truck: &mut Plain<'a>) -> Result<Uses, LabError> {
    let statuses: Vec<Status> = camp.devices.iter_mut().chain([truck]).map(Plain::status).collect::<Result<_, _>>()?;
    Ok(Uses::of(&statuses))
}

fn brief_contact<'a>(
    air: &Air,
    camp: &mut Camp<'a>,
    truck: &mut Plain<'a>,
    progress: &Progress,
) -> Result<Uses, LabError> {
    let before = traffic(camp, truck)?;
    air.open_for(BRIEF);
    until("the truck has linked", progress, || Ok((!truck.status()?.neighbours.is_empty()).then_some(())))?;
    wait_until_parted(camp, truck, progress)?;
    Ok(traffic(camp, truck)?.since(&before))
}

fn wait_until_parted(camp: &mut Camp, truck: &mut Plain, progress: &Progress) -> Result<(), LabError> {
    let members = camp.devices.len() - 1;
    until("the truck has left", progress, || {
        Ok((truck.status()?.neighbours.is_empty() && camp.devices[0].status()?.neighbours.len() <= members)
            .then_some(()))
    })
}

impl fmt::Display for TrialReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "A {} as the hub of {} handhelds, {} entries into the log",
            self.hub_role, self.members, self.entries
        )?;
        writeln!(f, "  at rest:{}", self.at_rest)?;
        writeln!(f, "  during a pass that brought {} updates:{}", self.updates_brought, self.during_pass)?;
        writeln!(f, "  just after it:{}", self.after_pass)?;
        writeln!(f, "  answering {:.2} s after a kill", self.restart_s)?;
        let memory = [self.hub_memory, self.keeper_memory, self.member_memory, self.truck_memory];
        let [hub, keeper, member, truck] = memory.map(|bytes| bytes as f64 / 1e6);
        writeln!(
            f,
            "  peak memory: hub {hub:.1} MB, keeper {keeper:.1} MB, member {member:.1} MB, truck {truck:.1} MB"
        )?;
        writeln!(f, "    of which about {:.1} MB is the program itself", self.program_memory as f64 / 1e6)?;
        let (hub, member, bytes) = (100.0 * self.idle_hub_cpu, 100.0 * self.idle_member_cpu, self.idle_bytes_per_s);
        writeln!(
            f,
            "  idle: hub {hub:.3}% of a core, busiest member {member:.3}%, {bytes:.0} bytes a second in the camp"
        )?;
        writeln!(f, "  the first meeting: {}", self.first_meeting)?;
        let (link, air, seconds) = (&self.nothing_new, self.nothing_new_aired_bytes, BRIEF.as_secs());
        write!(f, "  a contact with nothing new: {link}; {air} on the air in {seconds} s, with beacons")
    }
}
