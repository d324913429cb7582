//! Carries a process's TCP connections over the lab's links, byte for byte.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};

use floodline_lab::device::{Input, Output};
use floodline_replica::{Address, LinkId};

/// As much as Floodline may hand over at a time.
const PIECE_BYTES: usize = 16 << 10;

struct Connection {
    stream: TcpStream,
    /// What it last sent is still crossing.
    full: bool,
    /// Has crossed, and the process has not taken it yet.
    unread: Vec<u8>,
}

#[derive(Default)]
pub struct Relay {
    /// A local port for each peer in range.
    pub doors: BTreeMap<usize, TcpListener>,
    connections: BTreeMap<LinkId, Connection>,
    dialled: u64,
}

impl Relay {
    pub fn open_door(&mut self, peer: usize) -> io::Result<u16> {
        let door = TcpListener::bind("127.0.0.1:0")?;
        door.set_nonblocking(true)?;
        Ok(self.doors.entry(peer).or_insert(door).local_addr()?.port())
    }

    fn connect(&mut self, link: LinkId, stream: TcpStream) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        self.connections.insert(link, Connection { stream, full: false, unread: Vec::new() });
        Ok(())
    }

    /// `port` is where the process listens.
    pub fn take(&mut self, input: Input, port: u16) -> io::Result<()> {
        match input {
            Input::Accept(link) => self.connect(link, TcpStream::connect(("127.0.0.1", port))?)?,
            Input::Receive(link, bytes) => self.connections.get_mut(&link).map_or((), |it| it.unread.extend(bytes)),
            Input::Drained(link) => self.connections.get_mut(&link).map_or((), |it| it.full = false),
            Input::Closed(link) => {
                // What crossed before the cut is still delivered.
                self.connections.remove(&link).map(|mut it| it.stream.write(&it.unread));
            }
            Input::OpenThin { .. } => return Err(io::Error::other("other systems cannot be run with uplinks")),
            Input::Hear(_) | Input::HearMembers(_) => {}
        }
        Ok(())
    }

    /// Moves what can be moved, each way, and says whether there was anything.
    pub fn pump(&mut self, outputs: &mut Vec<Output>) -> io::Result<bool> {
        let (before, mut written) = (outputs.len(), false);
        let calls: Vec<_> = self.doors.iter().filter_map(|(&peer, door)| Some((peer, door.accept().ok()?.0))).collect();
        for (peer, stream) in calls {
            self.dialled += 1;
            self.connect(LinkId(self.dialled), stream)?;
            outputs.push(Output::Dial { link: LinkId(self.dialled), address: Address(peer as u64) });
        }
        let mut piece = [0; PIECE_BYTES];
        self.connections.retain(|&link, Connection { stream, full, unread }| {
            if !unread.is_empty()
                && let Ok(length) = stream.write(unread)
            {
                unread.drain(..length);
                written = true;
            }
            match if *full { Err(ErrorKind::WouldBlock.into()) } else { stream.read(&mut piece) } {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => {
                    outputs.push(Output::Close(link));
                    return false;
                }
                Ok(length) => {
                    // A delayed acknowledgement could hold back the rest of a message, for what the lab takes as ages.
                    _ = socket2::SockRef::from(&*stream).set_tcp_quickack(true);
                    *full = length == PIECE_BYTES;
                    outputs.push(Output::Send { link, bytes: piece[..length].into(), more: *full });
                }
            }
            true
        });
        Ok(written || outputs.len() > before)
    }
}
