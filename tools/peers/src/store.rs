//! What the adapter needs of another store, and the updates that it keeps there.

use std::collections::BTreeMap;
use std::io::Read;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use floodline_api::{Kind, RecordId, UpdateId};
use floodline_record::{DeviceId, Writer};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// One device's store. Devices go by their row in the scenario.
pub trait Store: Send {
    fn command(&mut self) -> Result<Command>;

    /// Fails until the process is ready. The `feeders` will write to this device, and want nothing from it.
    fn prepare(&mut self, feeders: &[usize]) -> Result<()>;

    /// Returns once the store has acknowledged it.
    fn write(&mut self, update: &Update) -> Result<()>;

    /// The updates that it has gained since it was last asked.
    fn gained(&mut self) -> Result<Vec<Update>>;

    /// Every update that it holds.
    fn held(&mut self) -> Result<Vec<Update>>;

    /// The peer can be reached at this local port. Unless this device is its feeder, it is meeting this one too.
    fn meet(&mut self, peer: usize, port: u16, feeds_it: bool) -> Result<()>;

    fn part(&mut self, peer: usize) -> Result<()>;

    /// How long it may sleep, in real time, in the middle of its work.
    fn naps(&self) -> Duration;
}

/// Only what changed, under names of one letter.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Update {
    #[serde(rename = "_id")]
    pub name: String,
    /// Of a create.
    #[serde(rename = "k", skip_serializing_if = "Option::is_none")]
    pub kind: Option<Kind>,
    /// The record that an edit changes, or that a create is about.
    #[serde(rename = "r", skip_serializing_if = "Option::is_none")]
    pub record: Option<String>,
    #[serde(rename = "s", skip_serializing_if = "BTreeMap::is_empty")]
    pub set: BTreeMap<String, Value>,
    #[serde(rename = "u", skip_serializing_if = "Vec::is_empty")]
    pub unset: Vec<String>,
    #[serde(rename = "a", skip_serializing_if = "BTreeMap::is_empty")]
    pub add: BTreeMap<String, i64>,
}

pub fn name_of(id: RecordId) -> String {
    format!("{}-{}", id.writer.device.0, id.seq)
}

pub fn id_of(device: usize, seq: u32) -> UpdateId {
    UpdateId { writer: Writer { device: DeviceId(device as u32 + 1), incarnation: 0 }, seq }
}

impl Update {
    pub fn writer_and_seq(&self) -> Option<(usize, u32)> {
        let (device, seq) = self.name.split_once('-')?;
        Some((device.parse::<usize>().ok()?.checked_sub(1)?, seq.parse().ok()?))
    }
}

/// The lab has a network namespace to itself, so every port is free.
pub fn link_port(device: usize) -> u16 {
    10_000 + 2 * device as u16
}

pub struct Api {
    pub port: u16,
    agent: ureq::Agent,
}

impl Api {
    pub fn new(device: usize) -> Self {
        Self { port: link_port(device) + 1, agent: ureq::agent() }
    }

    pub fn call(&self, method: &str, path: &str, body: &[u8]) -> Result<Vec<u8>> {
        let request = self.agent.request(method, &format!("http://127.0.0.1:{}/{path}", self.port));
        let mut answer = Vec::new();
        request.set("content-type", "application/json").send_bytes(body)?.into_reader().read_to_end(&mut answer)?;
        Ok(answer)
    }
}
