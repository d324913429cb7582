//! One end of a link, written from the wire's description: for reading and rewriting what a device says.

use floodline_fleet::{Certificate, Enrolment};
use snow::{HandshakeState, TransportState};

const VERSION: u8 = 1;
const PATTERN: &str = "Noise_XXpsk0_25519_ChaChaPoly_BLAKE2s";
const FRAME_BYTES: usize = 8192;
/// More than either side's half of a handshake.
pub const HANDSHAKE_BYTES: u64 = 320;

pub struct End {
    shaking: Option<HandshakeState>,
    open: Option<TransportState>,
    certificate: Vec<u8>,
    pub peer: Option<Certificate>,
    arrived: Vec<u8>,
    /// How much of `arrived` has been read. The version byte is skipped.
    read: usize,
    pub outgoing: Vec<u8>,
}

impl End {
    pub fn new(enrolment: &Enrolment, dialled: bool) -> Self {
        let (secret, fleet) = (enrolment.secret.link_secret(), &enrolment.fleet);
        let builder = snow::Builder::new(PATTERN.parse().unwrap());
        let builder = builder.local_private_key(&secret).prologue(&fleet.root.0).psk(0, &fleet.password);
        let mut end = Self {
            shaking: Some(if dialled { builder.build_initiator() } else { builder.build_responder() }.unwrap()),
            open: None,
            certificate: postcard::to_stdvec(&enrolment.certificate).unwrap(),
            peer: None,
            arrived: Vec::new(),
            read: 1,
            outgoing: vec![VERSION],
        };
        if dialled {
            end.frame(&[]);
        }
        end
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    fn frame(&mut self, plain: &[u8]) {
        let mut frame = vec![0; plain.len() + 128];
        let length = match (&mut self.shaking, &mut self.open) {
            (Some(handshake), _) => handshake.write_message(plain, &mut frame),
            (_, open) => open.as_mut().unwrap().write_message(plain, &mut frame),
        };
        frame.truncate(length.unwrap());
        self.outgoing.extend((frame.len() as u16).to_be_bytes().into_iter().chain(frame));
    }

    pub fn send(&mut self, plain: &[u8]) {
        plain.chunks(FRAME_BYTES).for_each(|piece| self.frame(piece));
    }

    /// Returns the plaintext that these bytes complete.
    pub fn receive(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.arrived.extend(bytes);
        let mut text = Vec::new();
        while let Some([high, low, rest @ ..]) = self.arrived.get(self.read..)
            && let Some(frame) = rest.get(..u16::from_be_bytes([*high, *low]).into())
        {
            self.read += 2 + frame.len();
            let mut plain = vec![0; frame.len()];
            let Some(handshake) = &mut self.shaking else {
                let length = self.open.as_mut().unwrap().read_message(frame, &mut plain).unwrap();
                text.extend(&plain[..length]);
                continue;
            };
            let length = handshake.read_message(frame, &mut plain).unwrap();
            self.peer = postcard::from_bytes(&plain[..length]).ok();
            if !handshake.is_handshake_finished() {
                self.frame(&self.certificate.clone());
            }
            if let Some(finished) = self.shaking.take_if(|handshake| handshake.is_handshake_finished()) {
                self.open = Some(finished.into_transport_mode().unwrap());
            }
        }
        text
    }
}
