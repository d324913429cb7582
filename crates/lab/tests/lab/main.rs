//! The lab's tests of the store. They are one program, so that they link once and share the cores.

mod ageing;
mod carrying_on;
mod demo;
mod digests;
mod drill;
mod ended_streams;
mod erasures;
mod exports;
mod false_alarms;
mod fetching;
mod field;
mod full_passes;
mod gathering;
mod harsh_worlds;
mod hostile_peers;
mod hosts;
mod importing;
mod intake;
mod loans;
mod measuring;
mod mixed_versions;
mod overload;
mod pass;
#[path = "../desk/ports.rs"]
mod ports;
mod promises;
mod province;
mod radio;
mod requests;
mod rulings;
mod sampling;
mod scenarios;
mod valleys;

/// As in the lab itself. The simulator spends much of its time allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `floodline-lab`, with `floodline` built beside it. Without `CARGO`, it does not build that again with other features.
fn lab_command() -> std::process::Command {
    floodline_lab::find_program().unwrap();
    let mut lab = std::process::Command::new(env!("CARGO_BIN_EXE_floodline-lab"));
    lab.env_remove("CARGO");
    lab
}
