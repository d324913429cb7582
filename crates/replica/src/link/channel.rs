//! An encrypted, mutually authenticated stream of messages over a stream of bytes.
//!
//! After a version byte, both sides send frames of a two-byte length and a Noise message. The
//! handshake is XX, so that each proves its key, and each sends an introduction with its proof. The fleet's password
//! comes first, so that a stranger learns nothing and costs nothing.
//!
//! Each side's version byte is its newest wire version, and their messages are in the lower of the two. Both bytes are
//! mixed into the handshake as a second pre-shared key, so a link on which either has been altered never opens. The
//! dialler speaks before it knows its peer's version, so its first frame can never change.

use std::collections::VecDeque;
use std::sync::Mutex;

use floodline_context::release::Wire;
use floodline_fleet::Enrolment;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{CryptoRng, Error, RngCore, SeedableRng};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{HandshakeState, TransportState};

use super::message::Introduction;
use crate::link::fault::Fault;
use crate::storage::rows::{decode, encode};

const PATTERN: &str = "Noise_XXpsk0+psk2_25519_ChaChaPoly_BLAKE2s";
/// The most plaintext in a frame, and so the most that a cut wastes.
pub(crate) const FRAME_BYTES: usize = 8192;
const TAG_BYTES: usize = 16;
/// Vectors grow with the age of the fleet. A peer that cannot prove who it is gets dropped long before it has sent this much.
const MAX_MESSAGE_BYTES: usize = 8 << 20;

enum State {
    Shaking(Box<HandshakeState>),
    Open(Box<TransportState>),
    Broken,
}

pub(crate) enum Event {
    /// The peer holds this key. Whether that makes it who it says is for the caller to decide.
    Introduced(Introduction, Vec<u8>),
    /// A message, and the bytes that it took on the link.
    Message(Vec<u8>, usize),
}

pub(crate) struct Channel {
    state: State,
    introduction: Vec<u8>,
    dialled: bool,
    own: Wire,
    /// Once the peer's version byte has come.
    agreed: Option<Wire>,
    /// Received bytes short of a frame, and decrypted bytes short of a message.
    frames_in: Vec<u8>,
    plain_in: Vec<u8>,
    /// Received bytes that no message has been charged with yet.
    uncharged: usize,
    plain_out: VecDeque<u8>,
    frames_out: VecDeque<u8>,
}

impl Channel {
    pub fn new(enrolment: &Enrolment, own: Wire, introduction: &Introduction, dialled: bool, seed: [u8; 32]) -> Self {
        let (secret, fleet) = (enrolment.secret.link_secret(), &enrolment.fleet);
        let resolver = Box::new(Seeded(Mutex::new(Some(ChaCha20Rng::from_seed(seed)))));
        let builder = snow::Builder::with_resolver(PATTERN.parse().expect("the pattern is valid"), resolver)
            .local_private_key(&secret)
            .prologue(&fleet.root.0)
            .psk(0, &fleet.password);
        let handshake = if dialled { builder.build_initiator() } else { builder.build_responder() };
        let mut channel = Self {
            state: State::Shaking(Box::new(handshake.expect("the pattern has all its keys"))),
            introduction: encode(introduction),
            dialled,
            own,
            agreed: None,
            frames_in: Vec::new(),
            plain_in: Vec::new(),
            uncharged: 0,
            plain_out: VecDeque::new(),
            frames_out: [own.0].into(),
        };
        if dialled {
            channel.shake(&[]);
        }
        channel
    }

    fn shake(&mut self, payload: &[u8]) {
        let mut frame = vec![0; payload.len() + 128];
        if let State::Shaking(handshake) = &mut self.state
            && let Ok(length) = handshake.write_message(payload, &mut frame)
        {
            self.push_frame(&frame[..length]);
        }
    }

    fn push_frame(&mut self, frame: &[u8]) {
        self.frames_out.extend((frame.len() as u16).to_be_bytes());
        self.frames_out.extend(frame);
    }

    /// The version that messages are in. No message crosses before the peer has given its own.
    pub fn wire(&self) -> Wire {
        self.agreed.unwrap_or(Wire::BASE)
    }

    fn take_version(&mut self, theirs: Wire) -> Result<(), Fault> {
        // A web server, like most others, begins with text.
        const { assert!(Wire::REHEARSAL.0 < b' ', "later versions must send 31, and negotiate inside the link") };
        if theirs.0 >= b' ' {
            return Err(Fault::OtherProtocol);
        }
        self.agreed = Some(self.own.agree(theirs)?);
        let mut versions = [0; 32];
        [versions[0], versions[1]] = if self.dialled { [self.own.0, theirs.0] } else { [theirs.0, self.own.0] };
        match &mut self.state {
            State::Shaking(handshake) => handshake.set_psk(2, &versions).map_err(|_| Fault::Stranger),
            _ => Err(Fault::Stranger),
        }
    }

