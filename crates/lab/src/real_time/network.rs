//! A network namespace with one radio, from which nothing can reach this computer's own networks.

use std::fs::File;
use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Arc;

use nix::sched::{CloneFlags, setns, unshare};
use tun_rs::{DeviceBuilder, Layer, SyncDevice};

use crate::LabError;

/// Frames that may wait for the air: about what a Wi-Fi driver allows.
const QUEUE_FRAMES: u32 = 64;

pub struct Network {
    namespace: File,
    home: File,
    /// The far side of the namespace's interface.
    pub radio: Arc<SyncDevice>,
}

fn unable(error: impl ToString) -> LabError {
    LabError::NoNamespaces(error.to_string())
}

fn this_threads_namespace() -> std::io::Result<File> {
    File::open("/proc/thread-self/ns/net")
}

fn set_link(settings: &[&str]) -> std::io::Result<()> {
    let done = Command::new("ip").args(["link", "set"]).args(settings).status()?.success();
    if done { Ok(()) } else { Err(std::io::Error::other("`ip link` failed")) }
}

impl Network {
    pub fn new(host: u8) -> Result<Self, LabError> {
        let home = this_threads_namespace().map_err(unable)?;
        let make = move || -> std::io::Result<Self> {
            unshare(CloneFlags::CLONE_NEWNET)?;
            set_link(&["lo", "up"])?;
            let builder =
                DeviceBuilder::new().name("radio").layer(Layer::L2).ipv4(Ipv4Addr::new(10, 73, 0, host), 24, None);
            let radio = builder.build_sync()?;
            set_link(&["radio", "txqueuelen", &QUEUE_FRAMES.to_string()])?;
            Ok(Self { namespace: this_threads_namespace()?, home, radio: Arc::new(radio) })
        };
        std::thread::spawn(make).join().expect("making a namespace does not panic").map_err(unable)
    }

    /// What its devices have sent, to each other and on the air, with all headers.
    pub fn bytes_sent(&self) -> Result<u64, LabError> {
        let table = self.within(|| std::fs::read_to_string("/proc/thread-self/net/dev"))?.map_err(unable)?;
        let sent = |line: &str| line.split_once(':')?.1.split_whitespace().nth(8)?.parse::<u64>().ok();
        Ok(table.lines().filter_map(sent).sum())
    }

    /// Sockets and processes that `work` makes belong to this network.
    pub fn within<T>(&self, work: impl FnOnce() -> T) -> Result<T, LabError> {
        setns(&self.namespace, CloneFlags::CLONE_NEWNET).map_err(unable)?;
        let done = work();
        setns(&self.home, CloneFlags::CLONE_NEWNET).map_err(unable)?;
        Ok(done)
    }
}
