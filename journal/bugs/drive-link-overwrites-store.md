# A link on a drive destroyed the laptop's store

Status: fixed

**How it showed.** A symbolic link with the name of the next draft made `fill` write over `store.db`. An independent security test found it.

**Cause.** `stamped::replace` opened its draft by a predictable name, and followed links.

**Fix.** Drafts on a drive have random names and are created exclusively, in a folder that is opened without following links. `stamped::replace` also creates its draft exclusively.

**Test.** `links_and_odd_files_on_a_drive_do_no_harm` in `crates/cli/tests/cli/backups.rs`.
