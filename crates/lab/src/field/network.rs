//! The camps' networks. Each is a bridge, and each device is a namespace with one interface, `wlan0`.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use crate::LabError;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Camp {
    /// Has IPv4 addresses and no IPv6, as behind a cheap access point.
    North,
    /// Has no addresses but those that IPv6 makes up by itself, as on a network with no DHCP server.
    South,
}

impl Camp {
    fn bridge(self) -> &'static str {
        match self {
            Self::North => "north",
            Self::South => "south",
        }
    }
}

pub struct Network {
    /// Each device's port on the bridges, and its first camp.
    ports: BTreeMap<String, (usize, Option<Camp>)>,
    has_ipv6: bool,
}

fn shell(script: &str) -> Result<String, LabError> {
    let failed = |problem: String| LabError::Setup(format!("`{script}` failed: {problem}"));
    let output = Command::new("sh").args(["-ec", script]).output().map_err(|error| failed(error.to_string()))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into()),
        false => Err(failed(String::from_utf8_lossy(&output.stderr).into())),
    }
}

pub fn entrance(device: &str) -> String {
    format!("--net=/run/netns/{device}")
}

impl Network {
    pub fn build() -> Result<Self, LabError> {
        shell("mount -t tmpfs field /run")?;
        let has_ipv6 = Path::new("/proc/sys/net/ipv6").exists();
        if has_ipv6 {
            // The bridges are only wires, and must not chatter on their own account.
            shell("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")?;
        }
        for camp in [Camp::North, Camp::South] {
            shell(&format!("ip link add name {} up type bridge mcast_snooping 0", camp.bridge()))?;
        }
        Ok(Self { ports: BTreeMap::new(), has_ipv6 })
    }

    /// Its interface is down until it is placed. A device with no camp has what it needs for either.
    pub fn add(&mut self, device: &str, camp: Option<Camp>) -> Result<(), LabError> {
        let (port, inside) = (self.ports.len() + 1, format!("nsenter {}", entrance(device)));
        self.ports.insert(device.into(), (port, camp));
        let mut script =
            format!("ip netns add {device}; ip link add name port{port} up type veth peer name wlan0 netns {device};");
        if camp == Some(Camp::North) && self.has_ipv6 {
            script += &format!("{inside} sh -c 'echo 1 > /proc/sys/net/ipv6/conf/wlan0/disable_ipv6';");
        }
        if camp != Some(Camp::South) || !self.has_ipv6 {
            script += &format!("{inside} ip address add 10.0.{}.{}/16 dev wlan0;", port / 256, port % 256);
        }
        shell(&format!("{script} {inside} ip link set lo up")).map(drop)
    }

    /// After the first time the device is told nothing: its interface stays up, and packets just stop or start.
    pub fn place(&self, device: &str, camp: Option<Camp>) -> Result<(), LabError> {
        let master = camp.map_or("nomaster".into(), |camp| format!("master {}", camp.bridge()));
        shell(&format!(
            "ip link set port{} {master}; nsenter {} ip link set wlan0 up",
            self.ports[device].0,
            entrance(device)
        ))
        .map(drop)
    }

    /// Every frame that the camp's own devices have sent so far, headers included.
    pub fn bytes_sent(&self, camp: Camp) -> Result<u64, LabError> {
        let links: Vec<serde_json::Value> = serde_json::from_str(&shell("ip -json -stats link")?).unwrap_or_default();
        let is_of_camp =
            |name: &str| self.ports.values().any(|(port, home)| *home == Some(camp) && name == format!("port{port}"));
        let ports = links.iter().filter(|link| link["ifname"].as_str().is_some_and(is_of_camp));
        Ok(ports.filter_map(|link| link["stats64"]["rx"]["bytes"].as_u64()).sum())
    }
}
