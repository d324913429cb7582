//! A reliable byte stream over a line that loses and corrupts bytes, but keeps their order: stop-and-wait ARQ.
//!
//! Frames are COBS-encoded between zero bytes, and end in a CRC-32. Each end draws a number for the session.
//!
//! | frame | contents |
//! | --- | --- |
//! | Hello | The sender's number, and the receiver's if it is known |
//! | Data | The payload's offset and the count of bytes received, both modulo 256, and then the payload |
//!
//! A data frame's checksum also covers the two numbers, so one from an earlier session is dropped. Only one frame is
//! unacknowledged at a time, which suits a radio that cannot listen while it sends. Offsets count bytes, so a frame that
//! was lost can be sent again shorter. The replica's own encryption catches any damage that the checksum misses.

#[cfg(test)]
mod tests;

use std::io;
use std::num::NonZeroU32;
use std::time::Duration;

const HELLO: u8 = 1;
const DATA: u8 = 2;
/// A whole frame then fits in one LoRa packet, and offsets modulo 256 are unambiguous.
pub const MAX_PAYLOAD: usize = 192;
/// On the worst lines, shorter frames would gain less by surviving than they lose to overhead.
const MIN_PAYLOAD: usize = 12;
/// The header, the checksum, the encoding and two delimiters.
const OVERHEAD: usize = 10;
/// An idle end sends an empty frame this often, which costs under 1 bit/s. It is also the longest wait between tries.
const KEEP_ALIVE: Duration = Duration::from_secs(90);
/// Ten keep-alives in a row are seldom lost on a line that still works.
const GIVE_UP_AFTER: Duration = Duration::from_secs(900);
/// What a round trip is allowed on top of its air time, before any has been measured, and at least.
const FIRST_SLACK: Duration = Duration::from_secs(1);
const LEAST_SLACK: Duration = Duration::from_millis(50);
/// Without a clean measurement, the slack grows only this far: the cause may be noise, and not delay.
const MOST_GUESSED_SLACK: Duration = Duration::from_secs(10);
/// The wait between tries is at least the silence so far, divided by this. Doubling it would give a noisy line too few.
const BACKOFF_DIVISOR: u32 = 16;

/// One end of a session. Times are counted from its start.
pub struct Session {
    own: u32,
    /// Zero until the peer has been heard.
    peer: u32,
    /// The peer has shown that it knows this end's number.
    is_established: bool,
    bits_per_s: u32,
    /// The bytes since the last delimiter.
    partial: Vec<u8>,
    received: u8,
    owes_answer: bool,
    last_heard: Duration,
    /// How much of the peer's own data an acknowledgement may have to wait behind, judging by its recent frames.
    peer_payload: usize,
    /// The bytes that are not yet acknowledged, the offset of the first, and how many of them have been sent.
    queue: Vec<u8>,
    offset: u8,
    in_flight: usize,
    payload_limit: usize,
    /// How often the hello, or the front of the queue, has been sent.
    tries: u32,
    /// When the first of those tries had left, and when the next is due.
    first_left: Duration,
    retry_at: Duration,
    /// The next try has been put off once.
    has_deferred: bool,
    last_sent: Duration,
    slack: Duration,
    /// When a frame last failed its checksum.
    last_noise: Option<Duration>,
}

fn checksum(numbers: [u32; 2], contents: &[u8]) -> [u8; 4] {
    crc32fast::hash(&[numbers.map(u32::to_le_bytes).as_flattened(), contents].concat()).to_le_bytes()
}

fn frame(numbers: [u32; 2], contents: &[u8]) -> Vec<u8> {
    [&[0], &cobs::encode_vec(&[contents, &checksum(numbers, contents)].concat())[..], &[0]].concat()
}

impl Session {
    pub fn new(own: NonZeroU32, bits_per_s: u32) -> Self {
        Self {
            own: own.get(),
            peer: 0,
            is_established: false,
            bits_per_s: bits_per_s.max(1),
            partial: Vec::new(),
            received: 0,
            owes_answer: false,
            last_heard: Duration::ZERO,
            peer_payload: 0,
            queue: Vec::new(),
            offset: 0,
            in_flight: 0,
            payload_limit: MAX_PAYLOAD / 3,
            tries: 0,
            first_left: Duration::ZERO,
            retry_at: Duration::ZERO,
            has_deferred: false,
            last_sent: Duration::ZERO,
            slack: FIRST_SLACK,
            last_noise: None,
        }
    }

    /// Known once the session is established. It is true at exactly one end.
    pub fn is_dialler(&self) -> Option<bool> {
        self.is_established.then_some(self.own > self.peer)
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < MAX_PAYLOAD
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.queue.extend(bytes);
    }

    /// When `transmit` must be called, if nothing else happens first.
    pub fn next_wake(&self) -> Duration {
        if self.is_established && self.queue.is_empty() { self.last_sent + KEEP_ALIVE } else { self.retry_at }
    }

