//! Showing how far a run has got, and stopping it.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use floodline_lab::{LabError, Progress, Time};
use indicatif::{ProgressBar, ProgressStyle};

/// Unwinding ends the devices and removes their folders. Even if the lab is killed outright, they end by themselves.
pub fn stop_on_ctrl_c(progress: Arc<Progress>) -> Result<(), LabError> {
    ctrlc::set_handler(move || progress.interrupt()).map_err(LabError::setup)
}

/// A bar on a terminal, and a line now and then elsewhere.
pub fn showing_progress<T>(progress: &Progress, end: Time, work: impl FnOnce() -> T) -> T {
    let style =
        ProgressStyle::with_template("{elapsed_precise} {wide_bar} hour {pos} of {len}, {msg}").expect("a fixed text");
    let bar = ProgressBar::new(end.as_hours() as u64).with_style(style);
    let (working, ended) = channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let pause = Duration::from_millis(if bar.is_hidden() { 30_000 } else { 200 });
            while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                bar.set_position(progress.reached().as_hours() as u64);
                bar.set_message(format!("{:.0}% of events", 100.0 * progress.played()));
                if bar.is_hidden() {
                    let (hour, seconds) = (bar.position(), bar.elapsed().as_secs());
                    eprintln!("hour {hour} of {:.0}, {}, after {seconds} s", end.as_hours(), bar.message());
                }
            }
            bar.finish_and_clear();
        });
        let _working = working;
        work()
    })
}
