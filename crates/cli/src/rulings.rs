//! What a shelter can decide about another device, and how that is undone.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use floodline_api::{DeviceId, ErasureId, ErasureState, RESTORED, RecordId, Refusal, Reply, Request};
use floodline_fleet::Role;
use floodline_node::{Annulment, Enrolled, KnownDevice, Ruled, Undone, wall_clock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::connection::{Connection, unexpected};
use crate::fleet::KeyFile;
use crate::output::{count, harmless, table};
use crate::{Global, devices};

#[derive(Subcommand)]
pub enum Command {
    /// List the devices that this one knows of, with each one's camp, version and state, and when it was last heard of
    ///
    /// A device knows the version only of those that it has met. A shelter also hears of any device whose writes reach it.
    Devices(devices::Filter),
    /// At a shelter: a device has been destroyed, so have the copies that it held made again
    Lost {
        #[command(flatten)]
        subject: Subject,
        /// Also send for its long values that have not arrived here. Repeat it later to write what they replaced
        /// beside those that are overdue. It is off because a value that comes after all is then in dispute
        // How often that gains anything was not measured. See journal/bugs/lost-body-hides-a-lasting-value.md.
        #[arg(long)]
        restore: bool,
    },
    /// At a shelter: a device may be in the wrong hands, so do that and also have every device refuse it
    Revoke {
        #[command(flatten)]
        subject: Subject,
        /// Also write again what it has overwritten since then: as in 3h, 2027-01-06T08:00:00Z, or "always".
        /// A time with no offset is local. It is off because it undoes honest edits too. The times are those of the device's own clock, so use
        /// "always" if a thief has set that back
        #[arg(long, value_name = "TIME", value_parser = moment)]
        undo_since: Option<i64>,
    },
    /// At a shelter: list the records that a lost or stolen device may have held
    HeldBy {
        /// Its name, or its number
        device: String,
        /// For a handheld, also list the records of other camps, which it had only if it looked them up or was a hub
        #[arg(long)]
        all: bool,
    },
    /// Undo `lost` or `revoke`, with the fleet's key
    ///
    /// Run it at a device that has heard of the ruling. A revoked device that has been restarted has no key with which to
    /// hear of this, so run it there too. A volunteer who is refused only because their shelter was
    /// revoked needs no key: any other shelter that knows of them can readmit them.
    Reinstate {
        #[command(flatten)]
        subject: Subject,
        /// The device is a stolen shelter: leave it revoked, and undo every ruling that it has made
        // It saves reinstating each victim. It is off because it also undoes honest rulings, so use it only for a stolen
        // shelter. There is nothing to measure. See journal/bugs/revocation-cannot-be-undone.md.
        #[arg(long)]
        its_victims: bool,
        #[command(flatten)]
        key: KeyFile,
    },
}

#[derive(Args)]
pub struct Subject {
    /// Its name, or its number. Write name:7 or number:7 where that could be either
    device: String,
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

/// Seconds since 1970. A time with no offset is local, as it is in a sheet.
fn moment(text: &str) -> Result<i64> {
    let seconds = |span: Duration| i64::try_from(span.as_secs()).unwrap_or(i64::MAX);
    if text == "always" {
        return Ok(i64::MIN);
    }
    if let Ok(ago) = humantime::parse_duration(text) {
        return Ok(wall_clock().0.saturating_sub(seconds(ago)));
    }
    let local =
        |_| text.parse::<jiff::civil::DateTime>().and_then(|time| jiff::tz::TimeZone::system().to_timestamp(time));
    let time = text.parse::<jiff::Timestamp>().or_else(local);
    Ok(time.map_err(|_| anyhow!("write it as 3h or 2027-01-06T08:00:00Z"))?.as_second())
}

/// The running device, and the devices that it knows of.
struct Roll<'a> {
    global: &'a Global,
    connection: Connection,
    devices: Vec<Enrolled>,
}

impl Command {
    pub fn run(self, global: &Global) -> Result<()> {
        if let Self::Reinstate { key, .. } = &self {
            crate::unlocking::unlock_device(global, global.unlock_as.as_deref(), key)?;
        }
        let mut roll = Roll { global, connection: Connection::open(global)?, devices: Vec::new() };
        let known: Vec<KnownDevice> = roll.call("devices", &())?;
        roll.devices = known.iter().map(|known| known.enrolled.clone()).collect();
        match self {
            Self::Devices(filter) => devices::list(&known, filter, global.output()),
            Self::HeldBy { device, all } => {
                let device = identify(&device, &roll.devices)?;
                let lost =
                    roll.known(device).next().cloned().ok_or_else(|| anyhow!("device {device} is not known here"))?;
                crate::exposure::list(&mut roll.connection, &lost, all, global.output())
            }
            Self::Lost { subject, restore } => roll.rule(&subject, false, restore.then_some(i64::MIN)),
            Self::Revoke { subject, undo_since } => roll.rule(&subject, true, undo_since),
            Self::Reinstate { subject, its_victims, key } => roll.reinstate(&subject, its_victims, &key),
        }
    }
}

impl Roll<'_> {
    fn call<T: DeserializeOwned>(&self, route: &str, body: &impl Serialize) -> Result<T> {
        #[derive(Deserialize)]
        struct Reply<T> {
            result: T,
        }
        Ok(self.connection.client.post::<Reply<T>>(&format!("/v1/roll/{route}"), body)?.result)
    }

    fn known(&self, device: DeviceId) -> impl Iterator<Item = &Enrolled> {
        self.devices.iter().filter(move |it| it.device == device)
    }

    fn describe(&self, device: DeviceId) -> String {
        let names: Vec<_> = self.known(device).map(|it| it.name.as_str()).collect();
        if names.is_empty() { format!("device {device}") } else { format!("{} (device {device})", names.join(" and ")) }
    }

    fn rule(&mut self, subject: &Subject, revoke: bool, undo_since: Option<i64>) -> Result<()> {
        let device = identify(&subject.device, &self.devices)?;
        let (name, mut notes) = (self.describe(device), String::new());
        if self.known(device).next().is_none() {
            notes += "\nNo device with that number has been heard of here yet, so check the number.";
        }
        let volunteers = self.devices.iter().filter(|it| revoke && it.depends_on(device));
        let cut_off: Vec<_> = volunteers.map(|it| it.device).collect();
        if !cut_off.is_empty() {
            let names: Vec<_> = cut_off.iter().map(|&device| self.describe(device)).collect();
            notes += &format!(
                "\nThis also cuts off the volunteers that it enrolled or readmitted: {}. They may hold the only copies \
                 of their camp's reports. Readmit each one that you trust with `floodline reinstate NAME`, or have them \
                 join again.",
                names.join(", ")
            );
        }
        if revoke && self.known(device).any(|it| it.role == Role::Shelter) {
            notes +=
                "\nAny volunteers of its that turn up later are cut off too, and `floodline devices` will list them.";
            notes += "\nPeople whose records it made expire stay hidden from the public, unless --undo-since covers that. \
                      Ferry plans ignore the positions that it gave camps, but for those from before --undo-since: \
                      `floodline overview` lists them.";
        }
        ensure!(
            revoke || undo_since.is_none() || self.known(device).all(|it| !it.revoked),
            "{name} has been revoked: use `floodline revoke --undo-since` to put back what it overwrote"
        );
        let (verb, request) =
            if revoke { ("revoke", Request::Revoke(device)) } else { ("declare lost", Request::DeclareLost(device)) };
        confirm(subject.yes, &format!("Only the fleet's key can undo this.{notes}\nReally {verb} {name}?"))?;
        self.connection.ask(request)?;

        let undone = undo_since.map(|since| self.undo(device, since)).transpose().map_err(|error| {
            let ruled = if revoke { "revoked" } else { "declared lost" };
            let text = format!(
                "{name} has been {ruled}, but not all that it overwrote has been put back, so repeat the command \
                 later: {error}{notes}"
            );
            error.context(text)
        })?;
        let Undone { edits, elsewhere, awaited, queued, by_hand, counts, erased, .. } = undone.unwrap_or_default();
        let erasures = if revoke { self.erasures_to_review()? } else { Vec::new() };
        let report = json!({"device": device, "cut_off": cut_off, "undone": edits.len(), "recount": counts, "by_hand": by_hand, "awaited": awaited, "queued": queued, "erased": erased, "erasures": erasures});
        self.global.output().show(&report, || {
            let mut text = format!("Done. Word about {name} goes out ahead of all else.{notes}");
            if undo_since.is_some() {
                text += &format!("\nUndid {}. Repeat this if more arrive.", count(edits.len() as u64, "change"));
            }
            if !by_hand.is_empty() {
                text += &format!("\nIt also changed these fields, so correct them by hand:\n{}", fields(&by_hand));
            }
            if !awaited.is_empty() {
                text += &format!(
                    "\nAnother device may have its text for these fields, so they were sent for and left as they are. If \
                     they have not come after 2 days with vehicles passing (10 days in a fleet with districts), declare \
                     any other destroyed devices lost, and repeat this to show any earlier values beside them:\n{}",
                    fields(&awaited)
                );
            }
            if !queued.is_empty() {
                text += &format!(
                    "\nThere was no room to send for these too. They have their turn when you repeat this:\n{}",
                    fields(&queued)
                );
            }
            if !counts.is_empty() {
                text += &format!("\nIt also changed these counts, so count them again:\n{}", fields(&counts));
            }
            if !erased.is_empty() {
                text += &format!("\nIt also changed these fields, which a final erasure has destroyed:\n{}", fields(&erased));
            }
            if !erasures.is_empty() {
                text += &format!(
                    "\nA revoked shelter has ordered or undone these erasures, so review each in `floodline erasures`:\n{}",
                    table(erasures.iter().map(|id| [id.to_string()]))
                );
            }
            text
        })?;
        ensure!(
            elsewhere.is_empty(),
            "the earlier text of these fields is not on this device: repeat the command at other shelters\n{}",
            fields(&elsewhere)
        );
        Ok(())
    }

    /// Those that a revoked shelter has had the last word on, and that are not final.
    fn erasures_to_review(&mut self) -> Result<Vec<ErasureId>> {
        let Reply::Erasures(list) = self.connection.ask(Request::Erasures)? else { return unexpected() };
        let open = list.erasures.into_iter().filter(|it| it.state != ErasureState::Final);
        Ok(open.filter(|it| it.undone.as_ref().unwrap_or(&it.ordered).revoked).map(|it| it.id).collect())
    }

    fn undo(&mut self, device: DeviceId, since: i64) -> Result<Undone> {
        let mut undone: Undone = self.call("overwritten", &(device, since))?;
        let sums: BTreeMap<_, _> = undone.sums.drain(..).map(|(record, field, sum)| ((record, field), sum)).collect();
        for (record, edit) in std::mem::take(&mut undone.edits) {
            let field = edit.set.keys().chain(&edit.unset).find(|field| !field.starts_with(RESTORED)).cloned();
            let field = (record, field.unwrap_or_default());
            let is_count = edit.set.get(&field.1).is_none_or(|value| value.is_i64());
            // An ordinary edit is in this user's session, but is refused if an erasure hides its entry.
            let put_back = |roll: &Self, sum: Option<&i64>| roll.call("put-back", &(record, &edit, &field.1, sum));
            let is_erased = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Refusal::Erased));
            let outcome = match sums.get(&field).filter(|_| is_count) {
                Some(sum) => put_back(self, Some(sum)),
                None => match self.connection.ask(Request::Edit(record, edit.clone())) {
                    Err(error) if is_erased(&error) => put_back(self, None),
                    outcome => outcome.map(drop),
                },
            };
            match outcome {
                Ok(()) => undone.edits.push((record, edit)),
                Err(error) if is_erased(&error) => undone.erased.push(field),
                // It need not hold up the rest.
                Err(error) if matches!(error.downcast_ref(), Some(Refusal::Invalid(_) | Refusal::TooLarge(_))) => {
                    undone.by_hand.push(field);
                }
                Err(error) => return Err(error),
            }
        }
        for position in &undone.positions {
            self.connection.ask(Request::Locate(position.clone()))?;
        }
        Ok(undone)
    }

    fn reinstate(&mut self, subject: &Subject, its_victims: bool, key: &KeyFile) -> Result<()> {
        let device = identify(&subject.device, &self.devices)?;
        let mut rulings: Vec<Ruled> = self.call("rulings", &())?;
        rulings.retain(|it| it.against().is_some_and(|against| device == if its_victims { it.by } else { against }));
        let is_cut_off = |roll: &Self| {
            let sponsor = roll.known(device).find(|it| it.revoked).and_then(|it| it.sponsor);
            !its_victims && sponsor.is_some_and(|shelter| roll.known(shelter).any(|it| it.revoked))
        };
        let mut devices: Vec<_> = rulings.iter().filter_map(Ruled::against).collect();
        devices.extend(is_cut_off(self).then_some(device));
        devices.sort();
        devices.dedup();
        ensure!(!devices.is_empty(), "no such ruling is known here: run this at a device that has heard of it");
        let names = devices.iter().map(|&device| self.describe(device)).collect::<Vec<_>>().join(", ");
        confirm(subject.yes, &format!("Whoever has them can read and write again. Really reinstate {names}?"))?;

        if !rulings.is_empty() {
            let (authority, _lock) = key.load()?;
            for some in rulings.chunks(Annulment::MAX_RULINGS) {
                self.call::<()>("annul", &Annulment::sign(&authority, some))?;
            }
            self.devices = self.call("devices", &())?;
        }
        if is_cut_off(self) {
            self.call::<()>("readmit", &device)?;
        }
        self.global.output().show(&json!({"devices": devices}), || match its_victims {
            true => format!("Done. Its rulings on these are undone, but any by other shelters still stand: {names}."),
            false => format!("Done. Word about {names} goes out ahead of all else."),
        })
    }
}

