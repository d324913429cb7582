//! `floodline drive take`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;

use anyhow::{Result, ensure};
use floodline_api::DeviceId;
use floodline_client::Client;
use floodline_fleet::{Certificate, Role};
use floodline_node::{BoxId, Consignment, Enrolled, Freight, Readers, Ruled, Source, Unloaded, unload_in_rounds};
use indicatif::{ProgressBar, ProgressIterator};
use serde::Serialize;

use super::boxes::{Boxes, Contents, Found, PieceId, desk_id, encode, id_of};
use super::standing;
use crate::output::count;

/// The device serves nobody else while it takes in one helping.
const HELPING_BYTES: usize = 64 << 10;
const TAKEN: &str = "/v1/freight/taken";

#[derive(Default, Serialize)]
pub struct Report {
    #[serde(flatten)]
    pieces: Unloaded,
    damaged_files: u64,
    locked_files: u64,
    standing_searches: u64,
    staff: u64,
    /// The camp's other laptops whose standing searches are on the drive, and were left there.
    searches_left_of: BTreeSet<String>,
    /// Likewise for their trays.
    trays_left_of: BTreeSet<String>,
    /// The fillers whose boxes were left because they have revoked each other, or been revoked by one that has.
    disputed_fillers: Vec<String>,
}

/// One filler's boxes, and what they say of who is in the fleet.
#[derive(Default)]
struct Filling {
    filler: Option<Certificate>,
    numbers: Vec<u32>,
    freight: Vec<Freight>,
    /// Those in the freight.
    revocations: Vec<Ruled>,
}

impl Filling {
    /// The devices on whose word it rests. Unsigned boxes have only the authors of their rulings.
    fn authors(&self) -> Vec<DeviceId> {
        match &self.filler {
            Some(filler) => filler.sponsor().into_iter().chain([filler.claims.device]).collect(),
            None => self.revocations.iter().map(|ruled| ruled.by).collect(),
        }
    }

    fn accused(&self) -> BTreeSet<DeviceId> {
        self.revocations.iter().filter_map(Ruled::against).collect()
    }

    /// A revocation that the device has accepted already is no accusation. Whoever rested on one of those `revoked` is
    /// either refused for that, or has been readmitted.
    fn accuses(&self, other: &Self, revoked: &BTreeSet<DeviceId>) -> bool {
        self.filler != other.filler
            && other.authors().iter().any(|it| self.accused().contains(it) && !revoked.contains(it))
    }
}

struct Taking<'a> {
    boxes: &'a Boxes,
    device: &'a Client,
    me: &'a Certificate,
    trust_revoked: bool,
    last_box: BoxId,
    /// The boxes that could not be opened, each with whether it is locked rather than damaged.
    unopened: BTreeMap<u32, bool>,
    /// The devices that the fillers of the locked boxes held to be revoked.
    locked_out: BTreeSet<DeviceId>,
    /// The boxes that are left on the drive, since a thief may have filled them.
    put_off: BTreeSet<u32>,
    /// The pieces in the other boxes.
    pieces: HashSet<PieceId>,
    /// The boxes that have a desk's backup, each with whose it is.
    desks: BTreeMap<u32, PieceId>,
    /// The locked boxes that the fleet's key has opened for this device at an earlier take, and those that it opens now.
    taken_before: HashSet<BoxId>,
    opened_by_key: BTreeSet<u32>,
    /// The boxes with the desk of another laptop of this camp, which is not taken while that laptop is in use.
    desks_left: BTreeSet<u32>,
    report: Report,
}

/// The laptops of this device's camp whose desks it may take over.
fn lost_laptops(device: &Client, me: &Certificate, trust_revoked: bool) -> Result<BTreeSet<DeviceId>> {
    #[derive(serde::Deserialize)]
    struct Reply {
        result: Vec<Enrolled>,
    }
    let (all, camp) = (device.post::<Reply>("/v1/roll/devices", &())?.result, standing(device, me)?.camp);
    let is_replaced =
        |it: &Enrolled| it.role == Role::Shelter && it.camp == camp && it.lost && (trust_revoked || !it.revoked);
    Ok(all.into_iter().filter(is_replaced).map(|it| it.device).collect())
}

/// A box whose desk was left counts as taken only until another of the camp's laptops is lost.
fn left_desk_id(id: BoxId, lost_laptops: &BTreeSet<DeviceId>) -> BoxId {
    id_of(&encode(&(id, lost_laptops)))
}

