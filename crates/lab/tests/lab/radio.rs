//! The engine's radio, tried with devices that do nothing but talk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use floodline_disk::Disk;
use floodline_fleet::Role;
use floodline_lab::device::{Call, Device, DiskUse, Input, Output, Tampering, Trouble, Turn};
use floodline_lab::scenario::{Contact, DeviceSpec, Fault, FaultKind, Heading, Move};
use floodline_lab::{Founding, Host, LabError, Outcome, Scenario, Settings, Time, Valley};
use floodline_replica::{LinkId, Now};

/// Bytes, with the time of the first and of the last.
type Flow = (usize, Time, Time);
/// By receiver and sender.
type Received = BTreeMap<(String, String), Flow>;

#[derive(Default)]
struct Chatter(Arc<Mutex<Received>>);

/// Beacons, dials every beacon of a later device, and sends its own number without end.
struct Talker {
    number: u8,
    names: Vec<String>,
    received: Arc<Mutex<Received>>,
    dials: u64,
    heard: Vec<u64>,
}

impl Host for Chatter {
    fn devices(&self, founding: &Founding, _: &Settings) -> Result<Vec<Box<dyn Device>>, LabError> {
        let names: Vec<String> = founding.specs.iter().map(|spec| spec.device.clone()).collect();
        let talker =
            |number| Talker { number, names: names.clone(), received: self.0.clone(), dials: 0, heard: vec![] };
        Ok((0..names.len() as u8).map(|number| Box::new(talker(number)) as Box<dyn Device>).collect())
    }
}

impl Device for Talker {
    fn step(&mut self, at: Time, _: Now, inputs: Vec<Input>, _: Vec<Call>) -> Result<Turn, Trouble> {
        let mut outputs = vec![Output::Beacon(Some(vec![self.number]))];
        let talk = |link| Output::Send { link, bytes: vec![self.number; 7001], more: true };
        for input in inputs {
            match input {
                Input::OpenThin { .. } => panic!("these scenarios have no uplink"),
                Input::Hear(heard) => {
                    for peer in
                        heard.iter().filter(|it| it.beacon[0] > self.number && !self.heard.contains(&it.address.0))
                    {
                        self.dials += 1;
                        let link = LinkId(self.dials);
                        outputs.extend([Output::Dial { link, address: peer.address }, talk(link)]);
                    }
                    self.heard = heard.iter().map(|peer| peer.address.0).collect();
                }
                Input::Accept(link) | Input::Drained(link) => outputs.push(talk(link)),
                Input::Receive(_, bytes) => {
                    let [receiver, sender] = [self.number, bytes[0]].map(|number| self.names[number as usize].clone());
                    let mut received = self.received.lock().unwrap();
                    let tally = received.entry((receiver, sender)).or_insert((0, at, at));
                    *tally = (tally.0 + bytes.len(), tally.1, at);
                }
                Input::HearMembers(_) | Input::Closed(_) => {}
            }
        }
        Ok(Turn { outputs, ..Turn::default() })
    }

    fn start(&mut self, _: Time, _: Now, _: [u8; 32]) -> Result<(), Trouble> {
        Ok(())
    }

    fn stop(&mut self) {}

    fn tamper(&mut self, _: Tampering) -> Result<(), Trouble> {
        Ok(())
    }

    fn disk_use(&mut self) -> DiskUse {
        DiskUse::default()
    }

    fn inspect(&mut self, _: &mut dyn FnMut(&dyn Disk)) -> Result<(), Trouble> {
        Ok(())
    }
}

/// Two phones in a camp at 80 kbps, and a truck on its own, for 100 seconds.
fn world() -> Scenario {
    let device = |name, role, camp: Option<&str>| DeviceSpec::usual(name, role, camp.map(String::from));
    Scenario {
        heading: Heading { end: Time::seconds(100), camp_bits_per_s: 80_000.0, ..Heading::default() },
        devices: vec![
            device("ann", Role::Handheld, Some("camp")),
            device("bob", Role::Handheld, Some("camp")),
            device("truck", Role::Truck, None),
        ],
        ..Scenario::default()
    }
}

