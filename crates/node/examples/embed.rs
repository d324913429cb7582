//! Floodline inside another program, as a phone app would have it: no HTTP, and no async runtime of its own.
//!
//!     cargo run --example embed -- DATA_FOLDER "Ana Ruiz"
//!
//! It logs a sighting, and then follows it until it is safe.

use std::error::Error;

use floodline_api::{Create, Kind, Reply, Request, Stage};
use floodline_node::{Event, Folder, Setup};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let (folder, name) = arguments.next().zip(arguments.next()).ok_or("usage: embed DATA_FOLDER NAME")?;

    // On its first run an app would call `floodline_node::join` with a scanned code, and then `Folder::create`.
    let mut setup = Setup::new(Folder::open(folder)?)?;
    setup.serves_http = false;
    let node = setup.start()?;
    let mut events = node.handle().subscribe();

    let fields = [("name".into(), name.into()), ("status".into(), "alive".into())].into();
    let sighting = Request::Create(Create { kind: Kind::Sighting, about: None, fields, key: None });
    // An app keeps `response.session` outside the data folder, and passes it with its next request.
    let response = node.block_on(node.handle().request(sighting, None))?;
    let Reply::Written(written) = response.result? else { unreachable!("a create is answered by what was written") };
    println!("saved as {}", written.record);

    loop {
        if let Event::Staged { update, stage } = events.blocking_recv()?
            && update == written.update
            && stage >= Stage::Custodied
        {
            println!("safe on three devices");
            return Ok(());
        }
    }
}
