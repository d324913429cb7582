//! Carries frames between two networks. Both directions share one rate, as they do on a radio.

use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Weak};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use etherparse::{SlicedPacket, TransportSlice};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tun_rs::SyncDevice;

use super::network::Network;

/// The rate is that of IP packets.
const ETHERNET_HEADER_BYTES: usize = 14;
/// How much air a side may book at a time, which is about Wi-Fi's longest aggregated frame. One frame of a fast radio
/// is shorter than a thread takes to wake.
const BURST: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub struct Radio {
    pub bits_per_s: f64,
    pub round_trip: Duration,
    /// The chance that a packet is lost, after it has had its time on the air.
    pub loss: f64,
}

struct Medium {
    radio: Radio,
    rng: ChaCha8Rng,
    opened: Instant,
    open_until: Instant,
    busy_until: Instant,
    bytes: Vec<u64>,
    by_use: BTreeMap<&'static str, u64>,
}

pub struct Air(Arc<Mutex<Medium>>);

type Flight = (Instant, Vec<u8>);

fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

impl Air {
    /// It starts out of range.
    pub fn between(one: &Network, other: &Network, radio: Radio, seed: u64) -> Self {
        let (now, rng) = (Instant::now(), ChaCha8Rng::seed_from_u64(seed));
        let medium = Arc::new(Mutex::new(Medium {
            radio,
            rng,
            opened: now,
            open_until: now,
            busy_until: now,
            bytes: Vec::new(),
            by_use: BTreeMap::new(),
        }));
        for (from, to) in [(one, other), (other, one)] {
            let (from, to, medium) = (from.radio.clone(), to.radio.clone(), Arc::downgrade(&medium));
            let (launch, in_flight) = channel::<Flight>();
            spawn(move || transmit(&from, &medium, &launch));
            spawn(move || {
                for (arrives, frame) in in_flight {
                    sleep_until(arrives);
                    let _ = to.send(&frame);
                }
            });
        }
        Self(medium)
    }

    pub fn open(&self) {
        self.open_for(Duration::from_secs(86_400));
    }

    /// Returns the moment at which it opened.
    pub fn open_for(&self, span: Duration) -> Instant {
        let (mut medium, now) = (self.0.lock(), Instant::now());
        (medium.opened, medium.open_until, medium.bytes) = (now, now + span, Vec::new());
        medium.by_use.clear();
        now
    }

    pub fn set_rate(&self, bits_per_s: f64) {
        self.0.lock().radio.bits_per_s = bits_per_s;
    }

    pub fn close(&self) {
        self.0.lock().open_until = Instant::now();
    }

    /// Since it last opened.
    pub fn bytes_by_second(&self) -> Vec<u64> {
        self.0.lock().bytes.clone()
    }

    /// What was aired since it last opened, other than the bytes of links.
    pub fn overheads(&self) -> BTreeMap<&'static str, u64> {
        self.0.lock().by_use.clone()
    }
}

/// The bytes of a frame's packet that are not a link's, and what they are for.
fn overhead(frame: &[u8]) -> (&'static str, usize) {
    let bytes = frame.len().saturating_sub(ETHERNET_HEADER_BYTES);
    match SlicedPacket::from_ethernet(frame).ok().and_then(|packet| packet.transport) {
        Some(TransportSlice::Tcp(tcp)) if tcp.payload().is_empty() => ("TCP's acknowledgements", bytes),
        Some(TransportSlice::Tcp(tcp)) => ("TCP and IP headers", bytes - tcp.payload().len()),
        _ => ("beacons and ARP", bytes),
    }
}

fn transmit(from: &SyncDevice, medium: &Weak<Mutex<Medium>>, launch: &Sender<Flight>) {
    let mut frame = [0; 2048];
    while let (Ok(length), Some(medium)) = (from.recv(&mut frame), medium.upgrade()) {
        let mut medium = medium.lock();
        let bytes = length.saturating_sub(ETHERNET_HEADER_BYTES);
        let starts = medium.busy_until.max(Instant::now());
        let ends = starts + Duration::from_secs_f64(bytes as f64 * 8.0 / medium.radio.bits_per_s);
        let (arrives, loss) = (ends + medium.radio.round_trip / 2, medium.radio.loss);
        if arrives <= medium.open_until {
            let second = (starts - medium.opened).as_secs() as usize;
            medium.bytes.resize(second + 1, 0);
            medium.bytes[second] += bytes as u64;
            let (purpose, overhead) = overhead(&frame[..length]);
            *medium.by_use.entry(purpose).or_default() += overhead as u64;
            medium.busy_until = ends;
            if !medium.rng.gen_bool(loss) {
                let _ = launch.send((arrives, frame[..length].to_vec()));
            }
            drop(medium);
            // Each side books at least one frame ahead, so the two take turns and the air is never left idle.
            sleep_until(starts.min(ends - BURST));
        }
    }
}
