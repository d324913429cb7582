use super::*;

const PEER: Address = Address(2);
const PHONE: Address = Address(3);

fn at(host: &str) -> SocketAddr {
    format!("{host}:7351").parse().unwrap()
}

fn interface(index: u32, address: &str) -> Interface {
    Interface { name: format!("net{index}"), index, address: address.parse().unwrap(), prefix_length: 24 }
}

fn radio() -> Interface {
    interface(1, "10.0.1.1")
}

fn wifi() -> Interface {
    interface(2, "10.0.2.1")
}

/// The default route goes by `radio()`.
fn networks_of(interfaces: impl Fn() -> Vec<Interface> + Send + 'static) -> ThinNetworks {
    ThinNetworks::new(Address(1), Routes { interfaces: Box::new(interfaces), source_for: |_| Some(radio().address) })
}

fn listing(peer: &str) -> ThinNetworks {
    let networks = networks_of(|| vec![radio(), wifi()]);
    networks.note_listed(at(peer));
    networks
}

#[test]
fn a_listed_peers_subnet_is_thin_until_another_device_is_heard_there() {
    let (networks, now) = (listing("10.0.1.2"), Instant::now());
    let admit = |name, from| networks.admit(name, at(from), now);
    assert!(!admit(PEER, "10.0.1.2") && !admit(PEER, "[fe80::2%1]"));
    assert!(admit(PEER, "10.0.2.2") && admit(PEER, "[fe80::2%2]"));
    assert!(networks.spares(&radio(), now) && !networks.spares(&wifi(), now));
    assert!(admit(PHONE, "10.0.1.3") && !networks.spares(&radio(), now));
}

#[test]
fn a_peer_that_dialled_a_thin_link_and_now_broadcasts_is_heard() {
    let (networks, now) = (networks_of(|| vec![radio()]), Instant::now());
    drop(networks.note_link(at("10.0.1.2"), PEER));
    assert!(networks.spares(&radio(), now));
    assert!(networks.admit(PEER, at("10.0.1.2"), now) && !networks.spares(&radio(), now));
}

#[test]
fn what_a_peer_broadcast_before_it_dialled_stops_counting() {
    let (networks, now) = (networks_of(|| vec![radio()]), Instant::now());
    drop(networks.note_link(at("10.0.1.2"), Address(9)));
    let is_heard = || ["10.0.1.2", "[fe80::2%1]"].map(|from| networks.admit(PEER, at(from), now));
    assert_eq!(is_heard(), [true; 2]);
    let _link = networks.note_link(at("10.0.1.2"), PEER);
    assert_eq!(is_heard(), [false; 2]);
    assert!(networks.spares(&radio(), now));
}

#[test]
fn a_phone_with_only_ipv6_is_heard_beside_a_listed_peer() {
    let (networks, now) = (listing("10.0.1.2"), Instant::now());
    for (name, from) in [(PEER, "[fe80::2%1]"), (PEER, "10.0.1.2"), (PHONE, "[fe80::3%1]")] {
        assert!(!networks.admit(name, at(from), now));
    }
    assert!(!networks.admit(PEER, at("[fe80::2%1]"), now + PEER_SHOWS_WITHIN));
    assert!(networks.admit(PHONE, at("[fe80::3%1]"), now + PEER_SHOWS_WITHIN));
}

#[test]
fn a_radio_is_thin_though_it_is_plugged_in_after_the_start() {
    let (plugged_in, now) = (Arc::new(Mutex::new(vec![wifi()])), Instant::now());
    let listed = plugged_in.clone();
    let networks = networks_of(move || listed.lock().unwrap().clone());
    networks.note_listed(at("10.0.1.2"));
    assert!(!networks.spares(&wifi(), now));
    plugged_in.lock().unwrap().push(radio());
    assert!(!networks.admit(PEER, at("10.0.1.2"), now) && networks.spares(&radio(), now));
}

fn assert_radio_is_thin(address: &'static str, peer: &str) {
    let networks = networks_of(move || vec![interface(1, address)]);
    networks.note_listed(at(peer));
    assert!(networks.spares(&interface(1, address), Instant::now()), "beacons fill the radio");
}

#[test]
fn a_radio_is_thin_though_the_peer_is_beyond_a_router() {
    assert_radio_is_thin("10.0.1.1", "10.0.9.2");
}

#[test]
fn a_radio_is_thin_though_it_has_only_ipv6() {
    assert_radio_is_thin("fd00::1", "[fd00::2]");
}

#[test]
fn the_way_to_a_router_gets_a_few_beacons_in_case_it_is_the_camps_network() {
    let (networks, start) = (listing("10.0.9.2"), Instant::now());
    let sent = (0..600).filter(|&second| !networks.spares(&radio(), start + Duration::from_secs(second)));
    assert_eq!(Vec::from_iter(sent), [2, 6, 14, 30, 62, 126, 254, 510]);
}
