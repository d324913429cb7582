//! dtn7, with epidemic routing. Each update is one bundle, sent to a group that every device is in.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec;

use crate::store::{Api, Store, Update, link_port};

const GROUP: &str = "dtn://g/~u";
/// Longer than any run, so that the janitor works only when its clock is put forward.
const JANITOR_S: i64 = 86_400;

pub struct Dtn7 {
    device: usize,
    installed: PathBuf,
    clock: PathBuf,
    ahead_s: i64,
    api: Api,
}

impl Dtn7 {
    pub fn new(device: usize, installed: &Path, folder: &Path) -> Self {
        Self { device, installed: installed.into(), clock: folder.join("clock"), ahead_s: 0, api: Api::new(device) }
    }

    fn get(&self, path: &str) -> Result<Vec<u8>> {
        self.api.call("GET", path, &[])
    }

    fn put_clock_forward(&mut self) -> Result<()> {
        self.ahead_s += JANITOR_S;
        let file = File::options().create(true).truncate(false).write(true).open(&self.clock)?;
        Ok(file.write_all_at(&self.ahead_s.to_ne_bytes(), 0)?)
    }
}

fn open(bundle: &[u8]) -> Result<Update> {
    let bundle = bp7::Bundle::try_from(bundle)?;
    let json = decompress_to_vec(bundle.payload().context("an empty bundle")?).map_err(|error| anyhow!("{error}"))?;
    Ok(serde_json::from_slice(&json)?)
}

impl Store for Dtn7 {
    fn command(&mut self) -> Result<Command> {
        self.put_clock_forward()?;
        let mut command = Command::new(self.installed.join("bin/dtnd"));
        let links = format!("tcp:port={}:refuse-existing-bundles=true", link_port(self.device));
        command.args(["-n", &format!("n{}", self.device), "-w", &self.api.port.to_string(), "-C", &links]);
        command.args(["-D", "sled", "-r", "epidemic", "--disable_nd", "-j", &format!("{JANITOR_S}s")]);
        command.env("LD_PRELOAD", self.installed.join("hasten.so")).env("HASTEN", &self.clock);
        command.env("TOKIO_WORKER_THREADS", "1").env("RUST_LOG", "off");
        Ok(command)
    }

    fn prepare(&mut self, feeders: &[usize]) -> Result<()> {
        self.get(&format!("register?{GROUP}"))?;
        // It would answer an unknown caller with all that it has. One that it knows, by a transport that it lacks, it leaves alone.
        feeders
            .iter()
            .try_for_each(|it| self.get(&format!("peers/add?p=mtcp://127.0.0.1:1/n{it}&p_t=STATIC")).map(drop))
    }

    fn write(&mut self, update: &Update) -> Result<()> {
        let payload = compress_to_vec(&serde_json::to_vec(update)?, 9);
        self.api.call("POST", &format!("send?dst={GROUP}&lifetime=30d"), &payload).map(drop)
    }

    fn gained(&mut self) -> Result<Vec<Update>> {
        let mut updates = Vec::new();
        loop {
            match &*self.get(&format!("endpoint?{GROUP}"))? {
                b"Nothing to receive" => return Ok(updates),
                bundle => updates.push(open(bundle)?),
            }
        }
    }

    fn held(&mut self) -> Result<Vec<Update>> {
        let bundles: Vec<String> = serde_json::from_slice(&self.get("status/bundles")?)?;
        bundles.iter().filter_map(|id| self.get(&format!("download?{id}")).ok()).map(|bundle| open(&bundle)).collect()
    }

    fn meet(&mut self, peer: usize, port: u16, _: bool) -> Result<()> {
        self.get(&format!("peers/add?p=tcp://127.0.0.1:{port}/n{peer}&p_t=STATIC"))?;
        self.put_clock_forward()?;
        // Any request makes it look at the time. Its timers may close the connection that brought the request.
        _ = self.get("status/nodeid");
        self.api = Api::new(self.device);
        Ok(())
    }

    fn part(&mut self, peer: usize) -> Result<()> {
        self.get(&format!("peers/del?p=tcp://127.0.0.1:1/n{peer}")).map(drop)
    }

    fn naps(&self) -> Duration {
        Duration::ZERO
    }
}
