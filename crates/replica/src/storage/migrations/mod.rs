//! Migrations: the only code that knows how earlier releases stored things.
//!
//! [`run`] is called before anything else reads a disk. The steps and the note of how many have run are changes in one
//! batch, so the next commit makes all of them durable or none, and after a power cut they run again from the start.
//! On a disk that takes no writes the batch stays in memory.
//!
//! To add a step, write a file here with a function of type [`Step`], and append it to [`STEPS`]. Keep the old layout in
//! that file, as private structs. A step must follow three rules:
//!
//! - It does not commit.
//! - It changes nothing when it runs a second time, or on an empty disk, because damage can take the note. So a row
//!   whose layout changes moves to a new key, and the old key is deleted.
//! - It guesses nothing. Where old data lacks a fact, it leaves a dispute or a refusal for a person to settle.

mod backfill;
mod cancelled_amounts;
mod departed;
mod early_pinning;
mod horizon;
mod reindex;
pub(crate) mod remerge;
mod repair_wait;
mod unmarked_stand_ins;

use floodline_disk::{Disk, Table};
use floodline_fleet::Claims;

pub(crate) use self::unmarked_stand_ins::LateMarker;
pub(crate) use self::unmarked_stand_ins::check_not_written_again;
use crate::storage::rows::Rows;

/// Converts the rows of the device with these claims.
type Step = fn(&mut dyn Disk, &Claims);

/// In the order in which they run. Once a step has been released, it is never removed or moved.
const STEPS: &[Step] = &[
    early_pinning::make_early_copies_blind,
    unmarked_stand_ins::find_unmarked_stand_ins,
    remerge::remerge_records,
    horizon::drop_horizon,
    departed::restore_departed_guests,
    repair_wait::convert_repair_wait,
    cancelled_amounts::note_cancelled_amounts,
    backfill::drop_backfill,
    reindex::derive_indexes_again,
    // Add new steps above this line.
];

/// The row of `Table::State` with the number of steps that have run. Formats 7 to 9 do not have it.
const STEPS_RUN: &[u8] = b"migrations";

/// Brings a disk's rows to the current format. The caller commits.
pub(crate) fn run(disk: &mut dyn Disk, me: &Claims) {
    run_steps(disk, me, STEPS);
}

/// Marks a disk that this release has filled, so that no step reads through it.
pub(crate) fn mark_current(disk: &mut dyn Disk) {
    disk.save(Table::State, STEPS_RUN, &STEPS.len());
}

/// Has the next start run every step, as if an earlier release had written the disk.
#[cfg(test)]
pub(crate) fn mark_outdated(disk: &mut dyn Disk) {
    disk.delete(Table::State, STEPS_RUN);
}

fn run_steps(disk: &mut dyn Disk, me: &Claims, steps: &[Step]) {
    let already_run: usize = disk.load(Table::State, STEPS_RUN).unwrap_or(0);
    if already_run < steps.len() {
        for step in &steps[already_run..] {
            step(disk, me);
        }
        disk.save(Table::State, STEPS_RUN, &steps.len());
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::{Applicant, Authority, Role};

    use super::*;

    pub(super) fn phone() -> Claims {
        let applicant = Applicant { name: "phone".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        Authority::found("valley", Default::default(), [2; 32]).enrol([applicant]).remove(0).certificate.claims
    }

    fn trace(disk: &dyn Disk) -> Vec<u8> {
        disk.get(Table::State, b"trace").unwrap_or_default()
    }

    /// A step that records each of its runs.
    fn step<const NAME: u8>(disk: &mut dyn Disk, _: &Claims) {
        let longer = [trace(disk), vec![NAME]].concat();
        disk.put(Table::State, b"trace", &longer);
    }

    #[test]
    fn each_step_runs_once_and_in_order() {
        let mut disk = MemoryDisk::new(1 << 20);
        run_steps(&mut disk, &phone(), &[step::<b'a'>, step::<b'b'>]);
        run_steps(&mut disk, &phone(), &[step::<b'a'>, step::<b'b'>]);
        run_steps(&mut disk, &phone(), &[step::<b'a'>, step::<b'b'>, step::<b'c'>]);
        assert_eq!(trace(&disk), b"abc");
    }

    #[test]
    fn a_power_cut_before_the_commit_undoes_every_step() {
        let (mut disk, steps): (_, [Step; 2]) = (MemoryDisk::new(1 << 20), [step::<b'a'>, step::<b'b'>]);
        run_steps(&mut disk, &phone(), &steps);
        disk.cut_power();
        assert_eq!(trace(&disk), b"");
        run_steps(&mut disk, &phone(), &steps);
        disk.commit().unwrap();
        disk.cut_power();
        run_steps(&mut disk, &phone(), &steps);
        assert_eq!(trace(&disk), b"ab");
    }

    #[test]
    fn no_step_commits_or_writes_to_an_empty_disk() {
        let mut disk = MemoryDisk::new(1 << 20);
        disk.put(Table::Desk, b"uncommitted", b"row");
        STEPS.iter().for_each(|step| step(&mut disk, &phone()));
        disk.delete(Table::Desk, b"uncommitted");
        assert_eq!(disk.room(), disk.capacity());
        disk.cut_power();
        assert_eq!(disk.room(), disk.capacity());
    }
}
