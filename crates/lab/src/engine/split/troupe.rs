//! Plays one host's part in every spell. Each gets a thread as soon as this host's devices have reached it,
//! since it may have to wait for another host, which may be waiting for a different one.

use std::collections::{BTreeMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::channel;

use super::{Split, guest};
use crate::LabError;
use crate::engine::island::Island;
use crate::engine::plan::Spell;
use crate::engine::shared::Shared;
use crate::engine::station::Station;

pub(in crate::engine) fn play(
    shared: &Shared,
    split: &Split,
    spells: &[Spell],
    stations: Vec<Station>,
) -> Result<Vec<Station>, LabError> {
    let mut itineraries = vec![VecDeque::new(); stations.len()];
    for (index, spell) in spells.iter().enumerate() {
        spell.devices.iter().for_each(|&(device, _)| itineraries[device].push_back(index));
    }
    let (mut idle, mut done): (Vec<_>, Vec<_>) = stations.into_iter().partition(|station| split.owns(station.index));
    let mut gathering: BTreeMap<usize, Vec<Station>> = BTreeMap::new();
    let mut playing: Vec<usize> = Vec::new();
    let (finished, finishes) = channel();
    std::thread::scope(|scope| {
        loop {
            for station in idle.drain(..) {
                let Some(index) = itineraries[station.index].pop_front() else {
                    done.push(station);
                    continue;
                };
                let (spell, party) = (&spells[index], gathering.entry(index).or_default());
                party.push(station);
                let expected = spell.devices.iter().filter(|&&(device, _)| split.owns(device)).count();
                if party.len() == expected || split.conductor(spell) != split.number {
                    let (party, finished) = (gathering.remove(&index).unwrap_or_default(), finished.clone());
                    playing.push(index);
                    scope.spawn(move || {
                        let played = catch_unwind(AssertUnwindSafe(|| take_part(shared, split, spell, party)));
                        _ = finished.send((index, played.unwrap_or(Err(LabError::Setup("a device panicked".into())))));
                    });
                }
            }
            let Some(&slowest) = playing.iter().min() else { return Ok(()) };
            shared.settings.progress.reach(spells[slowest].from);
            let (index, played) = finishes.recv().expect("there is a sender here");
            playing.swap_remove(playing.iter().position(|&spell| spell == index).expect("it was being played"));
            idle = played.inspect_err(|_| split.mesh.close())?;
        }
    })?;
    done.sort_by_key(|station| station.index);
    Ok(done)
}

fn take_part(shared: &Shared, split: &Split, spell: &Spell, mut party: Vec<Station>) -> Result<Vec<Station>, LabError> {
    let (conductor, stay) = (split.conductor(spell), |device| (device, spell.from.0));
    if conductor != split.number {
        let station = party.pop().expect("guests go one by one");
        let line = split.mesh.line(conductor, stay(station.index));
        return Ok(vec![guest::stay(shared, spell, station, line)?]);
    }
    for &(device, _) in spell.devices.iter().filter(|&&(device, _)| !split.owns(device)) {
        party.push(guest::receive(device, split.mesh.line(split.owners[device], stay(device)))?);
    }
    party.sort_by_key(|station| station.index);
    let mut island = Island::new(shared, spell, party);
    island.play_split(spell.to)?;
    island.end();
    Ok(island.stations.into_iter().filter_map(guest::send_home).collect())
}
