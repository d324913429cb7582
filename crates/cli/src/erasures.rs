//! Erasing a person, and undoing or confirming that.

use anyhow::{Result, anyhow, ensure};
use clap::{Args, Subcommand};
use floodline_api::{
    Confirm, EntryId, Erase, ErasedEntry, Erasure, ErasureAct, ErasureId, ErasureRuling, ErasureState, Reply, Request,
    Undo,
};
use floodline_node::{confirm_as_fleet, wall_clock};

use crate::Global;
use crate::connection::{Connection, unexpected};
use crate::fleet::KeyFile;
use crate::output::{span, table};
use crate::rulings::confirm;

#[derive(Subcommand)]
pub enum Command {
    /// At a shelter: erase a person, with all their linked entries, photos and messages
    ///
    /// Every device that hears of it hides them. Nothing is destroyed until `floodline erasures confirm` is run at a
    /// shelter in another camp, or with the fleet's key.
    Erase {
        /// One of their records, or a guest as ROSTER.GUEST
        #[arg(required = true, value_name = "ENTRY")]
        entries: Vec<EntryId>,
        /// Erase only the entries that are named, and not those linked to them
        #[arg(long)]
        only: bool,
        #[command(flatten)]
        decision: Decision,
    },
    /// List the erasures that this device has heard of, or undo or confirm one
    Erasures {
        #[command(subcommand)]
        step: Option<Step>,
    },
}

#[derive(Subcommand)]
pub enum Step {
    /// At a shelter: show the person again, unless the erasure is final
    Undo {
        #[arg(required = true, value_name = "ERASURE")]
        erasures: Vec<ErasureId>,
        #[command(flatten)]
        decision: Decision,
    },
    /// At a shelter of another camp than the one that ordered it: have every device destroy the person's data
    Confirm {
        erasure: ErasureId,
        /// Confirm it with the fleet's key, which works at any shelter
        #[arg(long)]
        with_fleet_key: bool,
        #[command(flatten)]
        key: KeyFile,
        #[command(flatten)]
        decision: Decision,
    },
}

#[derive(Args)]
pub struct Decision {
    /// Who has decided it, for the log
    #[arg(long, value_name = "NAME", default_value = "")]
    staff: String,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

fn all(device: &mut Connection) -> Result<Vec<Erasure>> {
    let Reply::Erasures(list) = device.ask(Request::Erasures)? else { return unexpected() };
    Ok(list.erasures)
}

fn rule(device: &mut Connection, ruling: ErasureRuling) -> Result<Erasure> {
    let Reply::Erasure(erasure) = device.ask(Request::Erasure(ruling))? else { return unexpected() };
    Ok(erasure)
}

/// The desk has the rule for which entries are one person, so the command line asks it.
fn person(device: &Connection, entry: &EntryId) -> Result<Vec<ErasedEntry>> {
    Ok(serde_json::from_reader(device.client.download(&(floodline_desk::address(entry) + "/person"))?)?)
}

fn rows(entries: &[ErasedEntry]) -> String {
    table(entries.iter().map(|erased| [erased.entry.to_string(), erased.names.join(", ")]))
}

fn describe(erasure: &Erasure) -> String {
    let id = erasure.id;
    let mut text = match erasure.state {
        ErasureState::Ordered => format!(
            "Erasure {id} hides these. To destroy them, run `floodline erasures confirm {id}` at a shelter in another \
             camp, or with --with-fleet-key.\n"
        ),
        ErasureState::Confirmed => {
            format!("Erasure {id} is confirmed, and becomes final when a vehicle or another shelter hears of that.\n")
        }
        ErasureState::Final => format!("Erasure {id} is final.\n"),
        ErasureState::Undone if erasure.still_hidden => {
            format!("Erasure {id} has been undone, but another erasure still hides some of these.\n")
        }
        ErasureState::Undone => format!("Erasure {id} has been undone.\n"),
    };
    text += &rows(&erasure.entries);
    let confirmed = if erasure.by_fleet_key { "Confirmed with the fleet's key" } else { "Confirmed" };
    let steps = [
        ("Ordered", Some(&erasure.ordered)),
        (confirmed, erasure.confirmed.as_ref()),
        ("Undone", erasure.undone.as_ref()),
    ];
    for (step, act) in steps {
        let Some(ErasureAct { device, staff, at, revoked, .. }) = act else { continue };
        let by = if staff.is_empty() { String::new() } else { format!(" by {staff}") };
        let age = span(wall_clock().0.saturating_sub(*at).max(0) as u64);
        text += &format!("{step}{by} at {device}{}, {age} ago.\n", if *revoked { " (since revoked)" } else { "" });
    }
    if let Some(why) = erasure.cannot_confirm.as_ref().filter(|_| erasure.state == ErasureState::Ordered) {
        text += &format!("It cannot be confirmed here: {why}.\n");
    }
    if !erasure.stragglers.is_empty() {
        text += "These were also logged as this person, and are only hidden. `floodline erase --only` erases them:\n";
        text += &table(erasure.stragglers.iter().map(|it| [it.entry.to_string(), it.names.join(", ")]));
    }
    text
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        let (device, output) = (&mut Connection::open(global)?, global.output());
        let ruling = match self {
            Self::Erase { entries, only, decision } => {
                let mut listed = Vec::new();
                for entry in entries {
                    listed.extend(if only {
                        vec![ErasedEntry { entry, names: Vec::new() }]
                    } else {
                        person(device, &entry)?
                    });
                }
                listed.sort_by(|a, b| a.entry.cmp(&b.entry));
                listed.dedup();
                confirm(decision.yes, &format!("{}Really erase these on every device?", rows(&listed)))?;
                let entries = listed.into_iter().map(|erased| erased.entry).collect();
                ErasureRuling::Order(Erase { entries, staff: decision.staff })
            }
            Self::Erasures { step: None } => return show_all(all(device)?, global),
            Self::Erasures { step: Some(Step::Undo { erasures, decision }) } => {
                confirm(decision.yes, "Every device will show them again. Really undo it?")?;
                let undo = |id| rule(device, ErasureRuling::Undo(id, Undo { staff: decision.staff.clone() }));
                return show_all(erasures.into_iter().map(undo).collect::<Result<_>>()?, global);
            }
            Self::Erasures { step: Some(Step::Confirm { erasure: id, with_fleet_key, key, decision }) } => {
                let unknown = || anyhow!("erasure {id} has not reached this device: check the id");
                let erasure = all(device)?.into_iter().find(|it| it.id == id).ok_or_else(unknown)?;
                ensure!(erasure.state != ErasureState::Undone, "that erasure has been undone: order a new one");
                confirm(
                    decision.yes,
                    &format!("{}Nothing can undo this. Really destroy these?", rows(&erasure.entries)),
                )?;
                let authority = with_fleet_key.then(|| key.load()).transpose()?;
                let fleet_signature = authority.map(|(authority, _)| confirm_as_fleet(&authority, &erasure.digest).0);
                ErasureRuling::Confirm(id, Confirm { staff: decision.staff, fleet_signature })
            }
        };
        let erasure = rule(device, ruling)?;
        output.show(&erasure, || describe(&erasure))
    }
}

fn show_all(erasures: Vec<Erasure>, global: &Global) -> Result<()> {
    global.output().show(&erasures, || match erasures.is_empty() {
        true => "No erasure has reached this device.".into(),
        false => Vec::from_iter(erasures.iter().map(describe)).join("\n"),
    })
}
