//! Listing a headquarters' addresses in the district map, at its enrolment or later.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use floodline_api::DeviceId;
use floodline_fleet::{Authority, Fleet, Role};
use floodline_node::{FleetFile, Folder, wall_clock};
use serde_json::json;

use crate::fleet::KeyFile;
use crate::output::Output;

/// Every device of the fleet asks at each address.
const MAX_ADDRESSES: usize = 4;

/// A host's name or IP address, with a port.
pub fn read_address(text: &str) -> Result<String> {
    let is_label = |label: &str| {
        (1..=63).contains(&label.len()) && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let is_good = match text.parse::<std::net::SocketAddr>() {
        Ok(address) => address.port() != 0 && !address.ip().is_unspecified() && !address.ip().is_multicast(),
        Err(_) => text.rsplit_once(':').is_some_and(|(host, port)| {
            let is_name = host.len() <= 253 && host.split('.').all(is_label) && host.contains(char::is_alphabetic);
            is_name && port.parse::<u16>().is_ok_and(|port| port != 0)
        }),
    };
    ensure!(is_good, "write the address at which devices reach it, as in base.example.org:7351 or [2001:db8::1]:7351");
    Ok(text.into())
}

/// Issues a map that gives the device these addresses.
pub fn list(authority: &mut Authority, device: DeviceId, addresses: Vec<String>) -> Result<()> {
    ensure!(addresses.len() <= MAX_ADDRESSES, "a headquarters can have at most {MAX_ADDRESSES} addresses");
    // Two copies of the key must not give two maps one version.
    authority.list_headquarters(device, addresses, wall_clock().0.try_into().unwrap_or_default());
    Ok(())
}

/// Puts the latest map in each shelter's folder that is still in `out`. The rest of the fleet hears of it from those.
pub fn tell_earlier_shelters(out: &Path, fleet: &Fleet) {
    let Some(map) = &fleet.map else { return };
    for shelter in fleet.members.values().filter(|member| member.claims.role == Role::Shelter) {
        let folder = out.join(&shelter.claims.name);
        let known = FleetFile::read(&folder.join("fleet")).ok().and_then(|file| file.open(&fleet.password));
        if known.is_some_and(|known| known.root == fleet.root)
            && !Folder::read_map(&folder).is_ok_and(|theirs| theirs.has_news_for(map))
            && let Err(error) = Folder::save_map(&folder, map)
        {
            eprintln!("Warning: {error}. {} will hear of the headquarters by radio.", shelter.claims.name);
        }
    }
}

#[derive(Args)]
pub struct Readdress {
    /// A device that was enrolled with --headquarters
    name: String,
    /// Where devices reach it from now on, as HOST:PORT
    #[arg(value_parser = read_address, required_unless_present = "withdraw", conflicts_with = "withdraw")]
    addresses: Vec<String>,
    /// Have devices stop looking for it
    #[arg(long)]
    withdraw: bool,
    /// The data folder to put the new map in, or a folder from which you will copy it to one
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    to: PathBuf,
    #[command(flatten)]
    key: KeyFile,
}

impl Readdress {
    pub fn run(self, output: Output) -> Result<()> {
        let Self { name, addresses, to, key, .. } = self;
        let (mut authority, _lock) = key.load()?;
        ensure!(to.is_dir(), "there is no folder {}", to.display());
        let device = authority.fleet.member_named(&name).map(|claims| claims.device);
        let device = device.filter(|&device| authority.fleet.headquarters().contains(device)).with_context(|| {
            format!("no headquarters is called {name:?}: make one with `floodline enrol NAME --headquarters HOST:PORT`")
        })?;
        list(&mut authority, device, addresses.clone())?;
        key.save(&authority)?;
        let path = Folder::save_map(&to, authority.fleet.map.as_ref().context("no map was made")?)?;
        output.show(&json!({"map": path, "addresses": addresses}), || {
            format!(
                "With {} in any device's data folder, restart that device. The map then spreads to the others.",
                path.display()
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_needs_a_host_that_others_can_reach_and_a_port() {
        for good in ["base.example.org:7351", "192.0.2.7:443", "[2001:db8::1]:7351"] {
            assert!(read_address(good).is_ok(), "{good}");
        }
        for bad in
            ["", "base", "base:0", "base:70000", "0.0.0.0:7351", "1.2.3:7351", "https://base:7351", "a b:1", "::1:7351"]
        {
            assert!(read_address(bad).is_err(), "{bad}");
        }
    }
}
