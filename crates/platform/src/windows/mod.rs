//! Windows 10 and later. Each item is documented beside its Unix counterpart, and only the differences are noted here.

use std::io;
use std::path::PathBuf;

use socket2::Socket;
use tokio::signal::windows::{
    CtrlBreak, CtrlC, CtrlClose, CtrlShutdown, ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown,
};

pub mod files;
pub mod keystore;
pub mod pinned;
pub mod private;

pub type LocalSocket = std::net::TcpStream;

pub fn stdin_socket() -> io::Result<LocalSocket> {
    Err(io::Error::new(io::ErrorKind::Unsupported, "standard input cannot be a socket on Windows"))
}

pub struct StopSignals(CtrlC, CtrlBreak, CtrlClose, CtrlShutdown);

impl StopSignals {
    pub fn listen() -> io::Result<Self> {
        Ok(Self(ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?))
    }

    pub async fn received(&mut self) {
        tokio::select! {
            _ = self.0.recv() => {}
            _ = self.1.recv() => {}
            _ = self.2.recv() => {}
            _ = self.3.recv() => {}
        }
    }
}

pub fn share_udp_port(socket: &Socket) -> io::Result<()> {
    socket.set_reuse_address(true)
}

/// Windows allows this by default. Its `SO_REUSEADDR` would let a second process take a port that is in use.
pub fn allow_quick_restart(_listener: &Socket) -> io::Result<()> {
    Ok(())
}

pub fn data_folder() -> PathBuf {
    user_folder("XDG_DATA_HOME", "floodline")
}

pub fn state_folder() -> PathBuf {
    user_folder("XDG_STATE_HOME", "floodline-state")
}

/// Not in the roaming profile, which would copy a device's key to other computers.
fn user_folder(variable: &str, name: &str) -> PathBuf {
    let folder_in = |variable| std::env::var_os(variable).filter(|folder| !folder.is_empty()).map(PathBuf::from);
    match folder_in(variable) {
        Some(chosen) => chosen.join("floodline"),
        None => folder_in("LOCALAPPDATA").or_else(std::env::home_dir).unwrap_or_default().join(name),
    }
}
