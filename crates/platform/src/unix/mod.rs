//! Linux, Android and macOS.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

use rustix::fs::Access;
use socket2::Socket;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub mod files;
pub mod keystore;
pub mod pinned;
pub mod private;

/// A stream between two processes on one computer.
pub type LocalSocket = std::os::unix::net::UnixStream;

/// The socket that the parent process gave as standard input.
pub fn stdin_socket() -> io::Result<LocalSocket> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// The requests to stop that come from the keyboard or the service manager. They are caught from `listen` on.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub fn listen() -> io::Result<Self> {
        Ok(Self { interrupt: signal(SignalKind::interrupt())?, terminate: signal(SignalKind::terminate())? })
    }

    pub async fn received(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}

/// Lets several processes bind one UDP port, and each receive the broadcasts to it.
pub fn share_udp_port(socket: &Socket) -> io::Result<()> {
    // macOS needs the second option. On Linux, that one alone would admit only processes of the same user.
    socket.set_reuse_address(true).and(socket.set_reuse_port(true))
}

/// Lets a TCP listener bind a port that an earlier process's connections still linger on.
pub fn allow_quick_restart(listener: &Socket) -> io::Result<()> {
    listener.set_reuse_address(true)
}

/// The default place of the user's data folder.
pub fn data_folder() -> PathBuf {
    user_folder("XDG_DATA_HOME", ".local/share")
}

/// Where the user's sessions are kept. A service's user may have no home, and then gets a private folder in `/var/tmp`.
pub fn state_folder() -> PathBuf {
    let usual = user_folder("XDG_STATE_HOME", ".local/state");
    if fs::create_dir_all(&usual).is_ok() && rustix::fs::access(&usual, Access::WRITE_OK).is_ok() {
        return usual;
    }
    let user = rustix::process::geteuid().as_raw();
    let spare = PathBuf::from(format!("/var/tmp/floodline-{user}"));
    // If it exists already, all that matters is whose it is.
    let _ = DirBuilder::new().mode(0o700).create(&spare);
    let is_private = |it: fs::Metadata| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0;
    if fs::symlink_metadata(&spare).is_ok_and(is_private) { spare } else { usual }
}

fn user_folder(variable: &str, in_home: &str) -> PathBuf {
    let set = std::env::var_os(variable).filter(|folder| !folder.is_empty()).map(PathBuf::from);
    set.unwrap_or_else(|| std::env::home_dir().unwrap_or_default().join(in_home)).join("floodline")
}
