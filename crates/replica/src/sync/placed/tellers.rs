//! What a writer remembers of who named the positions of one of its writes.

use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};

use super::can_second;
use crate::version::Position;

/// A write has another position only if it was handed in again. Beyond this many, the oldest is forgotten.
const MAX_POSITIONS: usize = 8;

/// Each position, with the one device on whose word it rests. There is none once it is confirmed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tellers(Vec<(Position, Option<DeviceId>)>);

impl Tellers {
    pub fn confirmed(position: Option<Position>) -> Self {
        Self(Vec::from_iter(position.map(|position| (position, None))))
    }

    fn get(&self, position: Position) -> Option<Option<DeviceId>> {
        self.0.iter().find(|&&(known, _)| known == position).map(|&(_, teller)| teller)
    }

    pub fn teller_of(&self, position: Position) -> Option<DeviceId> {
        self.get(position).flatten()
    }

    /// With no teller, it confirms the position. A second teller does not, since it may be repeating the first.
    /// Returns whether that was news.
    pub fn note(&mut self, position: Position, teller: Option<DeviceId>) -> bool {
        if let Some((_, known)) = self.0.iter_mut().find(|(known, _)| *known == position) {
            return teller.is_none() && known.take().is_some();
        }
        if self.0.len() == MAX_POSITIONS {
            self.0.remove(0);
        }
        self.0.reserve_exact(1);
        self.0.push((position, teller));
        true
    }

    /// Whether the position is established once this hub has vouched for it too.
    pub fn suffice_with(&self, hub: DeviceId, position: Position) -> bool {
        self.get(position).is_some_and(|teller| teller.is_none_or(|teller| can_second(hub, teller, position)))
    }
}
