//! Migrations: the only code that knows how earlier releases stored things.
//!
//! [`run_and_commit`] is called before anything else reads a disk. Each step is committed with the note of how many have
//! run, so a power cut repeats only the step that it interrupts, and no commit needs room for two steps' rows.
//! On a disk that takes no writes the changes stay in memory.
//! Indexes and merged records need no step, since `derived` makes them again.
//!
//! To add a step, write a file here with the function of a [`Step`], and append it to [`STEPS`]. Keep the old layout in
//! that file, as private structs. A step must follow three rules:
//!
//! - It does not commit.
//! - It changes nothing when it runs a second time, or on an empty disk, because damage can take the note. So a row
//!   whose layout changes moves to a new key, and the old key is deleted.
//! - It guesses nothing. Where old data lacks a fact, it leaves a dispute or a refusal for a person to settle.

mod backfill;
mod cancelled_amounts;
mod departed;
mod derived;
mod early_pinning;
mod false_extensions;
mod horizon;
pub(crate) mod remerge;
mod repair_wait;
mod repeated_notes;
mod resweep;
mod unmarked_stand_ins;
mod unwatched;

use floodline_disk::{Disk, DiskError, Table};
use floodline_fleet::{Claims, Enrolment};

use self::Step::{InParts, Signing, Whole};
use self::derived::{CURRENT, Derivation};
pub(crate) use self::repeated_notes::records_missed_by_caches;
pub(crate) use self::unmarked_stand_ins::LateMarker;
pub(crate) use self::unmarked_stand_ins::check_not_written_again;
use crate::storage::rows::Rows;
use crate::storage::trailing::Trailing;

/// A commit needs room for its old rows and its new ones, so each rewrites at most this fraction of the disk.
const PARTS_OF_A_DISK: u64 = 32;

/// Converts the rows of the device with these claims.
enum Step {
    Whole(fn(&mut dyn Disk, &Claims)),
    /// For a step that may rewrite most of a table. Each call converts a part, and returns whether any rows are left.
    InParts(fn(&mut dyn Disk, &Claims) -> bool),
    /// The same, for a step that needs the device's key.
    Signing(fn(&mut dyn Disk, &Enrolment) -> bool),
}

/// In the order in which they run. Once a step has been released, it is never removed or moved.
const STEPS: &[Step] = &[
    Whole(early_pinning::make_early_copies_blind),
    Whole(unmarked_stand_ins::find_unmarked_stand_ins),
    Whole(remerge::remerge_records),
    Whole(horizon::drop_horizon),
    Whole(departed::restore_departed_guests),
    Whole(repair_wait::convert_repair_wait),
    InParts(cancelled_amounts::note_cancelled_amounts),
    Whole(backfill::drop_backfill),
    // This derived the indexes again, as `derived` now does after the last step.
    Whole(|_, _| {}),
    Whole(departed::await_departed_guests),
    Whole(unwatched::await_copies_of_former_leases),
    Signing(repeated_notes::drop_repeated_notes),
    Whole(false_extensions::forget_false_extensions),
    Whole(resweep::sweep_erasures_again),
    // Add new steps above this line.
];

/// The row of `Table::State` with the number of steps that have run, and the [`Derivation`] of the derived rows.
/// Formats 7 to 9 do not have it.
const STEPS_RUN: &[u8] = b"migrations";

/// Brings a disk's rows to the current format.
pub(crate) fn run_and_commit(disk: &mut dyn Disk, me: &Enrolment) -> Result<(), DiskError> {
    let is_new = Table::ALL.into_iter().all(|table| disk.bytes(table) == 0);
    while advance(disk, me, STEPS) {
        if !is_new {
            disk.commit()?;
        }
    }
    Ok(())
}

/// The same in one batch, for a repair, which must be committed whole.
pub(crate) fn run(disk: &mut dyn Disk, me: &Enrolment) {
    run_steps(disk, me, STEPS);
}

/// Marks a disk that this release has filled, so that no step reads through it.
pub(crate) fn mark_current(disk: &mut dyn Disk) {
    save_progress(disk, STEPS.len(), Some(*CURRENT));
}

fn load_progress(disk: &dyn Disk) -> (usize, Option<Derivation>) {
    let (steps_run, Trailing(derived_by)) = disk.load(Table::State, STEPS_RUN).unwrap_or((0, Trailing(None)));
    (steps_run, derived_by)
}

fn save_progress(disk: &mut dyn Disk, steps_run: usize, derived_by: Option<Derivation>) {
    disk.save(Table::State, STEPS_RUN, &(steps_run, Trailing(derived_by)));
}

/// Has the next start run every step, as if an earlier release had written the disk.
#[cfg(test)]
pub(crate) fn mark_outdated(disk: &mut dyn Disk) {
    disk.delete(Table::State, STEPS_RUN);
}

fn run_steps(disk: &mut dyn Disk, me: &Enrolment, steps: &[Step]) {
    while advance(disk, me, steps) {}
}

/// Runs the next step, or its next part. Returns false if none was left.
fn advance(disk: &mut dyn Disk, enrolment: &Enrolment, steps: &[Step]) -> bool {
    let ((already_run, derived_by), me) = (load_progress(disk), &enrolment.certificate.claims);
    match steps.get(already_run) {
        None if derived_by == Some(*CURRENT) => return false,
        None => {
            if !derived::derive_again(disk, me, derived_by) {
                save_progress(disk, already_run, Some(*CURRENT));
            }
            return true;
        }
        Some(InParts(part)) if part(disk, me) => return true,
        Some(Signing(part)) if part(disk, enrolment) => return true,
        Some(InParts(_) | Signing(_)) => {}
        Some(Whole(step)) => step(disk, me),
    }
    // The step may have marked the derived rows as stale.
    let (_, derived_by) = load_progress(disk);
    save_progress(disk, already_run + 1, derived_by);
    true
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::{Applicant, Authority, Role};

    use super::*;

    pub(super) fn phone() -> Enrolment {
        let applicant = Applicant { name: "phone".into(), role: Role::Handheld, camp: None, seed: [1; 32] };
        Authority::found("valley", Default::default(), [2; 32]).enrol([applicant]).remove(0)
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
        run_steps(&mut disk, &phone(), &[Whole(step::<b'a'>), Whole(step::<b'b'>)]);
        run_steps(&mut disk, &phone(), &[Whole(step::<b'a'>), Whole(step::<b'b'>)]);
        run_steps(&mut disk, &phone(), &[Whole(step::<b'a'>), Whole(step::<b'b'>), Whole(step::<b'c'>)]);
        assert_eq!(trace(&disk), b"abc");
    }

    #[test]
    fn a_power_cut_before_the_commit_undoes_every_step() {
        let (mut disk, steps): (_, [Step; 2]) = (MemoryDisk::new(1 << 20), [Whole(step::<b'a'>), Whole(step::<b'b'>)]);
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
        run(&mut disk, &phone());
        disk.delete(Table::State, STEPS_RUN);
        disk.delete(Table::Desk, b"uncommitted");
        assert_eq!(disk.room(), disk.capacity());
        disk.cut_power();
        assert_eq!(disk.room(), disk.capacity());
    }
}
