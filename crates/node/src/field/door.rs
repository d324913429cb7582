//! Taking connections, and telling a link from a handheld that has come to join.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use floodline_fleet::Role;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::thin::ThinNetworks;
use super::{Report, Reporter, thin};
use crate::{Handle, joining};

/// When this many have yet to be let in, the oldest gives way, so those that stall cannot keep others out.
const MAX_WAITING: usize = 256;
const WAIT_AT_MOST: Duration = Duration::from_secs(60);

pub(super) async fn answer(listener: TcpListener, reporter: Reporter, handle: Handle, thin_networks: ThinNetworks) {
    let mut waiting: VecDeque<JoinHandle<_>> = VecDeque::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                waiting.retain(|task| !task.is_finished());
                if waiting.len() >= MAX_WAITING {
                    waiting.pop_front().inspect(|oldest| oldest.abort());
                }
                let letting_in = let_in(stream, reporter.clone(), handle.clone(), thin_networks.clone());
                waiting.push_back(tokio::spawn(timeout(WAIT_AT_MOST, letting_in)));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

async fn let_in(stream: TcpStream, reporter: Reporter, handle: Handle, thin_networks: ThinNetworks) -> io::Result<()> {
    let mut first = [0];
    match (stream.peek(&mut first).await?, first) {
        (0, _) => {}
        (_, [joining::GREETING]) => handle.reception.receive(stream, &handle).await?,
        (_, [thin::tcp::GREETING]) if handle.claims().role == Role::Shelter => {
            thin::tcp::accept(stream, reporter, &thin_networks).await?
        }
        _ => reporter.report(Report::Accepted(stream)).await,
    }
    Ok(())
}
