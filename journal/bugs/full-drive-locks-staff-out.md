# Staff cannot sign in on a full drive

Status: open

**How it showed.** In an independent test of full drives, the API still answered reads, but staff could not sign in to look anybody up.

**Cause.** From reading the code: `sign_in` in `crates/desk/src/staff.rs` stores a row, which a read-only device refuses.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
