//! Times the store at a shelter's size, and a handheld's: `cargo run --release -p floodline-store --example measure -- EMPTY_FOLDER`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use floodline_disk::{Disk, Table};
use floodline_store::{Key, Settings, Store, erase};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

const KEY: Key = Key([1; 32]);
const RECORDS: u64 = 2_000_000;

fn time(what: &str, rounds: usize, mut work: impl FnMut()) {
    let mut times: Vec<Duration> = (0..rounds)
        .map(|_| {
            let start = Instant::now();
            work();
            start.elapsed()
        })
        .collect();
    times.sort();
    println!(
        "{what}: p50 {:.2?}, p99 {:.2?}, worst {:.2?}",
        times[rounds / 2],
        times[rounds * 99 / 100],
        times[rounds - 1]
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("name an empty folder")?);
    let settings = Settings::capped(32_000_000_000, KEY);
    let (mut store, mut dice) = (Store::open(&folder, settings)?, ChaCha8Rng::seed_from_u64(1));
    let mut next = 0..RECORDS;
    time("append 20,000 rows of 200 B", 100, || {
        next.by_ref().take(20_000).for_each(|key| store.put(Table::Records, &key.to_be_bytes(), &[1; 200]));
        store.commit().expect("there is room");
    });
    let mut key = || (dice.next_u64() % RECORDS).to_be_bytes();
    time("read a row", 100_000, || assert!(store.get(Table::Records, &key()).is_some()));
    for (rows, rounds) in [(2, 3000), (100, 300), (1000, 50), (5000, 20)] {
        time(&format!("change {rows} scattered rows"), rounds, || {
            for _ in 0..rows {
                let key = key();
                let mut value = store.get(Table::Records, &key).expect("every key was written");
                value[0] = value[0].wrapping_add(1);
                store.put(Table::Records, &key, &value);
            }
            store.commit().expect("there is room");
        });
    }
    time("append a row of 128 KB", 200, || {
        store.put(Table::Bundles, &key(), &[1; 128 << 10]);
        store.commit().expect("there is room");
    });
    let (rows, pages) =
        (Table::ALL.map(|table| store.bytes(table)).iter().sum::<u64>(), store.capacity() - store.room());
    println!("{} MB of rows take {} MB of pages", rows / 1_000_000, pages / 1_000_000);
    drop(store);
    time("open", 1, || drop(Store::open(&folder, settings)));

    erase(&folder)?;
    let mut handheld = Store::open(&folder, Settings::capped(64_000_000, KEY))?;
    time("save a row of 2 KB on a handheld", 10_000, || {
        handheld.put(Table::Outbox, &key(), &[1; 2000]);
        handheld.commit().expect("there is room");
    });
    Ok(())
}
