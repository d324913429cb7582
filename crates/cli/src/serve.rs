//! `floodline serve`: runs the device until it is told to stop.

use std::io::IsTerminal;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use floodline_desk::{Admission, Host};
use floodline_node::{Folder, Node, Setup};
use floodline_platform::{StopSignals, stdin_socket};
use tracing::Level;

use crate::drive::DeskDrives;
use crate::logging::{Flusher, Log};

const MAX_OPEN_FILES: u64 = 32_768;

#[derive(Args)]
pub struct Serve {
    /// Where the API and the pages listen, instead of `api` in floodline.toml
    #[arg(long, value_name = "ADDRESS:PORT")]
    api: Option<SocketAddr>,
    /// Where other devices reach this one, instead of `links` in floodline.toml
    #[arg(long, value_name = "ADDRESS:PORT")]
    links: Option<SocketAddr>,
    /// The least serious messages to log: error, warn, info, debug or trace
    #[arg(long, env = "FLOODLINE_LOG", default_value = "info", value_name = "LEVEL")]
    log: Level,
    #[arg(long, value_enum, default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
    /// For floodline-lab, which gives the clock and the links over a socket on standard input
    #[arg(long, hide = true, value_name = "POLICY")]
    driven: Option<String>,
    /// For floodline-lab: do not hold unsynced writes in memory, where a kill would lose them
    #[arg(long, hide = true, requires = "driven")]
    no_power_cuts: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Serve {
    pub fn run(self, data: &Path) -> Result<()> {
        let folder = Folder::open(data)?;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        crate::allocator::choose_for(folder.role()?);
        let _flusher = self.start_logging()?;
        // A hub has a socket for each device of its camp, and a headquarters up to 16,384. The usual allowance would leave little for anything else.
        let _ = rlimit::increase_nofile_limit(MAX_OPEN_FILES);
        let mut setup = Setup::new(folder.clone())?;
        setup.options.wire = crate::WIRE;
        // The lab enrols the same devices at the same paths in every run.
        setup.state_folder = self.driven.is_none().then(floodline_platform::state_folder);
        setup.config.api = self.api.unwrap_or(setup.config.api);
        setup.config.links = self.links.unwrap_or(setup.config.links);
        crate::desk::load_wording(data)?;
        let admission = if self.driven.is_some() { Admission::Demonstration } else { Admission::Staff };
        setup = setup.with_locked_pages(floodline_desk::locked_pages(folder.keyring().clone()));
        let host = Host { drives: Arc::new(DeskDrives(folder.clone())), folder, config: setup.config.clone() };
        setup = setup.with_pages(move |handle| floodline_desk::router(handle, admission, host));
        if let Some(policy) = self.driven {
            setup = setup.driven(stdin_socket()?, serde_json::from_value(policy.into())?);
        }
        if self.no_power_cuts {
            setup.syncing = floodline_store::Syncing::Skipped;
        }
        let node = setup.start()?;
        node.block_on(until_told_to_stop(&node))?;
        drop(node);
        tracing::info!("stopped");
        Ok(())
    }

    fn start_logging(&self) -> Result<Flusher> {
        let (log, flusher) = Log::start()?;
        let logs = tracing_subscriber::fmt().with_max_level(self.log).with_writer(log);
        match self.log_format {
            LogFormat::Text => logs.with_target(false).with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => logs.json().flatten_event(true).init(),
        }
        Ok(flusher)
    }
}

async fn until_told_to_stop(node: &Node) -> Result<()> {
    let mut stop = StopSignals::listen()?;
    let (claims, addresses) = (node.handle().claims(), node.addresses());
    tracing::info!(
        device = claims.device.0,
        role = claims.role.name(),
        api = addresses.api.map(|address| format!("http://{address}")),
        links = addresses.links.map(|address| address.to_string()),
        "started"
    );
    tokio::select! {
        () = stop.received() => Ok(()),
        () = node.handle().stopped() => bail!("the device met a fault in floodline itself, and stopped: start it again"),
    }
}
