//! Whose beacons can be heard now, and by which routes.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use floodline_replica::Address;
use tokio::time::Instant;

use super::cadence::{QUICK_INTERVAL, RESTING_INTERVAL};

const MAX_DEVICES: usize = 1024;
/// Old announcements can be sent again from anywhere, so routes are bounded too.
const MAX_ROUTES: usize = 6;
/// A resting beacon is overdue after this long.
const OVERDUE_AFTER: Duration = RESTING_INTERVAL.saturating_add(Duration::from_millis(200));
/// A device that answers none of this many probes has gone. That is 5.6 seconds after it was last heard.
const MAX_PROBES: usize = 6;
/// So many go by each route in turn, IPv4 first. A probe by IPv6 makes the device send more beacons.
const PROBES_A_ROUTE: usize = 3;

pub type InEarshot = BTreeMap<Address, InRange>;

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
    /// This device has dialled it, and so must soon notice if it goes. Probing every device would swamp a crowd.
    is_watched: bool,
    /// While it rests: when to ask for its beacon, and how often that has been done in vain.
    next_probe: Option<(Instant, usize)>,
}

impl Device {
    fn probe_due(&self) -> Option<(Instant, usize)> {
        self.next_probe.filter(|_| self.is_watched)
    }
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
        device.next_probe = None;
        new_route || new_beacon
    }

    /// The beacon that has just been heard says that the next may be a resting interval away.
    pub fn note_resting(&mut self, sender: Address, now: Instant) {
        if let Some(device) = self.0.get_mut(&sender) {
            device.next_probe = Some((now + OVERDUE_AFTER, 0));
        }
    }

    pub fn note_dialled(&mut self, address: Address) {
        if let Some(device) = self.0.get_mut(&address) {
            device.is_watched = true;
        }
    }

    /// Returns where to send probes now. A device that has left all of its probes unanswered is made to expire.
    pub fn take_probes(&mut self, now: Instant) -> Vec<SocketAddr> {
        let mut probes = Vec::new();
        for device in self.0.values_mut() {
            match device.probe_due().filter(|&(due, _)| due <= now) {
                Some((_, MAX_PROBES..)) => device.routes.values_mut().for_each(|expiry| *expiry = now),
                Some((_, sent)) => {
                    probes.extend(device.routes.keys().cycle().nth(sent / PROBES_A_ROUTE));
                    device.next_probe = Some((now + QUICK_INTERVAL, sent + 1));
                }
                None => {}
            }
        }
        probes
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

    /// When `take_probes` or `expire` next has something to do.
    pub fn next_deadline(&self) -> Option<Instant> {
        let probes = self.0.values().filter_map(|device| Some(device.probe_due()?.0));
        self.0.values().flat_map(|device| device.routes.values().copied()).chain(probes).min()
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

    pub fn in_range(&self) -> InEarshot {
        let view = |device: &Device| InRange {
            beacon: device.beacon.clone(),
            routes: device.routes.keys().copied().collect(),
        };
        self.0.iter().map(|(address, device)| (*address, view(device))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUB: Address = Address(1);
    const SILENCE: Duration = Duration::from_secs(17);

    fn hear_resting_hub(earshot: &mut Earshot, now: Instant) {
        for route in ["10.0.0.1:7351", "[fe80::1]:7351"] {
            earshot.hear(HUB, b"hub".to_vec(), route.parse().unwrap(), now + SILENCE);
        }
        earshot.note_resting(HUB, now);
    }

    /// Returns the probes that are sent, and when the hub is given up.
    fn wait_in_silence(earshot: &mut Earshot) -> (Vec<SocketAddr>, Instant) {
        let mut probes = Vec::new();
        loop {
            let now = earshot.next_deadline().unwrap();
            probes.extend(earshot.take_probes(now));
            earshot.expire(now);
            if earshot.device_count() == 0 {
                return (probes, now);
            }
        }
    }

    #[test]
    fn a_dialled_hub_is_probed_on_each_route_and_given_up_within_six_silent_seconds() {
        let (mut earshot, start) = (Earshot::default(), Instant::now());
        hear_resting_hub(&mut earshot, start);
        earshot.note_dialled(HUB);
        assert_eq!(earshot.take_probes(start + RESTING_INTERVAL), []);
        let answered = start + OVERDUE_AFTER;
        assert_eq!(earshot.take_probes(answered).len(), 1);
        hear_resting_hub(&mut earshot, answered);

        let (probes, given_up) = wait_in_silence(&mut earshot);
        assert_eq!((probes.len(), given_up - answered), (MAX_PROBES, Duration::from_millis(5600)));
        assert!(probes[0].is_ipv4() && probes[PROBES_A_ROUTE].is_ipv6());
    }

    #[test]
    fn a_hub_that_was_never_dialled_is_not_probed() {
        let (mut earshot, start) = (Earshot::default(), Instant::now());
        hear_resting_hub(&mut earshot, start);
        assert_eq!(wait_in_silence(&mut earshot), (Vec::new(), start + SILENCE));
    }
}
