//! A `floodline` process as it runs in the field, and what can be seen of it from outside.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use floodline_api::{Reply, Request, Status};
use floodline_client::Client;
use floodline_node::Folder;

use super::network::Network;
use crate::run::memory_bytes;
use crate::{LabError, Processes, Progress};

pub const POLL: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(300);

pub struct Plain<'a> {
    child: Child,
    pub network: &'a Network,
    url: String,
    token: String,
    client: Client,
}

impl Drop for Plain<'_> {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn until<T>(
    what: &str,
    progress: &Progress,
    mut met: impl FnMut() -> Result<Option<T>, LabError>,
) -> Result<T, LabError> {
    let began = Instant::now();
    loop {
        match met()? {
            Some(value) => return Ok(value),
            None if progress.is_interrupted() => return Err(LabError::Interrupted),
            None if began.elapsed() > PATIENCE => return Err(LabError::setup(format!("gave up waiting until {what}"))),
            None => sleep(POLL),
        }
    }
}

impl<'a> Plain<'a> {
    /// It is killed when the calling thread ends, however that happens.
    pub fn start(
        host: &Processes,
        folder: &Folder,
        network: &'a Network,
        progress: &Progress,
    ) -> Result<Self, LabError> {
        let mut command = Command::new(host.program());
        command.args(["serve", "--log", "error", "--api", "127.0.0.1:0", "--links", "0.0.0.0:0", "--data"]);
        command.arg(folder.path()).stdin(Stdio::null()).process_group(0);
        // SAFETY: between fork and exec it makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(nix::sys::signal::SIGKILL)?)) };
        let address = || folder.addresses().and_then(|found| found.api);
        let (stale, token) = (address(), folder.token().map_err(LabError::setup)?);
        let child = network.within(|| command.spawn())?.map_err(LabError::setup)?;
        let mut plain = Self { child, network, url: String::new(), token, client: Client::new("", "") };
        let address = until("a device has started", progress, || Ok(address().filter(|&it| Some(it) != stale)))?;
        plain.url = format!("http://{address}");
        plain.client = plain.new_client();
        Ok(plain)
    }

    /// To be used within its network.
    pub fn new_client(&self) -> Client {
        Client::new(&self.url, &self.token)
    }

    pub fn ask(&mut self, request: &Request) -> Result<Reply, LabError> {
        self.network.within(|| self.client.ask(request))?.map_err(LabError::setup)?.result.map_err(LabError::setup)
    }

    pub fn status(&mut self) -> Result<Status, LabError> {
        match self.ask(&Request::Status)? {
            Reply::Status(status) => Ok(*status),
            _ => Err(LabError::setup("a device answered a question that it was not asked")),
        }
    }

    /// The most that it has had resident, the program's own pages included.
    pub fn peak_memory_bytes(&self) -> u64 {
        memory_bytes(&self.child, "VmHWM:")
    }

    /// The program's own resident pages, which the system can drop and read again.
    pub fn program_bytes(&self) -> u64 {
        memory_bytes(&self.child, "RssFile:")
    }

    pub fn cpu_time(&self) -> Duration {
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter().flatten().flatten();
        let nanoseconds = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("schedstat")).ok()?.split_whitespace().next()?.parse::<u64>().ok()
        };
        Duration::from_nanos(threads.filter_map(nanoseconds).sum())
    }
}

/// A vehicle has neighbours, and nothing left to exchange with them.
pub fn is_finished(status: &Status) -> bool {
    !status.neighbours.is_empty() && status.neighbours.iter().all(|it| it.open_s >= 2 && it.backlog_bytes == 0)
}