pub fn run(boxes: &Boxes, device: &Client, me: &Certificate, trust_revoked: bool) -> Result<Report> {
    let (unopened, locked_out, put_off, pieces, desks, opened_by_key, desks_left, report) = Default::default();
    let ids = Vec::from_iter(boxes.numbers().into_iter().filter_map(|number| boxes.id(number)));
    let noted = HashSet::<_>::from_iter(device.post_packed::<Vec<BoxId>>(TAKEN, &Vec::<BoxId>::new())?);
    let lost_laptops = lost_laptops(device, me, trust_revoked)?;
    let is_noted = |id: &BoxId| noted.contains(id) || noted.contains(&left_desk_id(*id, &lost_laptops));
    let taken_before = ids.iter().copied().filter(is_noted).collect();
    let last_box = ids.last().copied().unwrap_or_default();
    let mut taking = Taking {
        boxes,
        device,
        me,
        trust_revoked,
        last_box,
        unopened,
        locked_out,
        put_off,
        pieces,
        desks,
        taken_before,
        opened_by_key,
        desks_left,
        report,
    };
    taking.take_rulings()?;
    taking.take_freight()?;
    taking.take_desks()?;
    let missing = boxes.missing(|number| taking.unopened.get(&number) != Some(&false));
    let (locked, damaged): (Vec<_>, Vec<_>) = taking.lacking().partition(|number| taking.unopened[number]);
    let damaged_files = damaged.len() as u64 + missing;
    let report = Report { damaged_files, locked_files: locked.len() as u64, ..taking.report };
    device.post_packed::<()>("/v1/freight/finish", &report.left_out().is_empty().then_some(ids))?;
    if report.left_out().is_empty() && !taking.opened_by_key.is_empty() {
        let ids = Vec::from_iter(taking.opened_by_key.iter().filter_map(|number| {
            boxes
                .id(*number)
                .map(|id| if taking.desks_left.contains(number) { left_desk_id(id, &lost_laptops) } else { id })
        }));
        device.post_packed::<Vec<BoxId>>(TAKEN, &ids)?;
    }
    Ok(report)
}

