//! The datagrams that carry a beacon or a membership. A stranger learns from them only that some Floodline device is near.

use std::net::{IpAddr, Ipv6Addr};

use floodline_fleet::Fleet;
use floodline_replica::{Address, HubTag};

const MAGIC: &[u8] = b"Fl";
/// Programs that know only beacons take this kind of datagram for noise.
const MEMBERSHIP_MAGIC: &[u8] = b"Fm";
/// The same goes for one that says which address it was sent to.
const DESTINATION_MAGIC: &[u8] = b"Fd";
const VERSION: u8 = 1;
const TAG_BYTES: usize = 8;
pub const MAX_BYTES: usize = 512;

#[derive(Debug, PartialEq, Eq)]
pub struct Announcement {
    /// Drawn at each start. It tells one device heard on two networks from two devices.
    pub sender: Address,
    pub query: Query,
    pub pace: Pace,
    /// Empty if the sender has none.
    pub beacon: Vec<u8>,
}

/// Why the sender wants the hearer's beacon, if it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    None,
    /// The sender has the hearer among its fixed peers, and may not hear its broadcasts.
    FixedPeer,
    /// The sender has just started, or has missed a resting beacon.
    Probe,
}

/// How soon the sender will announce again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Quick,
    Resting,
    /// Quick, and hearers should be quick too.
    Vehicle,
}

/// The query and the pace share a byte, four bits each, as their positions in these lists.
const QUERIES: [Query; 3] = [Query::None, Query::FixedPeer, Query::Probe];
const PACES: [Pace; 3] = [Pace::Quick, Pace::Resting, Pace::Vehicle];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Foreign {
    Noise,
    UnknownVersion(u8),
    AnotherFleet,
}

/// Keeps other fleets and strangers out of the list of who is in range. Links do not rest on it.
#[derive(Clone, Copy)]
pub struct Seal([u8; 32]);

impl Seal {
    pub fn of(fleet: &Fleet) -> Self {
        Self(blake3::derive_key("floodline 1 announcement", &fleet.password))
    }

    fn tag(self, bytes: &[u8]) -> [u8; TAG_BYTES] {
        *blake3::keyed_hash(&self.0, bytes).as_bytes().first_chunk().expect("a hash is longer than a tag")
    }

    pub fn close(self, announcement: &Announcement) -> Vec<u8> {
        let Announcement { sender, query, pace, beacon } = announcement;
        let mut bytes =
            [MAGIC, &[VERSION, (*pace as u8) << 4 | *query as u8], &sender.0.to_le_bytes(), beacon].concat();
        bytes.extend(self.tag(&bytes));
        bytes
    }

    pub fn close_membership(self, hub_tag: HubTag) -> Vec<u8> {
        let mut bytes = [MEMBERSHIP_MAGIC, &hub_tag.0].concat();
        bytes.extend(self.tag(&bytes));
        bytes
    }

    pub fn open_membership(self, datagram: &[u8]) -> Option<HubTag> {
        let (tagged, tag) = datagram.split_last_chunk()?;
        let hub_tag = tagged.strip_prefix(MEMBERSHIP_MAGIC)?.try_into().ok()?;
        (*tag == self.tag(tagged)).then_some(HubTag(hub_tag))
    }

    pub fn close_destination(self, to: IpAddr) -> Vec<u8> {
        let to = match to {
            IpAddr::V4(to) => to.to_ipv6_mapped(),
            IpAddr::V6(to) => to,
        };
        let mut bytes = [DESTINATION_MAGIC, &to.octets()].concat();
        bytes.extend(self.tag(&bytes));
        bytes
    }

    pub fn open_destination(self, datagram: &[u8]) -> Option<IpAddr> {
        let (tagged, tag) = datagram.split_last_chunk()?;
        let to: [u8; 16] = tagged.strip_prefix(DESTINATION_MAGIC)?.try_into().ok()?;
        (*tag == self.tag(tagged)).then(|| Ipv6Addr::from(to).to_canonical())
    }

    pub fn open(self, datagram: &[u8]) -> Result<Announcement, Foreign> {
        let (tagged, tag) = datagram.split_last_chunk().ok_or(Foreign::Noise)?;
        match tagged.strip_prefix(MAGIC) {
            Some([VERSION, ..]) if *tag != self.tag(tagged) => Err(Foreign::AnotherFleet),
            Some([VERSION, flags, rest @ ..]) => {
                let (sender, beacon) = rest.split_first_chunk().ok_or(Foreign::Noise)?;
                let sender = Address(u64::from_le_bytes(*sender));
                let query = *QUERIES.get(usize::from(flags & 0xf)).ok_or(Foreign::Noise)?;
                let pace = *PACES.get(usize::from(flags >> 4)).ok_or(Foreign::Noise)?;
                Ok(Announcement { sender, query, pace, beacon: beacon.to_vec() })
            }
            Some([version, ..]) if *version != VERSION => Err(Foreign::UnknownVersion(*version)),
            _ => Err(Foreign::Noise),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unaltered_membership_of_the_same_fleet_opens_and_never_as_a_beacon() {
        let (hub_tag, ours, theirs) = (HubTag([7; 8]), Seal([1; 32]), Seal([2; 32]));
        let datagram = ours.close_membership(hub_tag);
        assert_eq!((ours.open_membership(&datagram), theirs.open_membership(&datagram)), (Some(hub_tag), None));
        assert_eq!(ours.open(&datagram), Err(Foreign::Noise));
        for at in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[at] ^= 2;
            assert_eq!(ours.open_membership(&altered).or(ours.open_membership(&datagram[..at])), None);
        }
    }

    #[test]
    fn every_query_and_pace_opens_as_it_was_sent() {
        let seal = Seal([1; 32]);
        for (query, pace) in QUERIES.into_iter().flat_map(|query| PACES.map(|pace| (query, pace))) {
            let announcement = Announcement { sender: Address(7), query, pace, beacon: Vec::new() };
            assert_eq!(seal.open(&seal.close(&announcement)), Ok(announcement));
        }
    }

    #[test]
    fn only_an_unaltered_announcement_of_the_same_fleet_opens() {
        let announcement =
            Announcement { sender: Address(7), query: Query::FixedPeer, pace: Pace::Quick, beacon: b"hub".to_vec() };
        let (ours, theirs) = (Seal([1; 32]), Seal([2; 32]));
        let datagram = ours.close(&announcement);
        assert_eq!(ours.open(&datagram), Ok(announcement));
        assert_eq!(theirs.open(&datagram), Err(Foreign::AnotherFleet));
        for at in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[at] ^= 2;
            assert!(ours.open(&altered).is_err() && ours.open(&datagram[..at]).is_err());
        }
        assert_eq!(ours.open(b"Fl\x09 of some later kind"), Err(Foreign::UnknownVersion(9)));
    }
}

#[cfg(test)]
mod golden {
    use super::*;

    #[test]
    fn each_kind_of_datagram_is_written_as_it_was() {
        let seal = Seal::of(&floodline_fleet::Authority::found("valley", Default::default(), [1; 32]).fleet);
        let announce = |(query, pace)| seal.close(&Announcement { sender: Address(300), query, pace, beacon: vec![7] });
        let mut datagrams = Vec::from_iter(QUERIES.into_iter().zip(PACES).map(announce));
        datagrams
            .extend([seal.close_membership(HubTag(Default::default())), seal.close_destination([10, 0, 0, 7].into())]);
        for golden in floodline_golden::recorded("datagrams", || datagrams.clone()) {
            assert_eq!(datagrams, golden);
        }
    }
}
