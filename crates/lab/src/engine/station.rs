//! A device, and all that the engine keeps about it from one spell to the next.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use floodline_api::DeviceId;
use floodline_node::driven::FIRST_ACCEPTED_LINK;
use floodline_replica::{Heard, HubTag, LinkId};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

use super::client::Client;
use super::geography::Camp;
use super::lookout::Lookout;
use super::people::People;
use super::radio::{Arrival, LinkEnd, Wire};
use super::split::Away;
use crate::Time;
use crate::device::{Call, Device, Input, Turn};
use crate::outcome::Tally;
use crate::scenario::FaultKind;

/// Something that is to happen at one device.
#[derive(Serialize, Deserialize)]
pub enum Due {
    Wake,
    /// A step that the device has not asked for.
    Rouse,
    Arrival(Wire, Arrival),
    /// A dialled link has connected, and its bytes may go.
    Connected(Wire),
    /// A link's send buffer has room again.
    Drained(Wire),
    /// The scenario's next events.
    Events,
    Visit(u64),
    GiveUp(u64),
    Sweep,
    /// `image` names the disk image of a rollback.
    Fault {
        kind: FaultKind,
        span: Time,
        image: u32,
    },
    KeepImage(u32),
    /// One of its outages ends.
    ComeBack,
    /// The same, for an outage that was a hang.
    Unhang,
    Hourly,
    /// A short pass that it may have a part in begins, or has ended.
    ShortPass {
        begins: bool,
    },
    /// The scenario has ended: take the last measurements.
    Closing,
}

pub struct Station {
    /// Its row in the scenario's devices.
    pub index: usize,
    pub device: Box<dyn Device>,
    pub rng: ChaCha8Rng,
    /// What is due, while it is between spells.
    pub agenda: Vec<(Time, Due)>,
    pub camp: Option<Camp>,
    /// Running or paused.
    pub started: bool,
    /// How many faults keep it down now.
    pub outages: u32,
    /// How many of those leave its radio on.
    pub hangs: u32,
    /// How often its disk has stopped it.
    pub failures: u32,
    pub skew: Time,
    /// When it last said that it wants a step.
    pub wake: Option<Time>,
    /// The earliest `Due::Wake` that is on the agenda.
    pub alarm: Option<Time>,
    /// For its next step.
    pub inputs: Vec<Input>,
    pub calls: Vec<Call>,
    pub awaits_step: bool,
    /// What its last step gave, and when it will have finished computing that.
    pub computing: Option<(Time, Turn)>,
    pub beacon: Option<Vec<u8>>,
    pub heard: Vec<Heard>,
    pub hub_tag: Option<HubTag>,
    pub members_heard: BTreeSet<HubTag>,
    pub links: BTreeMap<LinkId, LinkEnd>,
    pub next_accepted: u64,
    pub client: Client,
    pub people: People,
    /// The watched writes that a perfect store would have brought here by now.
    pub rumours: FixedBitSet,
    pub lookout: Option<Lookout>,
    pub tally: Tally,
    /// It only stands in for a device of another host.
    pub away: Option<Away>,
}

impl Station {
    /// It starts at time zero, as if an outage had ended.
    pub fn new(index: usize, device: Box<dyn Device>, camp: Option<Camp>, seed: [u8; 32]) -> Self {
        Self {
            index,
            device,
            rng: ChaCha8Rng::from_seed(seed),
            agenda: vec![(Time::ZERO, Due::ComeBack), (Time::ZERO, Due::Hourly)],
            camp,
            started: false,
            outages: 1,
            hangs: 0,
            failures: 0,
            skew: Time::ZERO,
            wake: None,
            alarm: None,
            inputs: Vec::new(),
            calls: Vec::new(),
            awaits_step: false,
            computing: None,
            beacon: None,
            heard: Vec::new(),
            hub_tag: None,
            members_heard: BTreeSet::new(),
            links: BTreeMap::new(),
            next_accepted: FIRST_ACCEPTED_LINK,
            client: Client::default(),
            people: People::default(),
            rumours: FixedBitSet::new(),
            lookout: None,
            tally: Tally::default(),
            away: None,
        }
    }

    pub fn id(&self) -> DeviceId {
        DeviceId(self.index as u32 + 1)
    }

    /// It has been killed.
    pub fn silence(&mut self) {
        self.computing = None;
        self.inputs.clear();
        self.calls.clear();
        self.heard.clear();
        self.members_heard.clear();
        (self.beacon, self.hub_tag) = (None, None);
    }

    pub fn is_on_air(&self) -> bool {
        self.started && self.outages == self.hangs
    }

    pub fn is_up(&self) -> bool {
        self.started && self.outages == 0
    }
}