impl Taking<'_> {
    /// A box that the drive fails to read counts as damaged, so that the rest can still be taken.
    fn read(&mut self, number: u32) -> Result<Option<Contents>> {
        if self.put_off.contains(&number) {
            return Ok(None);
        }
        let found = match self.boxes.read(number) {
            Err(error) if error.is::<io::Error>() => Found::Damaged,
            found => found?,
        };
        if let Found::Sound(contents) = found {
            self.unopened.remove(&number);
            self.opened_by_key.extend(contents.needs_fleet_key.then_some(number));
            return Ok(Some(*contents));
        } else if matches!(found, Found::Locked(_))
            && self.boxes.id(number).is_some_and(|id| self.taken_before.contains(&id))
        {
            return Ok(None);
        }
        self.unopened.insert(number, matches!(found, Found::Locked(_)));
        if let Found::Locked(refused) = found {
            self.locked_out.extend(refused);
        }
        Ok(None)
    }

    /// The boxes that could not be opened, and that the others are not known to make up for.
    fn lacking(&self) -> impl Iterator<Item = u32> {
        self.unopened.keys().copied().filter(|&number| {
            let has_later_desk = |id| self.desks.range(number + 1..).any(|(_, desk)| desk == id);
            let list = self.boxes.list(number);
            !list.as_ref().is_some_and(|list| list.iter().all(|id| self.pieces.contains(id) || has_later_desk(id)))
        })
    }

    /// The certificates and rulings on the drive, by filler. A box is put off if one that is locked may revoke its filler.
    fn survey(&mut self) -> Result<Vec<Filling>> {
        let mut fillings: Vec<Filling> = Vec::new();
        for number in self.boxes.numbers().into_iter().progress() {
            let Some(Contents { freight, filler, .. }) = self.read(number)? else { continue };
            let at = fillings.iter().position(|it| it.filler == filler).unwrap_or_else(|| {
                fillings.push(Filling { filler, ..Filling::default() });
                fillings.len() - 1
            });
            fillings[at].numbers.push(number);
            fillings[at].freight.extend(freight.into_iter().filter(Freight::is_about_the_membership));
        }
        // A filler that has only carried a thief's ruling accuses nobody, once the coordinator has annulled it.
        let mut annulled: BTreeSet<Ruled> = self.device.post_packed("/v1/freight/annulled", &())?;
        annulled.extend(fillings.iter().flat_map(|it| &it.freight).flat_map(|piece| piece.annuls(self.boxes.root())));
        for Filling { freight, revocations, .. } in &mut fillings {
            freight.retain(|piece| piece.revocation().is_none_or(|ruled| !annulled.contains(&ruled.name())));
            revocations.extend(freight.iter().filter_map(Freight::revocation));
        }
        let may_be_revoked = |it: &mut Filling| match &it.filler {
            _ if self.trust_revoked => false,
            Some(filler) => filler != self.me && it.authors().iter().any(|it| self.locked_out.contains(it)),
            None => !self.locked_out.is_empty(),
        };
        for number in fillings.extract_if(.., may_be_revoked).flat_map(|it| it.numbers) {
            self.put_off.insert(number);
            self.unopened.insert(number, true);
        }
        Ok(fillings)
    }

    /// Takes the certificates and rulings first, so that no box is trusted because it comes before its filler's
    /// revocation. This device's own boxes lead, each filler waits for those that accuse it, and the revoked come last.
    /// Where fillers accuse each other, only a person can tell which is the thief, so their boxes are put off.
    fn take_rulings(&mut self) -> Result<()> {
        let (mut waiting, mut revoked) = (self.survey()?, Vec::new());
        loop {
            for filling in std::mem::take(&mut waiting) {
                let is_revoked = match &filling.filler {
                    Some(filler) => filler != self.me && standing(self.device, filler)?.revoked,
                    None => false,
                };
                if is_revoked { &mut revoked } else { &mut waiting }.push(filling);
            }
            let own = waiting.iter().position(|it| it.filler.as_ref() == Some(self.me));
            let Readers { refused, .. } = self.device.post_packed("/v1/freight/readers", &())?;
            let unaccused = || waiting.iter().position(|it| !waiting.iter().any(|other| other.accuses(it, &refused)));
            let any = (self.trust_revoked && !waiting.is_empty()).then_some(0);
            let Some(next) = own.or_else(unaccused).or(any) else {
                match self.take_agreed_revocations(&waiting, &refused)? {
                    true => continue,
                    false => break,
                }
            };
            let Filling { freight, filler, .. } = waiting.remove(next);
            self.report.pieces.new += self.unload(freight, filler.as_ref(), false)?.new;
        }
        for Filling { freight, filler, .. } in revoked {
            self.report.pieces.new += self.unload(freight, filler.as_ref(), false)?.new;
        }
        for Filling { numbers, filler, .. } in waiting {
            self.put_off.extend(numbers);
            let name = |it: Certificate| format!("{} (device {})", it.claims.name, it.claims.device.0);
            self.report.disputed_fillers.push(filler.map_or("a device that did not sign".into(), name));
        }
        Ok(())
    }

    /// Fillers that all bring the same revocations have no dispute, even if one is of the shelter that enrolled them.
    /// Takes in those revocations alone, and returns whether that has changed anything.
    fn take_agreed_revocations(&mut self, waiting: &[Filling], revoked: &BTreeSet<DeviceId>) -> Result<bool> {
        let news = BTreeSet::from_iter(waiting.iter().map(|it| &it.accused() - revoked));
        let is_a_filler =
            |device: &DeviceId| waiting.iter().flat_map(|it| &it.filler).any(|it| it.claims.device == *device);
        if news.len() != 1 || news.iter().flatten().any(is_a_filler) {
            return Ok(false);
        }
        for Filling { freight, filler, .. } in waiting {
            let revocations = freight.iter().filter(|piece| piece.revocation().is_some()).cloned().collect();
            self.report.pieces.new += self.unload(revocations, filler.as_ref(), false)?.new;
        }
        let Readers { refused, .. } = self.device.post_packed("/v1/freight/readers", &())?;
        Ok(refused.len() > revoked.len())
    }

    fn take_freight(&mut self) -> Result<()> {
        let numbers = self.boxes.numbers();
        let bar = ProgressBar::new(numbers.len() as u64);
        let pieces = unload_in_rounds(numbers.clone(), |number, after_segments| {
            bar.set_position(numbers.partition_point(|&it| it < number) as u64);
            let Some(Contents { freight, desk, filler, .. }) = self.read(number)? else { return Ok(None) };
            self.pieces.extend(freight.iter().map(|piece| id_of(piece.bytes())));
            self.desks.extend(desk.and(filler.as_ref()).map(|filler| (number, desk_id(filler))));
            self.unload(freight, filler.as_ref(), after_segments).map(Some)
        })?;
        self.report.pieces += pieces;
        Ok(())
    }

    fn source(&self, filler: Option<&Certificate>) -> Result<Source> {
        Ok(match filler {
            Some(filler) if filler == self.me => Source::Own,
            _ if self.trust_revoked => Source::Trusted,
            Some(filler) if !standing(self.device, filler)?.revoked => Source::Trusted,
            _ => Source::Unknown,
        })
    }

    fn unload(&self, freight: Vec<Freight>, filler: Option<&Certificate>, after_segments: bool) -> Result<Unloaded> {
        let (source, mut unloaded) = (self.source(filler)?, Unloaded::default());
        let mut rest = freight.into_iter().peekable();
        while rest.peek().is_some() {
            let (mut freight, mut bytes) = (Vec::new(), 0);
            while let Some(piece) = rest.next_if(|_| bytes < HELPING_BYTES) {
                bytes += piece.bytes().len() + 1;
                freight.push(piece);
            }
            let consignment = Consignment { freight, source, after_segments, last_box: self.last_box };
            unloaded += self.device.post_packed("/v1/freight/unload", &consignment)?;
        }
        Ok(unloaded)
    }

    /// Restores this device's own desk, and the standing searches and tray of any laptop that it replaces. The latest
    /// backup goes first, since it says which earlier ones it has absorbed.
    fn take_desks(&mut self) -> Result<()> {
        for number in self.desks.keys().rev().copied().collect::<Vec<_>>() {
            let Some(Contents { desk: Some(mut desk), filler: Some(filler), .. }) = self.read(number)? else {
                self.desks.remove(&number);
                continue;
            };
            // A later backup that cannot be read may have done away with some of these accounts.
            if self.lacking().any(|later| later > number && self.boxes.may_have_desk(later, &filler)) {
                desk.private.clear();
            }
            if filler != *self.me {
                let (mine, theirs) = (&self.me.claims, &filler.claims);
                if [mine.role, theirs.role] != [Role::Shelter; 2] || mine.camp != theirs.camp {
                    continue;
                }
                let laptop = standing(self.device, &filler)?;
                if !laptop.lost || (laptop.revoked && !self.trust_revoked) {
                    self.desks_left.insert(number);
                    self.report.trays_left_of.extend(desk.has_drafts().then(|| laptop.name.clone()));
                    self.report.searches_left_of.extend((desk.searches() > 0).then_some(laptop.name));
                    continue;
                }
            }
            let (searches, staff): (u64, u64) = self.device.post_packed("/v1/freight/desk/unload", &desk)?;
            self.report.standing_searches += searches;
            self.report.staff += staff;
        }
        Ok(())
    }
}

