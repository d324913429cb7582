//! `floodline drive take`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;

use anyhow::{Result, ensure};
use floodline_client::Client;
use floodline_fleet::{Certificate, Role};
use floodline_node::{Consignment, Freight, Source, Unloaded};
use indicatif::ProgressIterator;
use serde::Serialize;

use super::boxes::{Boxes, Contents, PieceId, desk_id, id_of};
use super::standing;
use crate::output::{Output, count};

/// The device serves nobody else while it takes in one helping.
const HELPING_BYTES: usize = 64 << 10;

#[derive(Default, Serialize)]
struct Report {
    #[serde(flatten)]
    pieces: Unloaded,
    damaged_files: u64,
    standing_searches: u64,
    staff: u64,
    /// The camp's other laptops whose standing searches are on the drive, and were left there.
    searches_left_of: BTreeSet<String>,
}

struct Taking<'a> {
    boxes: &'a Boxes,
    device: &'a Client,
    me: &'a Certificate,
    trust_revoked: bool,
    sound: BTreeSet<u32>,
    pieces: HashSet<PieceId>,
    /// The boxes that have a desk's backup.
    desks: BTreeSet<u32>,
    report: Report,
}

pub fn run(boxes: &Boxes, device: &Client, me: &Certificate, trust_revoked: bool, output: Output) -> Result<()> {
    let (sound, pieces, desks, report) = Default::default();
    let mut taking = Taking { boxes, device, me, trust_revoked, sound, pieces, desks, report };
    taking.take_freight()?;
    taking.take_desks()?;
    let report = Report { damaged_files: boxes.count_lost(&taking.sound, &taking.pieces), ..taking.report };
    let Unloaded { early, no_room, refused, .. } = report.pieces;
    device.post_packed::<()>("/v1/freight/finish", &(early + no_room + refused + report.damaged_files == 0))?;
    output.show(&report, || report.describe())?;
    let left_out = report.left_out();
    ensure!(left_out.is_empty(), "not everything was taken in:\n  {}", left_out.join("\n  "));
    Ok(())
}

impl Taking<'_> {
    /// A box that the drive fails to read counts as damaged, so that the rest can still be taken.
    fn read(&mut self, number: u32) -> Result<Option<Contents>> {
        let contents = match self.boxes.read(number) {
            Err(error) if error.is::<io::Error>() => None,
            contents => contents?,
        };
        if contents.is_none() {
            self.sound.remove(&number);
        }
        Ok(contents)
    }

    /// Goes round the boxes that have early pieces, until a round brings nothing new.
    fn take_freight(&mut self) -> Result<()> {
        let (mut due, mut after_slices) = (self.boxes.numbers(), false);
        let mut latest = BTreeMap::new();
        while !due.is_empty() {
            let before = self.report.pieces.new;
            for number in std::mem::take(&mut due).into_iter().progress() {
                let Some(Contents { freight, desk, filler }) = self.read(number)? else { continue };
                if self.sound.insert(number) {
                    self.pieces.extend(freight.iter().map(|piece| id_of(piece.bytes())));
                    self.pieces.extend(desk.as_ref().and(filler.as_ref()).map(desk_id));
                    self.desks.extend(desk.map(|_| number));
                }
                let unloaded = self.unload(freight, filler.as_ref(), after_slices)?;
                self.report.pieces.new += unloaded.new;
                // A later box may vouch for what a revoked device signed, and may be all that an early piece needs.
                due.extend((unloaded.early + unloaded.revoked > 0).then_some(number));
                latest.insert(number, Unloaded { new: 0, ..unloaded });
            }
            if after_slices && self.report.pieces.new == before {
                break;
            }
            after_slices = true;
        }
        latest.into_values().for_each(|unloaded| self.report.pieces += unloaded);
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

    fn unload(&self, freight: Vec<Freight>, filler: Option<&Certificate>, after_slices: bool) -> Result<Unloaded> {
        let (source, mut unloaded) = (self.source(filler)?, Unloaded::default());
        let mut rest = freight.into_iter().peekable();
        while rest.peek().is_some() {
            let (mut freight, mut bytes) = (Vec::new(), 0);
            while let Some(piece) = rest.next_if(|_| bytes < HELPING_BYTES) {
                bytes += piece.bytes().len() + 1;
                freight.push(piece);
            }
            unloaded +=
                self.device.post_packed("/v1/freight/unload", &Consignment { freight, source, after_slices })?;
        }
        Ok(unloaded)
    }

    /// Restores this device's own desk, and the standing searches of any laptop that it replaces. The latest backup
    /// goes first, since it says which earlier ones it has absorbed.
    fn take_desks(&mut self) -> Result<()> {
        for number in std::mem::take(&mut self.desks).into_iter().rev() {
            let Some(Contents { desk: Some(desk), filler: Some(filler), .. }) = self.read(number)? else { continue };
            if filler != *self.me {
                let (mine, theirs) = (&self.me.claims, &filler.claims);
                if [mine.role, theirs.role] != [Role::Shelter; 2] || mine.camp != theirs.camp {
                    continue;
                }
                let laptop = standing(self.device, &filler)?;
                if !laptop.lost || (laptop.revoked && !self.trust_revoked) {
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
    fn describe(&self) -> String {
        let mut text = format!("Took in {} of freight.", count(self.pieces.new, "new piece"));
        if self.standing_searches + self.staff > 0 {
            text +=
                &format!("\nStanding searches restored: {}. Staff accounts: {}.", self.standing_searches, self.staff);
        }
        for laptop in &self.searches_left_of {
            text += &format!(
                "\nThe drive also has the standing searches of {laptop}. If this laptop replaces it, declare it lost \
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
