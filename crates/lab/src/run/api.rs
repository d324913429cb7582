//! A client of one device's HTTP API that sends a call now, and reads its response when the device says it is there.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use floodline_api::SESSION_HEADER;
use floodline_client::decode;
use floodline_node::driven::CALL_HEADER;
use floodline_replica::Ticket;

use crate::device::Call;

pub struct Api {
    address: SocketAddr,
    token: String,
    idle: Vec<BufReader<TcpStream>>,
    pending: BTreeMap<Ticket, (floodline_api::Request, BufReader<TcpStream>)>,
}

impl Api {
    pub fn new(address: SocketAddr, token: String) -> Self {
        Self { address, token, idle: Vec::new(), pending: BTreeMap::new() }
    }

    pub fn send(&mut self, Call { ticket, request, session }: Call) -> io::Result<()> {
        let mut connection = match self.idle.pop() {
            Some(connection) => connection,
            None => {
                let stream = TcpStream::connect(self.address)?;
                stream.set_nodelay(true)?;
                BufReader::new(stream)
            }
        };
        let floodline_client::Call { method, path, body } = floodline_client::Call::of(&request);
        let (token, session, number, length) = (&self.token, session.unwrap_or_default().0, ticket.0, body.len());
        let head = format!(
            "{method} {path} HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
             {SESSION_HEADER}: {session}\r\n{CALL_HEADER}: {number}\r\n\
             content-type: application/json\r\ncontent-length: {length}\r\n\r\n"
        );
        connection.get_mut().write_all(&[head.as_bytes(), &body].concat())?;
        self.pending.insert(ticket, (request, connection));
        Ok(())
    }

    pub fn receive(&mut self, ticket: Ticket) -> io::Result<floodline_api::Response> {
        let (request, mut connection) = self.pending.remove(&ticket).ok_or(io::Error::other("an unasked answer"))?;
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            if connection.read_until(b'\n', &mut head)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut response = httparse::Response::new(&mut headers);
        response.parse(&head).map_err(io::Error::other)?;
        let length = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
        let length = length.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
        let mut body = vec![0; length.ok_or(io::Error::other("a response with no length"))?];
        connection.read_exact(&mut body)?;
        // After a refusal the server may hang up, if it did not read all of the request.
        if response.code == Some(200) {
            self.idle.push(connection);
        }
        decode(&request, &body).map_err(io::Error::other)
    }
}
