//! `floodline.toml`, in the data folder. Every key may be left out.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use bytesize::ByteSize;
use floodline_fleet::Role;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The most that the data folder may hold. The default depends on the role.
    pub capacity: Option<ByteSize>,
    /// Where the API and the pages listen.
    pub api: SocketAddr,
    /// Whether the API asks for the token in the data folder.
    pub require_token: bool,
    /// Where other devices reach this one, by TCP and by UDP.
    pub links: SocketAddr,
    /// Whether to broadcast on local networks, and listen for others' broadcasts.
    pub discovery: bool,
    /// The same on every device of a fleet.
    pub discovery_port: u16,
    /// The network interfaces to broadcast on. Empty means all.
    pub interfaces: Vec<String>,
    /// The `links` of devices that a broadcast cannot reach, as `host:port`.
    pub peers: Vec<String>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            capacity: None,
            api: (Ipv4Addr::LOCALHOST, 7350).into(),
            require_token: true,
            links: (Ipv6Addr::UNSPECIFIED, 7351).into(),
            discovery: true,
            discovery_port: 7352,
            interfaces: Vec::new(),
            peers: Vec::new(),
        }
    }
}

impl Config {
    /// For several devices on one computer: any free ports, and nothing sent beyond it.
    /// Devices that are given the same `discovery_port` are in range of each other.
    pub fn on_loopback(discovery_port: Option<u16>) -> Self {
        let any_port = (Ipv4Addr::LOCALHOST, 0).into();
        Self {
            api: any_port,
            links: any_port,
            discovery: discovery_port.is_some(),
            discovery_port: discovery_port.unwrap_or(Self::default().discovery_port),
            interfaces: vec!["lo".into(), "lo0".into()],
            ..Self::default()
        }
    }

    pub fn capacity_for(&self, role: Role) -> u64 {
        let usual = match role {
            Role::Handheld => ByteSize::mb(64),
            Role::Drone => ByteSize::gb(2),
            Role::Truck => ByteSize::gb(8),
            Role::Shelter => ByteSize::gb(32),
        };
        self.capacity.unwrap_or(usual).as_u64()
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        let has_port = |peer: &str| peer.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if let Some(peer) = config.peers.iter().find(|peer| !has_port(peer)) {
            return Err(format!("the peer {peer:?} has no port: write it as \"{peer}:7351\""));
        }
        Ok(config)
    }
}

/// What a new data folder's file says, so that whoever opens it sees what can be set.
pub(crate) fn template(capacity: u64) -> String {
    let Config { api, links, discovery_port, .. } = Config::default();
    format!(
        r#"# The most that this folder may ever hold: a number of bytes, or as in "64 MB".
capacity = {capacity}

# Where the API and the pages listen. Use "0.0.0.0:7350" to let the camp's browsers in.
# api = "{api}"
# require_token = true

# Where other devices reach this one, by TCP and by UDP.
# links = "{links}"

# Finding other devices by broadcast. The port must be the same across the fleet. No interfaces means all.
# discovery = true
# discovery_port = {discovery_port}
# interfaces = ["wlan0"]

# Devices that a broadcast cannot reach, such as over a satellite link. Listing one end is enough.
# peers = ["base.example.org:7351"]
"#
    )
}
