# A hidden note kept a record flagged after a thief's edit was undone

Status: fixed

**How it showed.** An independent test of the desk found it. After `revoke --undo-since` put a status back, the card still said "From a revoked device", and the kiosk said "Ask at the desk".

**Cause.** An undo leaves the device's note on the value, and the record's flag counted that hidden field.

**Fix.** The flag ignores device notes. A note is read only with the value of the same update, which is flagged while it stands.

**Cost.** Not measured.

**Test.** `a_thiefs_hidden_note_does_not_flag_a_record_once_its_value_is_undone` in `crates/replica/src/membership/undoing/mod.rs`.
