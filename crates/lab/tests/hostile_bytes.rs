//! The decoders that a peer's segments and bundles go through take any bytes without a panic, in bounded memory.
//!
//! A signature would stop a mutation early, so this goes at what an enrolled device could sign: the bytes
//! under the compression.

use std::io::Write;
use std::sync::{Arc, Mutex};

use floodline_api::DeviceId;
use floodline_disk::Table;
use floodline_lab::observer::{Happening, Observer};
use floodline_lab::scenario::Recipe;
use floodline_lab::{Settings, Simulator, Time, Valley};
use floodline_record::{inflate, pack, pack_adaptive, unpack};
use floodline_replica::audit;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;

/// All that a handheld has.
const MOST_MEMORY: usize = 32 << 20;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

#[derive(Default)]
struct Rows(Mutex<Vec<(Table, Vec<u8>)>>);

impl Observer for Rows {
    fn observe(&self, _: Time, _: DeviceId, happening: Happening<'_>) {
        if let Happening::Commit { rows, .. } = happening {
            let holding = rows.iter().filter(|row| audit::HOLDING.contains(&row.table));
            self.0.lock().unwrap().extend(holding.filter_map(|row| Some((row.table, row.value?.to_vec()))));
        }
    }

    fn wants_commits(&self) -> bool {
        true
    }
}

/// What devices store is what they send.
fn real_rows() -> Vec<(Table, Vec<u8>)> {
    let rows = Arc::new(Rows::default());
    let settings = Settings { observer: Some(rows.clone()), threads: 1, ..Settings::default() };
    let mut valley = Valley::new(&Recipe::default().scenario("brook"), &Simulator, settings).unwrap();
    valley.run_until(Time::hours(12)).unwrap();
    let mut rows = std::mem::take(&mut *rows.0.lock().unwrap());
    let slices = rows.iter().filter(|row| row.0 == Table::Segments);
    rows.extend(slices.filter_map(|(table, row)| Some((*table, as_columns(row)?))).collect::<Vec<_>>());
    rows
}

/// The segment with its updates packed as columns, as older and very bulky segments are.
fn as_columns(row: &[u8]) -> Option<Vec<u8>> {
    let updates = audit::row(Table::Segments, row)?.summaries;
    let header = row.strip_suffix(&*postcard::to_stdvec(&pack_adaptive(&updates)).unwrap())?;
    Some([header, &postcard::to_stdvec(&pack(updates.iter())).unwrap()].concat())
}

fn mutate(bytes: &mut [u8], rng: &mut ChaCha8Rng) {
    for _ in 0..rng.gen_range(1..4) {
        let at = rng.gen_range(0..bytes.len());
        match rng.gen_range(0..5) {
            0 => bytes[at] ^= 1 << rng.gen_range(0..8),
            1 => bytes[at] = rng.gen_range(0..16),
            2 => bytes[at] = rng.r#gen(),
            3 => bytes[at..].iter_mut().take(rng.gen_range(1..10)).for_each(|byte| *byte = 0xff),
            _ => bytes[at] = bytes[rng.gen_range(0..bytes.len())],
        }
    }
}

/// The row with other compressed contents, which come last, after their length.
fn refilled(row: &[u8], packed: &[u8]) -> Option<Vec<u8>> {
    let at = row.windows(4).position(|window| window == ZSTD_MAGIC)?;
    let length = postcard::to_stdvec(&(row.len() - at)).unwrap();
    Some([&row[..at - length.len()], &postcard::to_stdvec(packed).unwrap()].concat())
}

fn within_memory<T>(what: &str, decode: impl FnOnce() -> T) -> T {
    let before = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    let decoded = decode();
    let used = ALLOCATOR.peak_usage().saturating_sub(before);
    assert!(used <= MOST_MEMORY, "{what} took {used} bytes");
    decoded
}

/// `head`, and then `fill` over and over.
fn bomb(head: &[u8], fill: &[u8], times: usize) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.write_all(head).unwrap();
    let block = fill.repeat(1024);
    (0..times / 1024).for_each(|_| encoder.write_all(&block).unwrap());
    encoder.finish().unwrap()
}

/// One test, since memory is counted over the whole process.
#[test]
fn mutations_and_bombs_are_survived() {
    let (rows, mut rng) = (real_rows(), ChaCha8Rng::seed_from_u64(1));
    let sealed =
        |table| -> Vec<_> { rows.iter().filter(|row| row.0 == table && refilled(&row.1, &[]).is_some()).collect() };

    for _ in 0..50_000 {
        let (table, mut row) = rows.choose(&mut rng).unwrap().clone();
        mutate(&mut row, &mut rng);
        within_memory("a damaged row", || audit::row(table, &row));
    }

    for table in [Table::Segments, Table::Bundles] {
        let (rows, mut decoded) = (sealed(table), 0);
        for _ in 0..20_000 {
            let row = &rows.choose(&mut rng).unwrap().1;
            let at = row.windows(4).position(|window| window == ZSTD_MAGIC).unwrap();
            let mut plain = inflate(&row[at..], 1 << 24).unwrap();
            mutate(&mut plain, &mut rng);
            let row = refilled(row, &zstd::bulk::compress(&plain, 1).unwrap()).unwrap();
            let Some(contents) = within_memory("altered contents", || audit::row(table, &row)) else { continue };
            decoded += 1;
            // Whatever one device accepts, it must be able to pass on unchanged.
            if decoded % 20 == 0 {
                assert_eq!(unpack(&pack(contents.summaries.iter())).unwrap(), contents.summaries);
            }
        }
        assert!(decoded > 1000, "only {decoded} mutations of {table:?} got to the end of the decoder");

        let count = |count: usize| postcard::to_stdvec(&count).unwrap();
        let bombs = [
            ("a gigabyte of zeros", bomb(&[], &[0], 1 << 30)),
            ("a million empty columns", bomb(&count(1 << 20), &[0], 1 << 20)),
            ("a count with nothing behind it", bomb(&count(usize::MAX), &[], 0)),
            (
                "half a million empty values",
                bomb(&[&[1, 1, 0, 0, 0, 0, 1][..], &count(500 << 10)].concat(), &[0], 500 << 10),
            ),
        ];
        for (what, packed) in bombs {
            within_memory(what, || audit::row(table, &refilled(&rows[0].1, &packed).unwrap()));
        }
    }
}
