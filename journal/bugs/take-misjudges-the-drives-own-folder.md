# `take` calls a good drive empty when given its inner folder

Status: fixed

**How it showed.** An independent test in Chromium found this. Given the folder `floodline-drive` in place of the drive's top, the Drive page said that there
was nothing of Floodline's there, and advised a fill.

**Cause.** It looked for a second `floodline-drive` inside the first.

**Fix.** That folder stands for its drive, in `fill` and in `take`, unless it already has another inside it.

**Test.** `floodlines_own_folder_stands_for_its_drive` in `crates/lab/tests/desk/backups.rs`.
