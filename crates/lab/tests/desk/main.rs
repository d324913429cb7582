//! The desk, in Chromium, against real processes. These need `chromium` and `chromedriver` on the path.

mod accounts;
mod announcing;
mod answers;
mod asking;
mod backdated;
mod backups;
mod browser;
mod care;
mod casework;
mod clocks;
mod counting;
mod deaths;
mod doubtful_cells;
mod erased_matches;
mod erasing;
mod erasing_one;
mod exchange;
mod imports;
mod keys;
mod laptop;
mod latest;
mod left_out_rows;
mod linkage;
mod lists;
mod misread;
mod names;
mod namespaces;
mod news;
mod open_pages;
mod overview;
mod own_phones;
mod pfif;
mod pfif_feed;
mod places;
mod plain;
mod ports;
mod protecting;
mod random_casework;
mod random_erasures;
mod random_tables;
mod recounts;
mod registers;
mod restarting;
mod reuniting;
mod roll_out;
mod second_looks;
mod seen;
mod sheets;
mod stays;
mod telling;
mod twin_stock;
mod twins;
mod unread;
mod unshown;
mod valley;
mod visitors;
mod visitors_drafts;
mod waiting;
mod withdrawn_news;
mod writing;
#[path = "../../../sheets/tests/xlsx/mod.rs"]
mod xlsx;

use std::time::{Duration, Instant};

/// Only a test that is failing waits this long.
const PATIENCE: Duration = Duration::from_secs(180);

#[track_caller]
fn until(what: &str, mut met: impl FnMut() -> bool) {
    let began = Instant::now();
    while !met() {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
