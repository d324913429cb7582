//! Messages between a shelter and a joining handheld: plain at first, and then under their code.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use snow::TransportState;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Code;

const PATTERN: &str = "Noise_NNpsk0_25519_ChaChaPoly_BLAKE2s";
const PIECE_BYTES: usize = 32 * 1024;
const OVERHEAD_BYTES: usize = 64;

pub struct Talk {
    stream: TcpStream,
    cipher: Option<TransportState>,
}

impl Talk {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, cipher: None }
    }

    /// Fails unless the other end has the same code.
    pub async fn secure(&mut self, code: Code, dialled: bool) -> io::Result<()> {
        let secret = code.secret();
        let handshake = {
            let builder = snow::Builder::new(PATTERN.parse().expect("the pattern is valid")).psk(0, &secret);
            if dialled { builder.build_initiator() } else { builder.build_responder() }
        };
        let mut handshake = handshake.map_err(io::Error::other)?;
        let mut buffer = [0; OVERHEAD_BYTES];
        while !handshake.is_handshake_finished() {
            if handshake.is_my_turn() {
                let length = handshake.write_message(&[], &mut buffer).map_err(io::Error::other)?;
                self.write_piece(&buffer[..length]).await?;
            } else {
                handshake.read_message(&self.read_piece().await?, &mut buffer).map_err(io::Error::other)?;
            }
        }
        self.cipher = Some(handshake.into_transport_mode().map_err(io::Error::other)?);
        Ok(())
    }

    pub async fn say(&mut self, message: &impl Serialize) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        for piece in bytes.chunks(PIECE_BYTES) {
            self.write_piece(piece).await?;
        }
        self.write_piece(&[]).await
    }

    pub async fn hear<T: DeserializeOwned>(&mut self, most_bytes: usize) -> io::Result<T> {
        let mut bytes = Vec::new();
        while bytes.len() <= most_bytes {
            match self.read_piece().await? {
                piece if piece.is_empty() => return postcard::from_bytes(&bytes).map_err(io::Error::other),
                piece => bytes.extend(piece),
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    async fn write_piece(&mut self, piece: &[u8]) -> io::Result<()> {
        let mut bytes = piece.to_vec();
        if let Some(cipher) = &mut self.cipher {
            bytes.resize(piece.len() + OVERHEAD_BYTES, 0);
            let length = cipher.write_message(piece, &mut bytes).map_err(io::Error::other)?;
            bytes.truncate(length);
        }
        self.stream.write_all(&[&(bytes.len() as u16).to_be_bytes(), &bytes[..]].concat()).await
    }

    async fn read_piece(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.stream.read_u16().await?.into()];
        self.stream.read_exact(&mut bytes).await?;
        let Some(cipher) = &mut self.cipher else { return Ok(bytes) };
        let mut piece = vec![0; bytes.len()];
        let length = cipher.read_message(&bytes, &mut piece).map_err(io::Error::other)?;
        piece.truncate(length);
        Ok(piece)
    }
}
