//! PouchDB. Each update is a document that is never changed, as its guide advises for avoiding conflicts.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;

use crate::store::{Api, Store, Update, link_port};

pub struct Pouch {
    device: usize,
    installed: PathBuf,
    api: Api,
    seen: u64,
}

#[derive(Deserialize)]
struct Changes {
    results: Vec<Change>,
    last_seq: u64,
}

#[derive(Deserialize)]
struct Change {
    doc: Update,
}

impl Pouch {
    pub fn new(device: usize, installed: &Path) -> Self {
        Self { device, installed: installed.into(), api: Api::new(device), seen: 0 }
    }
}

impl Store for Pouch {
    fn command(&mut self) -> Result<Command> {
        let mut command = Command::new("node");
        command.arg(self.installed.join("pouch.js"));
        command.args([self.api.port, link_port(self.device)].map(|port| port.to_string()));
        Ok(command)
    }

    fn prepare(&mut self, _: &[usize]) -> Result<()> {
        self.api.call("GET", "", &[])?;
        // Refused if it has been made before.
        _ = self.api.call("PUT", "d", &[]);
        self.api.call("GET", "d", &[]).map(drop)
    }

    fn write(&mut self, update: &Update) -> Result<()> {
        self.api.call("POST", "d", &serde_json::to_vec(update)?).map(drop)
    }

    fn gained(&mut self) -> Result<Vec<Update>> {
        let answer = self.api.call("GET", &format!("d/_changes?include_docs=true&since={}", self.seen), &[])?;
        let Changes { results, last_seq } = serde_json::from_slice(&answer)?;
        self.seen = self.seen.max(last_seq);
        Ok(results.into_iter().map(|change| change.doc).collect())
    }

    fn held(&mut self) -> Result<Vec<Update>> {
        self.seen = 0;
        self.gained()
    }

    fn meet(&mut self, peer: usize, port: u16, feeds_it: bool) -> Result<()> {
        self.api.call("POST", &format!("meet/{peer}/{port}/{}", if feeds_it { "push" } else { "pull" }), &[]).map(drop)
    }

    fn part(&mut self, peer: usize) -> Result<()> {
        self.api.call("POST", &format!("part/{peer}"), &[]).map(drop)
    }

    fn naps(&self) -> Duration {
        Duration::from_millis(3)
    }
}