fn fields(fields: &[(RecordId, String)]) -> String {
    table(fields.iter().map(|(record, field)| [record.to_string(), field.clone()]))
}

/// The device that `text` can only mean.
fn identify(text: &str, devices: &[Enrolled]) -> Result<DeviceId> {
    let number_in = |text: &str| text.parse().ok().map(DeviceId).filter(|device| device.to_string() == text);
    if let Some(number) = text.strip_prefix("number:").and_then(number_in) {
        return Ok(number);
    }
    let (name, number) = text.strip_prefix("name:").map_or((text, number_in(text)), |name| (name, None));
    let named: Vec<_> = devices.iter().filter(|it| it.name == name).map(|it| it.device).collect();
    // Where devices are named by numbers, this may be the name of one that has not been heard of yet.
    let has_numeric_names = devices.iter().any(|it| it.sponsor.is_none() && number_in(&it.name).is_some());
    let is_in_use = |number| devices.iter().any(|it| it.device == number);
    match (&named[..], number) {
        (&[device], Some(number)) if device == number || !is_in_use(number) => Ok(device),
        (&[device], None) => Ok(device),
        ([], Some(number)) if !has_numeric_names => Ok(number),
        ([] | [_], Some(_)) => bail!("{text} could be a name or a number: write name:{text} or number:{text}"),
        ([], None) => bail!(
            "no device called {name:?} has been heard of here: give its number instead, which `floodline fleet list` \
             or `join` printed, and which is the first part of the id of anything that it wrote"
        ),
        _ => {
            let numbers: Vec<_> = named.iter().map(|device| format!("number:{device}")).collect();
            bail!("several devices are called {name:?}: write one of {}", numbers.join(", "))
        }
    }
}

/// Asks a person, unless they have said `yes` already.
pub fn confirm(yes: bool, question: &str) -> Result<()> {
    if yes {
        return Ok(());
    }
    ensure!(std::io::stdin().is_terminal(), "this needs to be confirmed: add --yes to go ahead");
    eprint!("{} [y/N] ", harmless(question));
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim().to_lowercase().starts_with('y'), "nothing was done");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::moment;

    #[test]
    fn a_times_offset_counts() {
        for time in ["2027-01-09T13:08:26Z", "2027-01-09T18:38:26.550815+05:30", "2027-01-09 08:08:26-05:00"] {
            assert_eq!(moment(time).unwrap(), 1_799_500_106, "{time}");
        }
    }
}