    pub fn receive(&mut self, mut bytes: &[u8]) -> Result<Vec<Event>, Fault> {
        if self.agreed.is_none()
            && let Some(&version) = bytes.split_off_first()
        {
            self.take_version(Wire(version))?;
            self.uncharged = 1;
        }
        let mut buffer = std::mem::take(&mut self.frames_in);
        buffer.extend_from_slice(bytes);
        let (mut rest, mut events) = (&buffer[..], Vec::new());
        while let [high, low, body @ ..] = rest {
            let length = usize::from(u16::from_be_bytes([*high, *low]));
            if length > FRAME_BYTES + TAG_BYTES {
                return Err(Fault::Stranger);
            }
            let Some((frame, after)) = body.split_at_checked(length) else { break };
            self.uncharged += 2 + length;
            self.open_frame(frame, &mut events)?;
            rest = after;
        }
        self.frames_in = rest.to_vec();
        Ok(events)
    }

    fn open_frame(&mut self, frame: &[u8], events: &mut Vec<Event>) -> Result<(), Fault> {
        let mut plain = vec![0; frame.len()];
        match &mut self.state {
            State::Open(transport) => {
                let length = transport.read_message(frame, &mut plain).map_err(|_| Fault::Stranger)?;
                rehearse(self.agreed, &mut plain[..length]);
                self.plain_in.extend_from_slice(&plain[..length]);
                self.split_messages(events)
            }
            State::Shaking(handshake) => {
                let length = handshake.read_message(frame, &mut plain).map_err(|_| Fault::Stranger)?;
                if let Some(key) = handshake.get_remote_static() {
                    events.push(Event::Introduced(decode(&plain[..length]).ok_or(Fault::Garbled)?, key.to_vec()));
                }
                if !handshake.is_handshake_finished() {
                    let introduction = std::mem::take(&mut self.introduction);
                    self.shake(&introduction);
                }
                self.state = match std::mem::replace(&mut self.state, State::Broken) {
                    State::Shaking(handshake) if handshake.is_handshake_finished() => {
                        State::Open(Box::new(handshake.into_transport_mode().map_err(|_| Fault::Stranger)?))
                    }
                    unfinished => unfinished,
                };
                Ok(())
            }
            State::Broken => Err(Fault::Stranger),
        }
    }

    fn split_messages(&mut self, events: &mut Vec<Event>) -> Result<(), Fault> {
        let mut rest = &self.plain_in[..];
        loop {
            let (length, body) = match postcard::take_from_bytes::<u32>(rest) {
                Ok((length, _)) if length as usize > MAX_MESSAGE_BYTES => return Err(Fault::Overloaded),
                Ok((length, body)) => (length as usize, body),
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(_) => return Err(Fault::Garbled),
            };
            let Some((message, after)) = body.split_at_checked(length) else { break };
            let charge = self.uncharged.saturating_sub(after.len());
            self.uncharged -= charge;
            events.push(Event::Message(message.to_vec(), charge));
            rest = after;
        }
        if rest.len() < self.plain_in.len() {
            self.plain_in = rest.to_vec();
        }
        Ok(())
    }

    /// Bytes received that never became a message.
    pub fn wasted(&self) -> usize {
        self.uncharged + self.frames_in.len()
    }

    pub fn send(&mut self, message: &[u8]) {
        self.plain_out.extend(encode(&(message.len() as u32)));
        self.plain_out.extend(message);
    }

    pub fn queued(&self) -> usize {
        self.plain_out.len() + self.frames_out.len()
    }

    /// Moves queued bytes to `out`, until it holds `room`.
    pub fn transmit(&mut self, out: &mut Vec<u8>, room: usize) {
        while out.len() < room {
            if self.frames_out.is_empty() && !self.seal_frame() {
                // Most links are idle most of the time, and a hub has hundreds.
                self.frames_out.shrink_to(0);
                self.plain_out.shrink_to(0);
                return;
            }
            let length = self.frames_out.len().min(room - out.len());
            out.extend_from_slice(&self.frames_out.make_contiguous()[..length]);
            self.frames_out.drain(..length);
        }
    }

    fn seal_frame(&mut self) -> bool {
        let length = self.plain_out.len().min(FRAME_BYTES);
        let (State::Open(transport), 1..) = (&mut self.state, length) else { return false };
        let mut frame = vec![0; length + TAG_BYTES];
        let plain = &mut self.plain_out.make_contiguous()[..length];
        rehearse(self.agreed, plain);
        let sealed = transport.write_message(plain, &mut frame);
        sealed.expect("the frame has room, and no link lives for 2^64 frames");
        self.plain_out.drain(..length);
        self.push_frame(&frame);
        true
    }
}