    /// The frame to write to the line now, if any. An error ends the session.
    pub fn transmit(&mut self, now: Duration) -> io::Result<Option<Vec<u8>>> {
        if now >= self.last_heard + GIVE_UP_AFTER {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "nothing has been heard from the other end"));
        }
        let is_due = now >= self.next_wake();
        if !std::mem::take(&mut self.owes_answer) && !is_due {
            return Ok(None);
        }
        self.last_sent = now;
        if !self.is_established {
            let numbers = [self.own, self.peer].map(u32::to_le_bytes);
            self.note_try(now, 2 * numbers.as_flattened().len());
            return Ok(Some(frame([0, 0], &[&[HELLO], numbers.as_flattened()].concat())));
        }
        let mut length = 0;
        if is_due && !self.queue.is_empty() {
            if self.tries > 0 {
                self.payload_limit = (self.payload_limit * 2 / 3).max(MIN_PAYLOAD);
            }
            length = self.queue.len().min(self.payload_limit);
            self.in_flight = self.in_flight.max(length);
            self.note_try(now, length);
        }
        Ok(Some(frame([self.own, self.peer], &[&[DATA, self.offset, self.received], &self.queue[..length]].concat())))
    }

    fn air_time(&self, payload: usize) -> Duration {
        Duration::from_secs(8 * (payload + OVERHEAD) as u64) / self.bits_per_s
    }

    fn note_try(&mut self, now: Duration, payload: usize) {
        let left = now + self.air_time(payload);
        if self.tries == 0 {
            self.first_left = left;
        }
        (self.tries, self.has_deferred) = (self.tries + 1, false);
        let backoff = now.saturating_sub(self.first_left.max(self.last_heard)) / BACKOFF_DIVISOR;
        self.retry_at = left + KEEP_ALIVE.min(backoff.max(self.air_time(self.peer_payload) + self.slack));
    }

    /// Takes bytes from the line, and returns the stream's next bytes. An error ends the session.
    pub fn receive(&mut self, now: Duration, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let mut stream = Vec::new();
        for &byte in bytes {
            if byte != 0 {
                // A longer run is noise, and will fail its checksum.
                self.partial.extend((self.partial.len() < MAX_PAYLOAD + OVERHEAD).then_some(byte));
            } else if let Ok(frame) = cobs::decode_vec(&std::mem::take(&mut self.partial))
                && let Some((contents, &sum)) = frame.split_last_chunk()
            {
                match *contents {
                    [HELLO, ref numbers @ ..] if sum == checksum([0, 0], contents) => {
                        if let (&[sender, receiver], []) = numbers.as_chunks() {
                            self.take_hello(now, u32::from_le_bytes(sender), u32::from_le_bytes(receiver))?;
                        }
                    }
                    [DATA, offset, count, ref payload @ ..] if sum == checksum([self.peer, self.own], contents) => {
                        self.establish(now);
                        self.take_acknowledgement(now, count, payload.len());
                        stream.extend(self.take_payload(offset, payload));
                    }
                    _ => self.last_noise = Some(now),
                }
            }
        }
        Ok(stream)
    }

    fn take_hello(&mut self, now: Duration, sender: u32, receiver: u32) -> io::Result<()> {
        if sender == self.own {
            // Some modems echo what they are sent.
            return Ok(());
        } else if self.is_established && sender != self.peer {
            return Err(io::Error::new(io::ErrorKind::ConnectionReset, "the other end has started again"));
        }
        (self.peer, self.owes_answer) = (sender, true);
        if receiver == self.own {
            self.establish(now);
        }
        Ok(())
    }

    fn establish(&mut self, now: Duration) {
        self.last_heard = now;
        if !std::mem::replace(&mut self.is_established, true) {
            (self.tries, self.retry_at) = (0, now);
        }
    }

    fn take_acknowledgement(&mut self, now: Duration, count: u8, payload: usize) {
        let acknowledged = usize::from(count.wrapping_sub(self.offset));
        if !(1..=self.in_flight).contains(&acknowledged) {
            if payload > 0 && !std::mem::replace(&mut self.has_deferred, true) && self.tries > 0 {
                // The peer had the line, so this end's frame may be leaving only now.
                self.retry_at = self.retry_at.max(now + self.air_time(self.in_flight + 2 * OVERHEAD) + self.slack);
            }
            return;
        }
        let delay = now.saturating_sub(self.first_left + self.air_time(payload));
        if self.tries == 1 {
            self.slack = LEAST_SLACK.max((3 * self.slack + 2 * delay) / 4);
            self.payload_limit = (self.payload_limit * 5 / 4).min(MAX_PAYLOAD);
        } else if delay > self.slack && self.last_noise.is_none_or(|then| now >= then + KEEP_ALIVE) {
            // It is unknown which try was answered. On a clean line it was probably the first, and the slack is short.
            self.slack = MOST_GUESSED_SLACK.min(self.slack * 17 / 16).max(self.slack);
        }
        self.queue.drain(..acknowledged);
        (self.offset, self.in_flight) = (count, self.in_flight - acknowledged);
        (self.tries, self.retry_at) = (0, now);
    }

    /// Returns the part that is new.
    fn take_payload<'a>(&mut self, offset: u8, payload: &'a [u8]) -> &'a [u8] {
        let new = payload.get(self.received.wrapping_sub(offset).into()..).unwrap_or_default();
        self.received = self.received.wrapping_add(new.len() as u8);
        self.owes_answer |= !payload.is_empty();
        self.peer_payload = (2 * payload.len()).max(self.peer_payload * 2 / 3);
        new
    }
}