fn pass(side: &str) -> Contact {
    Contact { start: Time::seconds(10), end: Time::seconds(40), a: "truck".into(), b: side.into(), bits_per_s: 2e6 }
}

fn play(scenario: &Scenario, latency: Time) -> (Outcome, impl Fn(&str, &str) -> Option<Flow> + use<>) {
    let host = Chatter::default();
    let outcome = Valley::new(scenario, &host, Settings { latency, ..Settings::default() }).unwrap().finish().unwrap();
    (outcome, move |receiver: &str, sender: &str| {
        host.0.lock().unwrap().get(&(receiver.into(), sender.into())).copied()
    })
}

#[test]
fn a_pass_is_shared_fairly_and_cut_at_its_last_byte() {
    let (outcome, received) = play(&Scenario { contacts: vec![pass("camp")], ..world() }, Time::ZERO);
    let flows = [("truck", "ann"), ("truck", "bob"), ("ann", "truck"), ("bob", "truck")];
    let flows = flows.map(|(receiver, sender)| received(receiver, sender).unwrap());
    let (crossed, beacons) = (outcome.contact_bytes[0], 3);
    assert!((7_499_000..=7_500_000).contains(&crossed), "{crossed}");
    assert_eq!(flows.iter().map(|flow| flow.0 as u64).sum::<u64>() + beacons, crossed);
    assert!(flows.iter().all(|flow| flow.0.abs_diff(7_500_000 / 4) < 3000), "{flows:?}");
    assert!(flows.iter().any(|flow| flow.0 % 7001 != 0), "no message was cut: {flows:?}");
    assert!(flows.iter().all(|flow| flow.1 > Time::seconds(10) && flow.2 <= Time::seconds(40)), "{flows:?}");
}

#[test]
fn a_camp_has_its_own_rate_whatever_passes() {
    let (outcome, received) = play(&Scenario { contacts: vec![pass("camp")], ..world() }, Time::ZERO);
    let (bytes, _, last) = received("ann", "bob").unwrap();
    assert!(outcome.camp_bytes <= (last.as_seconds() as u64 + 2) * 10_000, "{}", outcome.camp_bytes);
    assert!(bytes as f64 > last.as_seconds() * 4900.0, "{bytes} by {last}");
}

#[test]
fn a_contact_with_one_device_does_not_reach_its_neighbours() {
    let (_, received) = play(&Scenario { contacts: vec![pass("ann")], ..world() }, Time::ZERO);
    assert!(received("truck", "ann").is_some());
    assert_eq!((received("truck", "bob"), received("bob", "truck")), (None, None));
}

#[test]
fn a_paused_device_is_out_of_range_until_it_wakes() {
    let pause = Fault { t: Time::seconds(5), device: "bob".into(), kind: FaultKind::Pause, span: Time::seconds(20) };
    let (_, received) = play(&Scenario { contacts: vec![pass("camp")], faults: vec![pause], ..world() }, Time::ZERO);
    let first = received("truck", "bob").unwrap().1;
    assert!((Time::seconds(25)..Time::seconds(26)).contains(&first), "{first}");
}

#[test]
fn a_device_that_moves_in_and_out_talks_only_while_it_stays() {
    let step =
        |t, camp: Option<&str>| Move { t: Time::seconds(t), device: "truck".into(), camp: camp.map(String::from) };
    let (_, received) = play(&Scenario { moves: vec![step(50, Some("camp")), step(70, None)], ..world() }, Time::ZERO);
    let (_, first, last) = received("truck", "ann").unwrap();
    assert!(first > Time::seconds(50) && last == Time::seconds(70), "{first} to {last}");
}

#[test]
fn a_beacon_a_connection_and_the_first_bytes_each_take_their_time() {
    let (_, received) = play(&Scenario { contacts: vec![pass("ann")], ..world() }, Time::millis(200));
    let first = received("truck", "ann").unwrap().1;
    assert!((Time::millis(10_800)..Time::millis(10_900)).contains(&first), "{first}");
}
