//! One history from those of several hosts, each of which saw its own devices.

use std::collections::{HashMap, HashSet};

use crate::history::{History, Part, What, index};

impl History {
    /// `owners` says, for each device, which of the parts saw it.
    pub fn merge(parts: Vec<History>, owners: &[usize]) -> History {
        let mut whole = History::default();
        // Every host has every edition. One row for each keeps the judge's work from growing with the number of hosts.
        let mut editions = HashMap::new();
        for (number, mut part) in parts.into_iter().enumerate() {
            let (mut rows, mut events) = (whole.rows, whole.events);
            let numbers = Vec::from_iter(part.rows.into_iter().map(|row| {
                let next = rows.len() as u32;
                let is_edition = row.first().is_some_and(|piece| piece.in_edition);
                let number = if is_edition { *editions.entry(row.clone()).or_insert(next) } else { next };
                rows.extend((number == next).then_some(row));
                number
            }));
            // Every part has the censuses and the closing, under the first device.
            for mut event in part.events.into_iter().filter(|event| owners[index(event.device)] == number) {
                if let What::Disk { gained, dropped, .. } | What::Carried { gained, dropped, .. } = &mut event.what {
                    gained.iter_mut().chain(dropped).for_each(|row| *row = numbers[*row as usize]);
                }
                events.push(event);
            }
            let mut unsampled = whole.unsampled;
            unsampled.pasts.append(&mut part.unsampled.pasts);
            unsampled.rows.append(&mut part.unsampled.rows);
            unsampled.gains.extend(part.unsampled.gains.extract_if(.., |it, _| owners[index(*it)] == number));
            part.steps.append(&mut whole.steps);
            whole = History { rows, events, unsampled, ..part };
        }
        whole.events.sort_by_key(|event| {
            let existed = matches!(&event.what, What::Wrote(write) if write.asked.is_none());
            (event.at, !existed, matches!(event.what, What::Census))
        });
        whole.drop_bodies_not_followed();
        whole
    }

    /// A body does not say which record it is of, so no part could tell for the writes of the others.
    fn drop_bodies_not_followed(&mut self) {
        if self.one_record_in == 1 {
            return;
        }
        let summaries = self.rows.iter().flatten().filter(|piece| piece.part != Part::Body).map(|piece| piece.id);
        let writes = self.events.iter().filter_map(|event| match &event.what {
            What::Wrote(write) => Some(write.id),
            _ => None,
        });
        let followed: HashSet<_> = summaries.chain(writes).collect();
        for row in &mut self.rows {
            row.retain(|piece| followed.contains(&piece.id));
            row.shrink_to_fit();
        }
    }
}
