//! `floodline drive fill`.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use floodline_client::Client;
use floodline_fleet::Certificate;
use floodline_node::{Bookmark, DeskBackup, Loaded};
use indicatif::{ProgressBar, ProgressIterator, ProgressStyle};
use serde::Serialize;

use super::boxes::{Boxes, Found, PieceId, encode, id_of};
use super::standing;
use crate::output::{count, size};

const BOX_BYTES: usize = 4 << 20;

/// What is on a drive already.
#[derive(Default)]
struct Survey {
    pieces: HashSet<PieceId>,
    /// The latest backup of this device's desk, unless a box that cannot be read may have a later one.
    desk: Option<PieceId>,
    damaged: u64,
}

fn survey(boxes: &Boxes, device: &Client, me: &Certificate) -> Result<Survey> {
    let mut survey = Survey::default();
    for number in boxes.numbers().into_iter().progress() {
        let found = boxes.read(number)?;
        survey.damaged += u64::from(matches!(found, Found::Damaged));
        let Found::Sound(contents) = found else {
            survey.desk.take_if(|_| boxes.may_have_desk(number, me));
            continue;
        };
        // Whoever takes the drive may refuse what a revoked device has filled, or what nobody has signed once any
        // device is revoked. So that is added again.
        let is_trusted = match &contents.filler {
            Some(filler) => filler == me || !standing(device, filler)?.revoked,
            None => false,
        };
        if is_trusted {
            survey.pieces.extend(contents.freight.iter().map(|piece| id_of(piece.bytes())));
        }
        if let Some(desk) = contents.desk.filter(|_| contents.filler.as_ref() == Some(me)) {
            survey.desk = Some(id_of(&encode(&desk)));
        }
    }
    Ok(survey)
}

pub fn run(boxes: &mut Boxes, device: &Client, me: &Certificate, data_folder: &Path) -> Result<Report> {
    let Survey { mut pieces, desk: last_desk, damaged } = survey(boxes, device, me)?;
    boxes.lock_out_revoked(device.post_packed("/v1/freight/readers", &())?);
    // It is read before the records, so that a draft which staff accept meanwhile is in at least one of the two.
    let desk = device.post_packed::<Option<DeskBackup>>("/v1/freight/desk/load", &());
    let progress =
        ProgressBar::no_length().with_style(ProgressStyle::with_template("{spinner} {decimal_bytes} added")?);
    let (mut bookmark, mut open_box, mut open_bytes) = (Some(Bookmark::default()), Vec::new(), 0);
    while let Some(from) = bookmark {
        let Loaded { freight, next } = device.post_packed("/v1/freight/load", &from)?;
        for piece in freight.into_iter().filter(|piece| pieces.insert(id_of(piece.bytes()))) {
            open_bytes += piece.bytes().len();
            open_box.push(piece);
            if open_bytes >= BOX_BYTES {
                boxes.add(&std::mem::take(&mut open_box), None)?;
                progress.inc(std::mem::take(&mut open_bytes) as u64);
            }
        }
        bookmark = next;
    }
    if !open_box.is_empty() {
        boxes.add(&open_box, None)?;
        progress.inc(open_bytes as u64);
    }

    let desk = desk.map_err(|error| {
        anyhow!("the drive has every record, but the desk's staff, standing searches and tray were left out: {error}")
    })?;
    if let Some(desk) = desk {
        let bytes = encode(&desk);
        ensure!(
            bytes.len() <= DeskBackup::MAX_BYTES,
            "the drive has every record, but the desk's standing searches and tray take more than {}, and were left \
             out: empty the tray, stop the searches that are no longer needed, and repeat the command",
            size(DeskBackup::MAX_BYTES as u64)
        );
        if last_desk != Some(id_of(&bytes)) {
            boxes.add(&[], Some(desk))?;
            progress.inc(bytes.len() as u64);
        }
    }
    progress.finish_and_clear();
    boxes.folder().check_in_place().map_err(|error| {
        anyhow!(
            "cannot finish with {}: {error}. Plug it in again, and repeat the command",
            boxes.folder().path.display()
        )
    })?;

    let same_disk = boxes.folder().shares_a_disk_with(data_folder);
    Ok(Report { added_bytes: progress.position(), damaged_files: damaged, same_disk })
}

#[derive(Serialize)]
pub struct Report {
    added_bytes: u64,
    damaged_files: u64,
    same_disk: bool,
}

impl Report {
    pub fn describe(&self) -> String {
        [vec![self.summary()], self.doubts()].concat().join("\n")
    }

    pub fn summary(&self) -> String {
        let added = size(self.added_bytes);
        format!("Added {added}. The drive has all that this device has, and can be unplugged.")
    }

    /// The reasons not to rely on this drive as a backup.
    pub fn doubts(&self) -> Vec<String> {
        let mut doubts = Vec::new();
        if self.same_disk {
            doubts.push("That folder is on the same disk as this device's own data. Is the drive plugged in?".into());
        }
        if self.damaged_files > 0 {
            let files = count(self.damaged_files, "damaged file");
            doubts
                .push(format!("It has {files}, so other devices' backups on it may not be whole. Replace the drive."));
        }
        doubts
    }
}
