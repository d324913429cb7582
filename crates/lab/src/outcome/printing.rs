//! A summary, as the lab prints it.

use std::fmt;

use super::Sort;
use super::summary::{Summary, Timing, Waits};

impl Waits {
    fn percentiles(&self) -> [Option<f64>; 4] {
        [self.p50, self.p95, self.p99, self.max]
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:>8} {:>7}", self.count, self.never)?;
        self.percentiles().into_iter().try_for_each(|hours| match hours {
            Some(hours) if hours < 0.1 => write!(f, " {:>7.1} s", hours * 3600.0),
            Some(hours) => write!(f, " {hours:>7.1} h"),
            None => write!(f, " {:>9}", "-"),
        })
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}  ", self.measured)?;
        let pairs = self.measured.percentiles().into_iter().zip(self.limit.percentiles());
        pairs.take(3).try_for_each(|(measured, limit)| match measured.zip(limit) {
            Some((measured, limit)) => write!(f, " {:.3}", measured / limit),
            None => write!(f, " {:>5}", "-"),
        })?;
        match self.late.p95 {
            Some(late) => write!(f, " {late:>9.1} h"),
            None => write!(f, " {:>11}", "-"),
        }
    }
}

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {} writes and {} lookups, in {} steps", self.scenario, self.writes, self.lookups, self.steps)?;
        for (mishap, count) in &self.mishaps {
            writeln!(f, "  {count} {mishap}")?;
        }
        if self.pooled_shelters > 0 {
            writeln!(f, "  {} shelters have pooled indexes: their finds are timed by reads", self.pooled_shelters)?;
        }
        for (role, seconds) in &self.most_computing_s {
            writeln!(f, "  the busiest {} was charged {seconds:.1} s for computing", role.name())?;
        }
        writeln!(f, "  {} refused carries, {} leaks\n", self.refused_carries, self.leaks)?;

        let columns = "   count   never       p50       p95       p99       max      over the limit    p95 late";
        writeln!(f, "{:<24}{columns}", "time to")?;
        for (sort, timing) in &self.find {
            let name = match sort {
                Sort::Probe => "find a probe",
                Sort::Report => "see a report",
                Sort::CheckIn => "see a check-in",
                Sort::Correction => "see a corrected status",
                Sort::Count => "see a count",
            };
            writeln!(f, "{name:<24}{timing}")?;
        }
        if !self.find_by_district.is_empty() {
            writeln!(f, "find a probe, by district")?;
        }
        for (district, timing) in &self.find_by_district {
            writeln!(f, "  in {district:<19}{timing}")?;
        }
        writeln!(f, "{:<24}{}", "find with no laptop", self.find_without_laptop)?;
        writeln!(f, "{:<24}{}", "open a probe", self.open)?;
        if let Some((outside, lasting)) = self.body_outside_camp.as_ref().zip(self.body_at_three_shelters.as_ref()) {
            writeln!(f, "{:<24}{outside}\n{:<24}{lasting}", "a body out of its camp", "a body at 3 shelters")?;
        }
        writeln!(f, "{:<24}{}", "be told: custodied", self.custodied)?;
        writeln!(f, "{:<24}{}", "be told: lasting", self.lasting)?;

        let (crossed, inside) = (megabytes(self.contact_bytes), megabytes(self.camp_bytes));
        writeln!(f, "\n{} contacts moved {crossed:.1} MB, and camps {inside:.1} MB", self.contacts)?;
        let mut uses: Vec<_> = self.contact_bytes_by_use.iter().map(|(purpose, bytes)| (*bytes, &**purpose)).collect();
        uses.sort_unstable_by(|a, b| b.cmp(a));
        for (bytes, purpose) in uses.into_iter().chain([(self.unclaimed_bytes(), "beacons and others")]) {
            let share = 100.0 * bytes as f64 / self.carried_bytes().max(1) as f64;
            writeln!(f, "  {purpose:<20}{:>10.2} MB {share:>5.1}%", megabytes(bytes))?;
        }
        writeln!(f, "a flooded update cost {:.1} bytes, all in", self.flooded_bytes_an_update)?;
        self.short_passes.iter().try_for_each(|short| writeln!(f, "{short}"))?;
        let peaks =
            self.disk.iter().map(|(role, disk)| format!("{} {:.1} MB", role.name(), megabytes(disk.peak_bytes)));
        write!(f, "fullest disks: {}", peaks.collect::<Vec<_>>().join(", "))
    }
}
