//! A thin link over a serial device, such as a radio modem in transparent mode. Both ends list it.

use std::future::pending;
use std::io;
use std::num::NonZeroU32;
use std::path::Path;

use serial2_tokio::SerialPort;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep_until};

use super::arq::{MAX_PAYLOAD, Session};
use super::meter::Meter;
use crate::field::Reporter;

/// Opens the device and carries one session, until the replica closes the link or the other end has gone.
pub(super) async fn run(
    path: &Path,
    baud: u32,
    meter: &Meter,
    reporter: &Reporter,
    note_up: impl Fn(),
) -> io::Result<()> {
    let (port, began, class) = (SerialPort::open(path, baud)?, Instant::now(), meter.class());
    let number = NonZeroU32::new(u32::from_le_bytes(crate::random())).unwrap_or(NonZeroU32::MIN);
    let (mut session, mut replica) = (Session::new(number, class.bits_per_s), None::<DuplexStream>);
    let (mut heard, mut spoken) = ([0; 512], [0; MAX_PAYLOAD]);
    loop {
        if let Some(frame) = session.transmit(began.elapsed())? {
            port.write_all(&frame).await?;
            meter.count(frame.len());
        }
        tokio::select! {
            length = port.read(&mut heard) => {
                let length @ 1.. = length? else { return Err(io::ErrorKind::UnexpectedEof.into()) };
                meter.count(length);
                let bytes = session.receive(began.elapsed(), &heard[..length])?;
                if let Some(is_dialler) = session.is_dialler().filter(|_| replica.is_none()) {
                    note_up();
                    replica = Some(super::hand_over(reporter, class, is_dialler).await);
                }
                if let Some(replica) = &mut replica {
                    replica.write_all(&bytes).await?;
                }
            }
            length = read_if_any(replica.as_mut(), meter, &mut spoken), if session.has_room() => match length? {
                0 => return Ok(()),
                length => {
                    session.send(&spoken[..length]);
                    meter.end_turn();
                }
            },
            () = sleep_until(began + session.next_wake()) => {}
        }
    }
}

async fn read_if_any(stream: Option<&mut DuplexStream>, meter: &Meter, buffer: &mut [u8]) -> io::Result<usize> {
    meter.next_turn().await;
    match stream {
        Some(stream) => stream.read(buffer).await,
        None => pending().await,
    }
}
