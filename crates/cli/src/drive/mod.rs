//! A USB drive as a carrier, and as a shelter's backup.
//!
//! It carries what a vehicle does, signed by whoever wrote it, and the device that takes it in checks it as it would
//! a vehicle's. It gives no receipts, so nothing is ever let go because a drive has it.

mod boxes;

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use floodline_client::Client;
use floodline_node::{Bookmark, Folder, Freight, Loaded, Unloaded};
use indicatif::{ProgressBar, ProgressIterator, ProgressStyle};
use serde_json::json;

use self::boxes::Boxes;
use crate::Global;
use crate::connection::Connection;
use crate::output::{Output, count, size};

const BOX_BYTES: usize = 4 << 20;
/// The device serves nobody else while it takes in one helping.
const HELPING_BYTES: usize = 64 << 10;

#[derive(Subcommand)]
pub enum Command {
    /// Add to the drive whatever this device has and the drive does not
    Fill { drive: PathBuf },
    /// Take from the drive whatever this device does not have
    Take { drive: PathBuf },
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let (Self::Fill { drive } | Self::Take { drive }) = &self;
        let boxes = Boxes::on(drive, &Folder::open(global.data())?.enrolment()?.fleet)?;
        let device = Connection::open(global)?.client;
        match self {
            Self::Fill { .. } => fill(&boxes, &device, global.output()),
            Self::Take { .. } => take(&boxes, &device, global.output()),
        }
    }
}

fn fill(boxes: &Boxes, device: &Client, output: Output) -> Result<()> {
    let (mut present, mut damaged, last) = (HashSet::new(), Vec::new(), boxes.last());
    for number in (1..=last).progress_count(last.into()) {
        match boxes.read(number)? {
            Some(freight) => present.extend(freight.iter().map(|piece| blake3::hash(piece.bytes()))),
            None => damaged.push(number),
        }
    }

    let progress =
        ProgressBar::no_length().with_style(ProgressStyle::with_template("{spinner} {decimal_bytes} added")?);
    let mut numbers = damaged.iter().copied().chain(last + 1..);
    let (mut bookmark, mut open_box, mut open_bytes) = (Some(Bookmark::default()), Vec::new(), 0);
    while let Some(from) = bookmark {
        let Loaded { freight, next } = device.post_packed("/v1/freight/load", &from)?;
        for piece in freight.into_iter().filter(|piece| present.insert(blake3::hash(piece.bytes()))) {
            open_bytes += piece.bytes().len();
            open_box.push(piece);
        }
        bookmark = next;
        if open_bytes >= BOX_BYTES || (bookmark.is_none() && open_bytes > 0) {
            boxes.write(numbers.next().expect("numbers never run out"), &std::mem::take(&mut open_box))?;
            progress.inc(std::mem::take(&mut open_bytes) as u64);
        }
    }
    numbers.take_while(|number| *number <= last).try_for_each(|number| boxes.write(number, &[]))?;
    progress.finish_and_clear();

    output.show(&json!({"added_bytes": progress.position(), "damaged_files": damaged.len()}), || {
        let mut text = format!(
            "Added {}. The drive has all that this device has, and can be unplugged.",
            size(progress.position())
        );
        if !damaged.is_empty() {
            let files = count(damaged.len() as u64, "damaged file");
            text += &format!("\nIt had {files}, now made again from this device. Think of replacing the drive.");
        }
        text
    })
}

fn take(boxes: &Boxes, device: &Client, output: Output) -> Result<()> {
    let mut waiting: Vec<_> = (1..=boxes.last()).collect();
    ensure!(!waiting.is_empty(), "there is nothing of Floodline's on that drive: fill it with `floodline drive fill`");
    let (mut total, mut damaged) = (Unloaded::default(), 0);
    // Boxes are in causal order unless one had to be made again, and then those after it need a second round.
    loop {
        let mut round = Unloaded::default();
        for number in std::mem::take(&mut waiting).into_iter().progress() {
            let Some(freight) = boxes.read(number)? else {
                damaged += 1;
                continue;
            };
            let unloaded = unload(device, &freight)?;
            waiting.extend((unloaded.early > 0).then_some(number));
            round += unloaded;
        }
        total = Unloaded {
            new: total.new + round.new,
            early: round.early,
            no_room: total.no_room.max(round.no_room),
            refused: total.refused.max(round.refused),
        };
        if waiting.is_empty() || round.new == 0 {
            break;
        }
    }

    let Unloaded { new, early, no_room, refused } = total;
    // Until all of a drive is in, the device may lack a mark of "do not disclose" that the drive has.
    if early + no_room + refused + damaged == 0 {
        device.post_packed::<()>("/v1/freight/finish", &())?;
    }
    output.show(
        &json!({"new": new, "early": early, "no_room": no_room, "refused": refused, "damaged_files": damaged}),
        || {
            let mut text = format!("Took in {} of freight.", count(new, "new piece"));
            if early > 0 {
                text += &format!(" {early} must wait for what came before them: take the drive in again later.");
            }
            if no_room > 0 {
                text += &format!(" There was no room for {no_room}.");
            }
            text
        },
    )?;
    if damaged + refused > 0 {
        bail!(
            "the drive is damaged ({}, {}). All that was sound has been taken in: fill the drive again where it came from, \
             or let vehicles bring the rest",
            count(damaged, "unreadable file"),
            count(refused, "false piece")
        );
    }
    Ok(())
}

fn unload(device: &Client, mut freight: &[Freight]) -> Result<Unloaded> {
    let mut unloaded = Unloaded::default();
    while !freight.is_empty() {
        let mut bytes = 0;
        let last = freight.iter().position(|piece| {
            bytes += piece.bytes().len();
            bytes >= HELPING_BYTES
        });
        let helping;
        (helping, freight) = freight.split_at(last.map_or(freight.len(), |last| last + 1));
        unloaded += device.post_packed("/v1/freight/unload", &helping)?;
    }
    Ok(unloaded)
}
