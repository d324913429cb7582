//! `floodline-lab field`: two camps and a truck made of network namespaces, with no contact driver.
//!
//! The devices are plain `floodline` processes, set up with the commands of docs/deploy.md and left to find each
//! other. All that the lab does to them is move the truck's interface from one camp's network to the other's.

mod devices;
mod network;
mod rehearsal;

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use clap::Args;

use crate::{LabError, find_program};

#[derive(Args)]
pub struct Field {
    /// More handhelds for the north camp. The bytes that the idle camp puts on the air are then measured.
    #[arg(long, default_value_t = 0)]
    crowd: u16,
    /// The program to run, if not the one that was built beside this.
    #[arg(long)]
    floodline: Option<PathBuf>,
    /// Set on the copy of this program that runs inside the namespaces.
    #[arg(long, hide = true)]
    inside: bool,
}

/// What `field` exits with where it cannot have namespaces, as Automake's tests do when they are skipped.
const NO_NAMESPACES: u8 = 77;

/// Its own processes, mounts and networks: nothing can reach the real network, and nothing is left behind.
const APART: [&str; 5] = ["--net", "--mount", "--pid", "--fork", "--kill-child"];

impl Field {
    /// Returns the code to exit with.
    pub fn run(self) -> Result<u8, LabError> {
        let program =
            self.floodline.map_or_else(find_program, |path| path.canonicalize().map_err(LabError::in_file(&path)))?;
        if self.inside {
            return rehearsal::play(&program, self.crowd).map(|()| 0);
        }
        let Some(mut unshare) = [&["--map-root-user"][..], &[]].into_iter().find_map(working_unshare) else {
            eprintln!(
                "SKIPPED: network namespaces cannot be made here. This needs Linux with `unshare`, `nsenter` and `ip` \
                 (util-linux and iproute2), and either root or unprivileged user namespaces."
            );
            return Ok(NO_NAMESPACES);
        };
        let own = std::env::current_exe().map_err(LabError::setup)?;
        unshare.arg(own).args(["field", "--inside", "--crowd", &self.crowd.to_string(), "--floodline"]).arg(program);
        Err(LabError::Setup(format!("cannot run unshare: {}", unshare.exec())))
    }
}

fn working_unshare(as_root: &[&str]) -> Option<Command> {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(as_root).args(APART).env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin");
        command
    };
    let trial = "mount -t tmpfs field /run && ip netns add trial && ip link add name camp type bridge \
                 && ip link add name port type veth peer name wlan0 netns trial && nsenter --net=/run/netns/trial true";
    let works = unshare().args(["sh", "-c", trial]).stderr(Stdio::null()).status().is_ok_and(|status| status.success());
    works.then(unshare)
}