/// The rehearsed version inverts every bit of its messages, so that no device of an earlier version could read one.
fn rehearse(agreed: Option<Wire>, plain: &mut [u8]) {
    if agreed.is_some_and(Wire::is_rehearsal) {
        plain.iter_mut().for_each(|byte| *byte = !*byte);
    }
}

/// Gives Noise the replica's randomness, so that a seed replays the very bytes.
struct Seeded(Mutex<Option<ChaCha20Rng>>);

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Randomness(self.0.lock().ok()?.take()?)))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

struct Randomness(ChaCha20Rng);

impl Random for Randomness {}

impl CryptoRng for Randomness {}

impl RngCore for Randomness {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.try_fill_bytes(bytes)
    }
}

#[cfg(test)]
mod tests {
    use floodline_fleet::Role::Shelter;

    use super::*;
    use crate::link::message::{Credential, Fingerprints};
    use crate::testbed::Testbed;

    /// Shakes hands between devices of the `own` versions, while the version bytes arrive as `heard`. Returns the version of
    /// the link at each end, once a message has crossed each way.
    fn link(bed: &Testbed, own: [Wire; 2], heard: [Wire; 2]) -> Result<[Wire; 2], Fault> {
        let mut ends = [0, 1].map(|end| {
            let device = &bed.devices[end];
            Channel::new(&device.enrolment, own[end], &device.introduction().0, end == 0, [end as u8; 32])
        });
        ends.iter_mut().for_each(|end| end.send(b"hello"));
        let mut messages = Vec::new();
        for turn in 0..4 {
            let (from, mut bytes) = (turn % 2, Vec::new());
            ends[from].transmit(&mut bytes, usize::MAX);
            if turn < 2 {
                bytes[0] = heard[from].0;
            }
            for event in ends[1 - from].receive(&bytes)? {
                if let Event::Message(message, _) = event {
                    messages.push(message);
                }
            }
        }
        assert_eq!(messages, [b"hello"; 2]);
        Ok(ends.map(|end| end.wire()))
    }

    #[test]
    fn a_link_speaks_the_lower_version_and_never_opens_if_either_byte_is_altered() {
        let bed = Testbed::new(&[Shelter; 2]);
        let versions = [Wire::BASE, Wire::REHEARSAL, Wire(31)];
        let pairs = Vec::from_iter(versions.into_iter().flat_map(|one| versions.map(|other| [one, other])));
        for &own in &pairs {
            for &heard in &pairs {
                let expected = if heard == own { Ok([own[0].min(own[1]); 2]) } else { Err(Fault::Stranger) };
                assert_eq!(link(&bed, own, heard), expected, "{own:?}, heard as {heard:?}");
            }
        }
    }

    /// Any change to the handshake, the framing or the keys changes these bytes.
    #[test]
    fn a_link_of_each_version_has_its_golden_bytes() {
        let bed = crate::tests::golden::fleet();
        let transcript = |own: Wire| {
            let mut ends = [0, 1].map(|end| {
                let device = &bed.devices[end];
                let fingerprints = Fingerprints { vector: [1; 8], membership: [2; 8], gossip: [3; 8] };
                let credential = Credential::Founder(device.me.device);
                let introduction = Introduction { credential, fingerprints, affiliation: None };
                Channel::new(&device.enrolment, own, &introduction, end == 0, [end as u8; 32])
            });
            ends.iter_mut().for_each(|end| end.send(b"hello"));
            Vec::from_iter([0, 1, 0, 1].map(|from| {
                let mut bytes = Vec::new();
                ends[from].transmit(&mut bytes, usize::MAX);
                ends[1 - from].receive(&bytes).unwrap();
                bytes
            }))
        };
        for golden in floodline_golden::recorded("handshake", || transcript(Wire::default())) {
            assert_eq!(transcript(Wire(golden[0][0])), golden);
        }
    }

    #[test]
    fn a_web_page_is_not_taken_for_another_release() {
        let mut bed = Testbed::new(&[Shelter]);
        for (first_bytes, advice) in [(&b"HTTP/1.1 302 Found"[..], "check the address"), (&[1], "upgrade the older")] {
            let link = bed.devices[0].accept();
            let outcome = bed.devices[0].links.get_mut(&link).unwrap().channel.receive(first_bytes);
            assert!(outcome.is_err_and(|fault| fault.to_string().contains(advice)));
        }
    }
}
