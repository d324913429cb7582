//! A replica's links, as the lab sees them. The simulator uses this too, so both send the same bytes at the same times.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Stage, UpdateId};
use floodline_disk::DiskError;
use floodline_replica::{Action, Address, Heard, HubTag, LinkClass, LinkId, Now, Replica};
use serde::{Deserialize, Serialize};

/// The most that a device hands over for one link at a time, as its socket would allow in the field.
pub const SEND_BUFFER_BYTES: usize = crate::field::CHUNK;

/// The lab names the links that a device accepts, from here up. Those that it dials go by its own numbers.
pub const FIRST_ACCEPTED_LINK: u64 = 1 << 63;

#[derive(Debug, Serialize, Deserialize)]
pub enum Input {
    Hear(Vec<Heard>),
    HearMembers(BTreeSet<HubTag>),
    Accept(LinkId),
    Receive(LinkId, #[serde(with = "serde_bytes")] Vec<u8>),
    /// The link's last `Send`, which had `more`, has all gone out.
    Drained(LinkId),
    Closed(LinkId),
    /// A thin link has been connected. The lab names it at both ends.
    OpenThin {
        link: LinkId,
        class: LinkClass,
        is_dialler: bool,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Output {
    Beacon(Option<Vec<u8>>),
    HubTag(Option<HubTag>),
    Dial {
        link: LinkId,
        address: Address,
    },
    Send {
        link: LinkId,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
        /// The buffer is full, and nothing else is sent on the link until it is `Drained`.
        more: bool,
    },
    Close(LinkId),
    Staged {
        update: UpdateId,
        stage: Stage,
    },
    News,
}

#[derive(Default)]
pub struct Switchboard {
    /// The lab's name for each of the replica's open links, and the other way round.
    names: BTreeMap<LinkId, LinkId>,
    links: BTreeMap<LinkId, LinkId>,
    sendable: BTreeSet<LinkId>,
    full: BTreeSet<LinkId>,
    outputs: Vec<Output>,
}

impl Switchboard {
    pub fn deliver(&mut self, replica: &mut Replica, now: Now, inputs: Vec<Input>) {
        replica.tick(now);
        for input in inputs {
            self.take(replica, input);
        }
    }

    /// `None` if the link is one that the replica has already closed.
    fn take(&mut self, replica: &mut Replica, input: Input) -> Option<()> {
        match input {
            Input::Hear(heard) => replica.hear(heard),
            Input::HearMembers(heard) => replica.hear_members(heard),
            Input::Accept(name) => self.open(replica.accept(), name),
            Input::OpenThin { link, class, is_dialler } => self.open(replica.open_thin(class, is_dialler), link),
            Input::Receive(name, bytes) => replica.receive(*self.links.get(&name)?, &bytes),
            Input::Drained(name) => self.sendable.extend(self.full.take(self.links.get(&name)?)),
            Input::Closed(name) => {
                let link = *self.links.get(&name)?;
                self.close(link);
                replica.closed(link);
            }
        }
        Some(())
    }

    /// Responses are not its business.
    pub fn act(&mut self, action: Action) {
        let output = match action {
            Action::Beacon(beacon) => Some(Output::Beacon(beacon)),
            Action::HubTag(hub_tag) => Some(Output::HubTag(hub_tag)),
            Action::Headquarters(_) | Action::Erasures | Action::Remember(..) => None,
            Action::Dial { link, address } => {
                self.open(link, link);
                Some(Output::Dial { link, address })
            }
            Action::Sendable(link) => {
                self.sendable.insert(link);
                None
            }
            Action::Close(link) => self.close(link).map(Output::Close),
            Action::Staged { update, stage } => Some(Output::Staged { update, stage }),
            Action::News(_) => Some(Output::News),
            Action::Respond { .. } | Action::Present { .. } | Action::Absent(_) => None,
        };
        self.outputs.extend(output);
    }

    /// Takes up to `room` bytes for each link that has any to send, and room for them.
    pub fn transmit(&mut self, replica: &mut Replica, room: usize) -> Result<(), DiskError> {
        while let Some(link) = self.sendable.pop_first() {
            let Some(&name) = self.names.get(&link).filter(|_| !self.full.contains(&link)) else { continue };
            let (mut bytes, mut more) = (Vec::new(), true);
            while more && bytes.len() < room {
                let piece = replica.transmit(link, room - bytes.len())?;
                more = !piece.is_empty();
                bytes.extend(piece);
            }
            if more {
                self.full.insert(link);
            }
            if !bytes.is_empty() {
                self.outputs.push(Output::Send { link: name, bytes, more });
            }
        }
        Ok(())
    }

    /// Since it was last asked.
    pub fn outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    fn open(&mut self, link: LinkId, name: LinkId) {
        self.names.insert(link, name);
        self.links.insert(name, link);
    }

    fn close(&mut self, link: LinkId) -> Option<LinkId> {
        let name = self.names.remove(&link)?;
        self.links.remove(&name);
        self.full.remove(&link);
        Some(name)
    }
}
