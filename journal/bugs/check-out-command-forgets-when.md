# A check-out by the command line lost the time of the guest's check-in

Status: fixed

**How it showed.** A guest was checked out of one shelter with `floodline roster check-out`, checked in at another, and linked. Staff were told that it was
not known which entry was the latest, and the kiosk no longer gave the second place. It was found by an independent test of the command line.

**Cause.** A check-out removes the value that dates the guest. The desk first notes that date in `of/GUEST/since`, and the command did not.

**Fix.** The command writes the same note, from the same function, in the edit that checks the guest out.

**Test.** `a_check_out_notes_when_the_guest_came` in `crates/cli/tests/cli/edits.rs`.
