//! What is plotted.

use std::collections::{BTreeMap, BTreeSet};

use floodline_fleet::Role;
use maud::Markup;

use super::Run;
use super::chart::{self, Axis, GREY, Line, Stroke, colour, figure};
use crate::outcome::Waits;

const WIDE: (f64, f64) = (880.0, 280.0);
const HALF: (f64, f64) = (432.0, 190.0);
/// The most that the time to find may be over its limit, at p95, for a store to count as keeping up.
const KEEPING_UP: f64 = 1.1;
/// Ratios above this are drawn off the top.
const FAR_BEHIND: f64 = 2.0;

fn line(name: &str, colour: &'static str, stroke: Stroke, points: Vec<(f64, f64)>) -> Line {
    Line { name: name.into(), colour, stroke, points }
}

fn highest(lines: &[Line], part: fn(&(f64, f64)) -> f64) -> f64 {
    lines.iter().flat_map(|line| &line.points).map(part).fold(0.0, f64::max)
}

/// The share that has happened by each hour. It stops short of 100 if some never did.
fn curve(waits: &Waits) -> Vec<(f64, f64)> {
    waits.by_percent.iter().copied().zip((1..).map(f64::from)).collect()
}

fn curves(title: &str, size: (f64, f64), share: &'static str, lines: &[Line]) -> Markup {
    let hours = Axis::linear("hours since the write", 0.0, highest(lines, |point| point.0));
    chart::lines(title, size, &hours, &Axis::linear(share, 0.0, 100.0), lines)
}

fn each(runs: &[Run], points: impl Fn(&Run) -> Vec<(f64, f64)>) -> Vec<Line> {
    let name = |run: &Run| if runs.len() > 1 { run.title.clone() } else { String::new() };
    runs.iter().enumerate().map(|(number, run)| line(&name(run), colour(number), Stroke::Solid, points(run))).collect()
}

pub fn find(runs: &[Run]) -> Markup {
    let mut lines = each(runs, |run| curve(&run.find().measured));
    lines.iter_mut().zip(runs).for_each(|(line, run)| line.name.clone_from(&run.title));
    let mut limits: Vec<_> =
        runs.iter().map(|run| line("", "#cfd6dd", Stroke::Band, curve(&run.find().limit))).collect();
    limits[0].name = "the physical limit".into();
    lines.splice(..0, limits);
    curves("Time to find a sighting at a far shelter", WIDE, "% of searches that find it", &lines)
}

/// Only if some runs of one series differ in load.
pub fn load(runs: &[Run]) -> Option<Markup> {
    let mut lines: Vec<Line> = Vec::new();
    for run in runs.iter().filter(|run| run.summary.writes_a_day > 0.0) {
        let point = (run.summary.writes_a_day, run.ratio(|waits| waits.p95).unwrap_or(f64::INFINITY));
        match lines.iter_mut().find(|line| line.name == run.series) {
            Some(line) => line.points.push(point),
            None => lines.push(line(&run.series, colour(lines.len()), Stroke::Marked, vec![point])),
        }
    }
    lines.iter_mut().for_each(|line| line.points.sort_by(|a, b| a.0.total_cmp(&b.0)));
    lines.iter().find(|line| line.points[0].0 * 1.2 < line.points[line.points.len() - 1].0)?;
    let least = lines.iter().map(|line| line.points[0].0).fold(f64::INFINITY, f64::min);
    let most = highest(&lines, |point| point.0);
    let ratios = Axis::linear("p95 over the physical limit", 1.0, highest(&lines, |it| it.1).clamp(1.2, FAR_BEHIND));
    lines.push(line("keeping up: 1.10", GREY, Stroke::Dashed, vec![(least, KEEPING_UP), (most, KEEPING_UP)]));
    Some(chart::lines(
        "Time to find, as the load grows",
        WIDE,
        &Axis::logarithmic("updates a day", least, most),
        &ratios,
        &lines,
    ))
}

pub fn bytes(runs: &[Run]) -> Markup {
    let mut totals: BTreeMap<&str, u64> = BTreeMap::new();
    for (purpose, bytes) in runs.iter().flat_map(|run| &run.summary.contact_bytes_by_use) {
        *totals.entry(purpose).or_default() += bytes;
    }
    let mut parts: Vec<&str> = totals.iter().filter(|(_, bytes)| **bytes > 0).map(|(purpose, _)| *purpose).collect();
    parts.sort_by_key(|purpose| std::cmp::Reverse(totals[purpose]));
    parts.truncate(6);
    let bar = |Run { title, summary, .. }: &Run| {
        let size = |part: &&str| summary.contact_bytes_by_use.get(*part).map_or(0.0, |&bytes| bytes as f64);
        let mut sizes: Vec<f64> = parts.iter().map(size).collect();
        sizes.push((summary.contact_bytes as f64 - sizes.iter().sum::<f64>()).max(0.0));
        let remark = format!("{} MB in {} contacts", figure(summary.contact_bytes as f64 / 1e6), summary.contacts);
        (title.clone(), remark, sizes)
    };
    let bars: Vec<_> = runs.iter().map(bar).collect();
    parts.push("all else");
    chart::shares("Where the contacts' bytes went", WIDE.0, &parts, &bars)
}

pub fn buffers(runs: &[Run]) -> Vec<(Role, Markup)> {
    let roles: BTreeSet<Role> = runs.iter().flat_map(|run| run.summary.disk.keys().copied()).collect();
    let plot = |role: Role| {
        let disks = || runs.iter().filter_map(|run| run.summary.disk.get(&role));
        let over_time =
            |bytes: &[u64]| (0..).zip(bytes).map(|(hour, &it)| (f64::from(hour) / 24.0, it as f64 / 1e6)).collect();
        let mut lines =
            each(runs, |run| run.summary.disk.get(&role).map_or(vec![], |it| over_time(&it.hourly_max_bytes)));
        if let ([only], Some(disk)) = (&mut *lines, disks().next()) {
            only.name = "fullest".into();
            lines.push(line("mean", colour(5), Stroke::Solid, over_time(&disk.hourly_mean_bytes)));
        }
        let (days, fullest) = (highest(&lines, |point| point.0), highest(&lines, |point| point.1));
        let capacity = disks().map(|disk| disk.capacity_bytes).max().unwrap_or(0) as f64 / 1e6;
        // A capacity far above what was used would flatten the lines.
        if capacity > 0.0 && capacity < 4.0 * fullest {
            lines.push(line("capacity", "#111", Stroke::Dashed, vec![(0.0, capacity), (days, capacity)]));
        }
        let room = match capacity {
            1000.0.. => format!(", of {} GB", figure(capacity / 1e3)),
            0.0 => String::new(),
            _ => format!(", of {} MB", figure(capacity)),
        };
        let megabytes = Axis::linear("MB on disk", 0.0, highest(&lines, |point| point.1));
        chart::lines(
            &format!("The fullest {}{room}", role.name()),
            HALF,
            &Axis::linear("days", 0.0, days),
            &megabytes,
            &lines,
        )
    };
    roles.into_iter().map(|role| (role, plot(role))).collect()
}

pub fn custody(runs: &[Run]) -> [Markup; 2] {
    [
        curves("Told: custodied", HALF, "% of writes", &each(runs, |run| curve(&run.summary.custodied))),
        curves("Told: lasting", HALF, "% of writes", &each(runs, |run| curve(&run.summary.lasting))),
    ]
}
