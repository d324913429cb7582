//! Loads cross a link in pieces. One that is cut short is finished by whoever comes next, so that even
//! the briefest contacts add up.

use std::collections::VecDeque;

use crate::fault::Fault;
use crate::link::FRAME_BYTES;
use crate::link::message::{Load, Message, Piece, Trade};
use crate::log::{Verification, Verifying};
use crate::vector::Span;
use crate::{LinkId, Replica};

const MAX_LOAD_BYTES: u32 = 4 << 20;
const MAX_PARTIALS: usize = 6;
const MAX_PARTIAL_BYTES: usize = 1 << 20;
/// Half a frame, so that a piece seldom straddles two.
const PIECE_BYTES: usize = FRAME_BYTES / 2;

pub(super) struct Outgoing {
    load: Load,
    bytes: Vec<u8>,
    offset: usize,
}

impl Outgoing {
    pub fn is_slice(&self) -> bool {
        matches!(self.load, Load::Slice(_))
    }
}

#[derive(Clone)]
pub(super) struct Incoming {
    load: Load,
    length: u32,
    bytes: Vec<u8>,
    /// What the bytes so far took on links.
    cost: u64,
}

/// Loads that were cut short, the latest first.
#[derive(Default)]
pub(crate) struct Partials(VecDeque<Incoming>);

impl Partials {
    pub(super) fn slices(&self) -> Vec<(Span, u32)> {
        let slice = |partial: &Incoming| match partial.load {
            Load::Slice(span) => Some((span, partial.bytes.len() as u32)),
            _ => None,
        };
        self.0.iter().filter_map(slice).collect()
    }

    pub(super) fn offset(&self, load: Load, length: u32) -> u32 {
        let partial = self.0.iter().find(|partial| (partial.load, partial.length) == (load, length));
        partial.map_or(0, |partial| partial.bytes.len() as u32)
    }

    fn take(&mut self, load: Load) -> Option<Incoming> {
        self.0.remove(self.0.iter().position(|partial| partial.load == load)?)
    }
}

impl Replica {
    pub(super) fn start_load(&mut self, id: LinkId, load: Load, bytes: Vec<u8>, offset: u32) -> Option<Message> {
        let offset = if offset as usize >= bytes.len() { 0 } else { offset };
        let start = Some((load, bytes.len() as u32, offset));
        self.exchanges.get_mut(&id)?.outgoing = Some(Outgoing { load, bytes, offset: offset as usize });
        Some(Trade::Piece(Piece { start, bytes: self.cut_piece(id)? }).into())
    }

    pub(super) fn next_piece(&mut self, id: LinkId) -> Option<Message> {
        Some(Trade::Piece(Piece { start: None, bytes: self.cut_piece(id)? }).into())
    }

    fn cut_piece(&mut self, id: LinkId) -> Option<Vec<u8>> {
        let exchange = self.exchanges.get_mut(&id)?;
        let Outgoing { load, bytes, offset } = exchange.outgoing.take()?;
        let end = bytes.len().min(offset + PIECE_BYTES);
        let piece = bytes[offset..end].to_vec();
        exchange.pieces_sent += 1;
        exchange.outgoing = (end < bytes.len()).then_some(Outgoing { load, bytes, offset: end });
        Some(piece)
    }

    pub(super) fn take_piece(&mut self, id: LinkId, piece: Piece) -> Result<(), Fault> {
        let exchange = self.exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?;
        let mut incoming = match (piece.start, exchange.incoming.take()) {
            (None, Some(incoming)) => incoming,
            (Some((_, length, _)), None) if length > MAX_LOAD_BYTES => return Err(Fault::Overloaded),
            (Some((load, length, offset)), None) => match self.partials.take(load) {
                _ if offset == 0 => Incoming { load, length, bytes: Vec::new(), cost: 0 },
                Some(mut partial) if partial.length == length && partial.bytes.len() >= offset as usize => {
                    partial.bytes.truncate(offset as usize);
                    partial
                }
                // Another contact has finished it meanwhile. What comes is of no use, but keeps the link in step.
                _ if matches!(load, Load::Slice(span) if self.log.vector().has(span)) && offset <= length => {
                    Incoming { load, length, bytes: vec![0; offset as usize], cost: 0 }
                }
                _ => return Err(Fault::OutOfTurn),
            },
            _ => return Err(Fault::OutOfTurn),
        };
        incoming.bytes.extend(piece.bytes);
        incoming.cost += std::mem::take(&mut exchange.uncharged);
        if incoming.bytes.len() < incoming.length as usize {
            exchange.incoming = Some(incoming);
            return Ok(());
        }
        let useful = match incoming.load {
            Load::Slice(span) if self.log.vector().has(span) && !self.wants_again(span) => false,
            Load::Slice(_) => {
                let verification = Verifying::begin(&incoming.bytes, &self.roll)?;
                return self.take_if_verified(id, incoming, verification);
            }
            load => self.take_load(id, load, &incoming.bytes)?,
        };
        self.count_load(id, &incoming, useful);
        Ok(())
    }

    /// Whether the link's next message must wait for a slice.
    pub(crate) fn is_verifying(&self, id: LinkId) -> bool {
        self.exchanges.get(&id).is_some_and(|exchange| exchange.verifying.is_some())
    }

    pub(crate) fn verify_some(&mut self, id: LinkId) -> Result<(), Fault> {
        let unfinished = self.exchanges.get_mut(&id).and_then(|exchange| exchange.verifying.take());
        let Some((incoming, verifying)) = unfinished else { return Ok(()) };
        let verification = verifying.step(&incoming.bytes, &self.roll)?;
        self.take_if_verified(id, incoming, verification)
    }

    fn take_if_verified(&mut self, id: LinkId, incoming: Incoming, verification: Verification) -> Result<(), Fault> {
        match verification {
            Verification::Unfinished(verifying) => {
                self.exchanges.get_mut(&id).ok_or(Fault::OutOfTurn)?.verifying = Some((incoming, verifying));
            }
            Verification::Passed(slice) => {
                let useful = self.take_slice(id, &slice, &incoming.bytes)?;
                self.count_load(id, &incoming, useful);
            }
        }
        Ok(())
    }

    fn count_load(&mut self, id: LinkId, incoming: &Incoming, useful: bool) {
        let traffic = self.traffic(id);
        *match incoming.load {
            _ if !useful => &mut traffic.duplicates,
            Load::Slice(_) => &mut traffic.summaries,
            _ => &mut traffic.bodies,
        } += incoming.cost;
    }

    /// Keeps what had come of a load when its link was cut, and forgets older ones that are no longer needed.
    pub(super) fn keep_partial(&mut self, id: LinkId) {
        let Some(incoming) = self.exchanges.get_mut(&id).and_then(|exchange| exchange.incoming.take()) else { return };
        self.partials.0.push_front(incoming);
        let (mut count, mut bytes, mut wasted) = (0, 0, 0);
        self.partials.0.retain(|partial| {
            let done = matches!(partial.load, Load::Slice(span) if self.log.vector().has(span));
            let keep = !done && count < MAX_PARTIALS && bytes + partial.bytes.len() <= MAX_PARTIAL_BYTES;
            if keep {
                (count, bytes) = (count + 1, bytes + partial.bytes.len());
            } else {
                wasted += partial.cost;
            }
            keep
        });
        self.traffic(id).cut += wasted;
    }
}
