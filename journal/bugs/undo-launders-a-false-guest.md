# Undoing a thief's check-in left a true-looking stay

Status: fixed

**How it showed.** In an independent test of the operator's tools, `revoke --undo-since` turned a flagged false guest into an unflagged guest who had checked out.

**Cause.** The field was emptied by an unset, which a roster takes for a check-out. It keeps the value that the unset replaced.

**Fix.** The command first sets the details that the roster should keep, and then unsets the field. A false guest gets an empty name. A first version left the name out, and a search then listed the stay under every name that it had had.

**Cost.** Two edits for such a field, and the roster keeps a stay with no name. If the command is killed between the two, the guest shows as present until it is repeated.

**Test.** `a_guest_whom_a_thief_made_up_leaves_no_name_behind` in `crates/replica/src/membership/undoing/departures.rs`.
