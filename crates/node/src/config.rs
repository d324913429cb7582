//! `floodline.toml`, in the data folder. Every key may be left out.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use bytesize::ByteSize;
use floodline_fleet::Role;
use floodline_replica::LinkClass;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The most that the data folder may hold. The default depends on the role.
    pub capacity: Option<ByteSize>,
    /// Where the API and the pages listen.
    pub api: SocketAddr,
    /// Where a shelter serves its pages to staff's own browsers, by HTTPS, once one has been paired. The default is
    /// `0.0.0.0:7353`.
    pub paired_browsers: Option<SocketAddr>,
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
    /// Whether this shelter takes every body that its peers hold, so that it can open those records without waiting.
    /// It is off because bodies are most of the data, and would fill every pass. A headquarters does so without it.
    /// See journal/thin-links.md.
    pub hold_everything: bool,
    /// The most that this device exchanges with any headquarters in a day. With 0, it does not look for one.
    pub headquarters_budget: Option<ByteSize>,
    /// Slow links to other shelters that are always up. Only a shelter may have them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub thin_links: Vec<ThinLink>,
    /// The folder from which a shelter serves the app and the programs. It must have a `SHA256SUMS`.
    pub releases: Option<PathBuf>,
    /// Whether this computer's keystore holds the folder's key, if it has one.
    pub keystore: bool,
}

/// At this rate a link takes about ten minutes to open, and five to carry a sighting.
pub(crate) const LEAST_BITS_PER_S: u64 = 10;
/// On a slower line, one serial frame would take longer than its sender waits for an answer.
const LEAST_LINE_BITS_PER_S: u32 = 50;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ThinLink {
    /// The other shelter's `links`, as `host:port`, for a link over TCP.
    pub peer: Option<String>,
    /// The device, for a link over a serial line.
    pub serial: Option<PathBuf>,
    /// The speed between this computer and its modem.
    #[serde(default = "usual_baud")]
    pub baud: u32,
    /// What the link carries, in both directions together.
    pub bits_per_s: u32,
    pub daily_budget: Option<ByteSize>,
}

fn usual_baud() -> u32 {
    9600
}

impl ThinLink {
    pub(crate) fn class(&self) -> LinkClass {
        LinkClass { bits_per_s: self.bits_per_s, bytes_per_day: self.daily_budget.map(|it| it.as_u64()) }
    }

    pub(crate) fn name(&self) -> String {
        self.peer.clone().or_else(|| Some(self.serial.as_ref()?.display().to_string())).unwrap_or_default()
    }

    fn check(&self, ordinary_peers: &[String]) -> Result<(), String> {
        let name = self.name();
        if self.peer.is_some() == self.serial.is_some() {
            Err("each of `thin_links` needs either `peer` or `serial`, and not both".into())
        } else if ordinary_peers.contains(&name) {
            Err(format!("{name:?} is a thin link: take it out of `peers`, whose traffic would fill it"))
        } else if self.bits_per_s < LEAST_LINE_BITS_PER_S {
            Err(format!("the thin link {name:?} needs a `bits_per_s` of at least {LEAST_LINE_BITS_PER_S}"))
        } else if self.class().usable_bits_per_s() < LEAST_BITS_PER_S {
            Err(format!("the thin link {name:?} needs a `daily_budget` of at least 108 kB"))
        } else {
            Ok(())
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            capacity: None,
            api: (Ipv4Addr::LOCALHOST, 7350).into(),
            paired_browsers: None,
            require_token: true,
            links: (Ipv6Addr::UNSPECIFIED, 7351).into(),
            discovery: true,
            discovery_port: 7352,
            interfaces: Vec::new(),
            peers: Vec::new(),
            hold_everything: false,
            headquarters_budget: None,
            thin_links: Vec::new(),
            releases: None,
            keystore: true,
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
            keystore: false,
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
        config.thin_links.iter().try_for_each(|link| link.check(&config.peers))?;
        let thin_peers = config.thin_links.iter().filter_map(|link| link.peer.as_ref());
        if let Some(peer) = config.peers.iter().chain(thin_peers).find(|peer| !has_port(peer)) {
            return Err(format!("the peer {peer:?} has no port: write it as \"{peer}:7351\""));
        }
        if config.releases.as_ref().is_some_and(|folder| !folder.is_absolute()) {
            return Err("`releases` must be a folder's whole path, as in \"/srv/floodline-releases\"".into());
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

# On a link that is paid for by the byte, the most to exchange with a headquarters in a day: see docs/headquarters.md.
# headquarters_budget = "20 MB"

# Slow links between shelters, over TCP or a radio modem: see docs/radio-links.md.
# thin_links = [{{ serial = "/dev/ttyUSB0", baud = 9600, bits_per_s = 1200, daily_budget = "5 MB" }}]

# A folder from which a shelter serves the app and the programs to its camp: see docs/roll-out.md.
# releases = "/srv/floodline-releases"

# Whether this computer's keystore holds the folder's key, if it has one: see docs/encryption.md.
# keystore = true
"#
    )
}
