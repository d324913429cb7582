# A device on a full XFS drive answers nothing

Status: open

**How it showed.** In an independent test of full drives, such a device answered no read, search or status, and handed nothing on.

**Cause.** From reading the code: reads wait until `raise_flag` in `crates/node/src/unsaved.rs` has made an empty file, and a full XFS refuses even that.

**Fix.** None has been tried.

**Test.** The repository has no test for this.
