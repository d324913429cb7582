# Revoking a device repaired nothing that it had overwritten

Status: fixed

**How it showed.** A stolen phone renamed three reports, and they could not be found again. An independent security test found it.

**Cause.** A record keeps no history, and nothing read it from the log.

**Fix.** `revoke --undo-since` replays each record that the device edited without those edits, and writes the overwritten values again as the shelter's own edits. Later honest edits stand. It lists the counts that the device added to, which need a new count, and fails if an earlier long text is not on this shelter. It never lifts a mark of "do not disclose".

**Cost.** The command reads the shelter's log twice.

**Test.** `what_a_stolen_handheld_overwrote_is_written_again` in `crates/cli/tests/cli/rulings.rs`.
