//! What a device answers while it tries again at a repair that had no room.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use floodline_api::Request;
use floodline_disk::DiskError;
use floodline_replica::{Action, Millis, Now, Replica};

use super::tests::{phone, write_alone};
use crate::handle::Errand;
use crate::{Folder, Setup, Surroundings};

/// The next repair in this folder sends a gate, and waits until the gate is dropped. That stands for a large store.
static SLOW: Mutex<Option<(PathBuf, Sender<Sender<()>>)>> = Mutex::new(None);

pub(super) fn pause(folder: &Path) {
    let Some((_, gates)) = SLOW.lock().unwrap().take_if(|(slow, _)| slow == folder) else { return };
    let (gate, opened) = channel();
    gates.send(gate).unwrap();
    let _ = opened.recv();
}

struct Alone;

impl Surroundings for Alone {
    fn now(&mut self) -> Now {
        Now::default()
    }

    fn deliver(&mut self, _: &mut Replica) {}

    fn act(&mut self, _: Action) {}

    fn transmit(&mut self, _: &mut Replica) -> Result<(), DiskError> {
        Ok(())
    }

    fn patience(&mut self, _: Option<Millis>) -> Option<Duration> {
        None
    }

    fn reset(&mut self, _: &DiskError) {}
}

#[test]
#[should_panic(expected = "nothing is answered during the try")]
fn known_bug_a_device_answers_reads_while_it_tries_again_at_a_repair_that_has_no_room() {
    const CAP: u64 = 64_000_000;
    let home = tempfile::tempdir().unwrap();
    let path = home.path().join("it");
    let folder = Folder::create(path.clone(), &phone(&path).enrolment, CAP).unwrap();
    write_alone(&path, 80);
    let mut bytes = fs::read(path.join("store.db")).unwrap();
    let half = bytes.len() / 2;
    bytes[half..].fill(0xaa);
    fs::write(path.join("store.db"), bytes).unwrap();
    // The repair has begun, and another file has taken its room.
    File::create(path.join("store-repaired.draft")).unwrap();
    File::create(path.join("ballast")).unwrap().set_len(CAP).unwrap();

    let mut setup = Setup::new(folder).unwrap();
    setup.serves_http = false;
    let node = setup.with_surroundings(|_| Box::new(Alone)).start().unwrap();
    let is_answered_within = |seconds| {
        node.block_on(async {
            let (answer, answered) = tokio::sync::oneshot::channel();
            node.handle().send(Errand::Request(Box::new(Request::Status), None, answer, None)).await.unwrap();
            matches!(tokio::time::timeout(Duration::from_secs(seconds), answered).await, Ok(Ok(Ok(_))))
        })
    };
    assert!(is_answered_within(60), "nothing is answered between tries");

    let (gates, tries) = channel();
    *SLOW.lock().unwrap() = Some((path, gates));
    let gate = tries.recv_timeout(Duration::from_secs(120)).expect("the repair is not tried again");
    let is_answered = is_answered_within(2);
    drop(gate);
    assert!(is_answered, "nothing is answered during the try");
}
