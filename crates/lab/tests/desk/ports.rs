//! Ports for the devices of the desk's and the command line's tests, which several runs on one machine can share.

use std::fs::File;
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Mutex;

/// Below the range that the system hands out to other sockets.
const PORTS: Range<u16> = 20_000..32_000;
const BLOCK: u16 = 50;

/// The ports that this process has yet to give out, and the lock on each block that it has taken.
static CLAIMED: Mutex<(Range<u16>, Vec<File>)> = Mutex::new((0..0, Vec::new()));

/// An address that stays free while its laptop is stopped.
pub fn unused_address() -> String {
    let (left, locks) = &mut *CLAIMED.lock().unwrap();
    loop {
        if let Some(port) = left.find(|&port| TcpStream::connect(("127.0.0.1", port)).is_err()) {
            return format!("127.0.0.1:{port}");
        }
        let (first, lock) = PORTS.step_by(BLOCK.into()).find_map(claim).expect("other runs hold every block of ports");
        *left = first..first + BLOCK;
        locks.push(lock);
    }
}

fn claim(first: u16) -> Option<(u16, File)> {
    let lock = File::create(std::env::temp_dir().join(format!("floodline-test-ports-{first}.lock"))).ok()?;
    lock.try_lock().ok().map(|()| (first, lock))
}