impl Report {
    pub fn check_whole(&self) -> Result<()> {
        let left_out = self.left_out();
        ensure!(left_out.is_empty(), "not everything was taken in:\n  {}", left_out.join("\n  "));
        Ok(())
    }

    pub fn describe(&self) -> String {
        let mut text = format!("Took in {} of freight.", count(self.pieces.new, "new piece"));
        if self.standing_searches + self.staff > 0 {
            text +=
                &format!("\nStanding searches restored: {}. Staff accounts: {}.", self.standing_searches, self.staff);
        }
        for laptop in self.searches_left_of.union(&self.trays_left_of) {
            let what = match (self.searches_left_of.contains(laptop), self.trays_left_of.contains(laptop)) {
                (true, true) => "the tray and the standing searches",
                (true, false) => "the standing searches",
                (false, _) => "the tray",
            };
            text += &format!(
                "\nThe drive also has {what} of {laptop}. If this laptop replaces it, declare it lost \
                 and take the drive again, with --trust-revoked if it is revoked."
            );
        }
        text
    }

    /// A sentence for each reason.
    fn left_out(&self) -> Vec<String> {
        let Unloaded { early, no_room, refused, revoked, .. } = self.pieces;
        let mut reasons = Vec::new();
        if self.damaged_files + refused > 0 {
            reasons.push(format!(
                "the drive is damaged ({}, {}). All that was sound has been taken in: fill a drive again where it came \
                 from, or let vehicles bring the rest",
                count(self.damaged_files, "unreadable file"),
                count(refused, "false piece")
            ));
        }
        if self.locked_files > 0 {
            reasons.push(format!(
                "this device cannot open {}, whose filler had revoked it or not yet heard of it. \
                 Name the fleet's key with --fleet, and add --trust-revoked if this device has been reinstated",
                count(self.locked_files, "file")
            ));
        }
        if !self.disputed_fillers.is_empty() {
            reasons.push(format!(
                "the drive has revocations of {}, from fillers that accuse each other, so their files were left. Find \
                 out which was stolen, revoke it at this shelter by its number, and take the drive again",
                self.disputed_fillers.join(" and ")
            ));
        }
        if revoked > 0 {
            reasons.push(format!(
                "only a revoked device vouches for {}. If the drive was filled before that device was stolen, and has \
                 been in safe hands since, add --trust-revoked",
                count(revoked, "piece")
            ));
        }
        if no_room > 0 {
            let pieces = count(no_room, "piece");
            reasons.push(format!("there was no room for {pieces}: raise `capacity`, and take the drive again"));
        }
        if early > 0 {
            let pieces = count(early, "piece");
            reasons.push(format!("{pieces} must wait for what came before: take the drive again once that has come"));
        }
        reasons
    }
}
