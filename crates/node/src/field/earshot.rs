//! Whose beacons can be heard now, and by which routes.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use floodline_replica::Address;
use tokio::time::Instant;

const MAX_DEVICES: usize = 1024;
/// Old announcements can be sent again from anywhere, so routes are bounded too.
const MAX_ROUTES: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InRange {
    pub beacon: Vec<u8>,
    pub routes: Vec<SocketAddr>,
}

#[derive(Default)]
pub struct Earshot(BTreeMap<Address, Device>);

#[derive(Default)]
struct Device {
    beacon: Vec<u8>,
    /// Each with the time at which it will have been silent too long.
    routes: BTreeMap<SocketAddr, Instant>,
    /// One of its broadcasts has been heard.
    is_near: bool,
}

impl Earshot {
    /// Says whether that is news. An empty beacon withdraws the device's last one.
    pub fn hear(&mut self, sender: Address, beacon: Vec<u8>, route: SocketAddr, until: Instant) -> bool {
        if beacon.is_empty() {
            return self.0.remove(&sender).is_some();
        }
        if self.0.len() >= MAX_DEVICES && !self.0.contains_key(&sender) {
            return false;
        }
        let device = self.0.entry(sender).or_default();
        let has_place = device.routes.len() < MAX_ROUTES || device.routes.contains_key(&route);
        let new_route = has_place && device.routes.insert(route, until).is_none();
        let new_beacon = device.beacon != beacon;
        device.beacon = beacon;
        new_route || new_beacon
    }

    pub fn device_count(&self) -> usize {
        self.0.len()
    }

    pub fn is_near(&self, sender: Address) -> bool {
        self.0.get(&sender).is_some_and(|device| device.is_near)
    }

    /// From now on, none of the device's routes is trusted beyond `until` without being heard again.
    pub fn note_near(&mut self, sender: Address, until: Instant) {
        if let Some(device) = self.0.get_mut(&sender) {
            device.is_near = true;
            device.routes.values_mut().for_each(|expiry| *expiry = until.min(*expiry));
        }
    }

    /// A device takes a new name at each start, so whoever else was heard by this route has gone. Says whether any was.
    pub fn forget_others_at(&mut self, route: SocketAddr, sender: Address) -> bool {
        self.0.extract_if(.., |other, device| *other != sender && device.routes.contains_key(&route)).count() > 0
    }

    pub fn next_expiry(&self) -> Option<Instant> {
        self.0.values().flat_map(|device| device.routes.values()).min().copied()
    }

    /// Forgets the routes that have fallen silent, and returns their hosts.
    pub fn expire(&mut self, now: Instant) -> Vec<IpAddr> {
        let mut silent = Vec::new();
        self.0.retain(|_, device| {
            silent.extend(device.routes.extract_if(.., |_, until| *until <= now).map(|(route, _)| route.ip()));
            !device.routes.is_empty()
        });
        silent
    }

    pub fn in_range(&self) -> BTreeMap<Address, InRange> {
        let view = |device: &Device| InRange {
            beacon: device.beacon.clone(),
            routes: device.routes.keys().copied().collect(),
        };
        self.0.iter().map(|(address, device)| (*address, view(device))).collect()
    }
}
