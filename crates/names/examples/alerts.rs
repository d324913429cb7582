//! Counts the false alerts that a report gets in a large fleet, and times its search. It reads one name a line.
//!
//! The first `REPORTS` names are the reports, and the rest are strangers. Ages and sexes are spread evenly over both.

#![allow(clippy::disallowed_methods, reason = "a measurement, not part of a device")]

use std::time::Instant;

use floodline_disk::{Disk, MemoryDisk};
use floodline_names::{Linkage, Mention, Name, NameIndex, Person, Sex};
use floodline_record::RecordId;

const REPORTS: usize = 1000;

fn traits(number: u32) -> Person {
    let (age, sex) = (number / 2 % 80, [Sex::Female, Sex::Male][number as usize % 2]);
    Person { age: Some((age, age)), sex: Some(sex), ..Person::default() }
}

fn main() {
    let mut names = std::io::stdin().lines().map_while(Result::ok);
    let reports: Vec<_> = names.by_ref().take(REPORTS).collect();
    let mut disk = MemoryDisk::new(u64::MAX);
    let mut index = NameIndex::open(&disk);
    for (name, seq) in names.zip(0..) {
        index.add(Mention { record: RecordId { seq, ..Default::default() }, field: "name".into(), name });
        if seq % 10_000 == 0 {
            index.flush(&mut disk);
            disk.commit().expect("the disk has no cap");
        }
    }
    let time = |name: &String| {
        let began = Instant::now();
        index.search(&disk, name, 20);
        began.elapsed()
    };
    // The quickest of three leaves out most of what other programs on the machine add.
    let mut times: Vec<_> = reports.iter().filter_map(|name| (0..3).map(|_| time(name)).min()).collect();
    times.sort();
    println!("a search takes {:.1?} at p50, and {:.1?} at p99", times[REPORTS / 2], times[REPORTS * 99 / 100]);

    let (mut by_name, mut alerts) = (0, Vec::new());
    for (name, number) in reports.iter().zip(0..) {
        let hits = index.search(&disk, name, 1000);
        by_name += hits.iter().filter(|hit| hit.1.is_likely).count();
        let linkages = hits.iter().map(|(found, likeness)| {
            let names = [&Name::new(name), &Name::new(&found.name)];
            Linkage::new(names, likeness.probability, [&traits(number), &traits(found.record.seq)])
        });
        alerts.push(linkages.filter(|linkage| linkage.is_likely).count());
    }
    alerts.sort();
    let mean = |total: usize| total as f64 / REPORTS as f64;
    println!("false alerts for a report: {:.1} by name alone", mean(by_name));
    let (median, p99) = (alerts[REPORTS / 2], alerts[REPORTS * 99 / 100]);
    println!("with age and sex: {:.1} on average, {median} at p50, and {p99} at p99", mean(alerts.iter().sum()));
}
