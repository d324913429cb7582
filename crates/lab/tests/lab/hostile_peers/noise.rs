//! One end of a link, written from the wire's description: for reading and rewriting what a device says.

use std::sync::Arc;

use floodline_api::DeviceId;
use floodline_fleet::{Certificate, Enrolment, Fleet};
use floodline_replica::WIRE_VERSION;
use serde::{Deserialize, Serialize};
use snow::{HandshakeState, TransportState};

const PATTERN: &str = "Noise_XXpsk0+psk2_25519_ChaChaPoly_BLAKE2s";
const FRAME_BYTES: usize = 8192;
/// More than either side's half of a handshake.
pub const HANDSHAKE_BYTES: u64 = 320;

type Fingerprints = [u8; 24];

#[derive(Serialize, Deserialize)]
enum Credential {
    Founder(DeviceId),
    Certificate(Box<Certificate>),
}

pub struct End {
    fleet: Arc<Fleet>,
    shaking: Option<HandshakeState>,
    open: Option<TransportState>,
    credential: Credential,
    /// What it claims to have. At first that matches nothing.
    pub fingerprints: Fingerprints,
    /// It claims to have just what the peer has, if the peer says so first.
    pub mimics: bool,
    pub peer: Option<Certificate>,
    arrived: Vec<u8>,
    /// How much of `arrived` has been read. The version byte is skipped.
    read: usize,
    pub outgoing: Vec<u8>,
}

impl End {
    /// `as_founder` gives only the device's number, and not its certificate.
    pub fn new(enrolment: &Enrolment, dialled: bool, as_founder: bool) -> Self {
        let credential = match as_founder {
            true => Credential::Founder(enrolment.certificate.claims.device),
            false => Credential::Certificate(Box::new(enrolment.certificate.clone())),
        };
        let (secret, fleet) = (enrolment.secret.link_secret(), &enrolment.fleet);
        let builder = snow::Builder::new(PATTERN.parse().unwrap());
        let builder = builder.local_private_key(&secret).prologue(&fleet.root.0).psk(0, &fleet.password);
        let mut versions = [0; 32];
        versions[..2].fill(WIRE_VERSION);
        let builder = builder.psk(2, &versions);
        let mut end = Self {
            shaking: Some(if dialled { builder.build_initiator() } else { builder.build_responder() }.unwrap()),
            open: None,
            fleet: fleet.clone(),
            credential,
            fingerprints: Fingerprints::default(),
            mimics: false,
            peer: None,
            arrived: Vec::new(),
            read: 1,
            outgoing: vec![WIRE_VERSION],
        };
        if dialled {
            end.frame(&[]);
        }
        end
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn is_founder(&self) -> bool {
        matches!(self.credential, Credential::Founder(_))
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
        self.try_receive(bytes).expect("the other end sends only sound frames")
    }

    /// The same, or nothing if a frame has been altered.
    pub fn try_receive(&mut self, bytes: &[u8]) -> Option<Vec<u8>> {
        self.arrived.extend(bytes);
        let mut text = Vec::new();
        while let Some([high, low, rest @ ..]) = self.arrived.get(self.read..)
            && let Some(frame) = rest.get(..u16::from_be_bytes([*high, *low]).into())
        {
            self.read += 2 + frame.len();
            let mut plain = vec![0; frame.len()];
            let Some(handshake) = &mut self.shaking else {
                let length = self.open.as_mut().unwrap().read_message(frame, &mut plain).ok()?;
                text.extend(&plain[..length]);
                continue;
            };
            let length = handshake.read_message(frame, &mut plain).ok()?;
            let introduction = postcard::from_bytes::<(Credential, Fingerprints)>(&plain[..length]).ok();
            if let Some((_, theirs)) = introduction.as_ref().filter(|_| self.mimics) {
                self.fingerprints = *theirs;
            }
            self.peer = introduction.and_then(|(credential, _)| match credential {
                // Only if it is that founder's key, since another impostor may be at the far end.
                Credential::Founder(device) => {
                    let founder = self.fleet.members.get(&device).cloned();
                    founder.filter(|it| handshake.get_remote_static() == Some(&it.claims.link_key))
                }
                Credential::Certificate(certificate) => Some(*certificate),
            });
            if !handshake.is_handshake_finished() {
                self.frame(&postcard::to_stdvec(&(&self.credential, self.fingerprints)).unwrap());
            }
            if let Some(finished) = self.shaking.take_if(|handshake| handshake.is_handshake_finished()) {
                self.open = Some(finished.into_transport_mode().unwrap());
            }
        }
        Some(text)
    }
}
