# Undoing a thief's edit makes a handheld's earlier value a shelter's

Status: fixed

**How it showed.** An honest handheld says "Not them", or gives an age, a sex or an expiry. A stolen one overwrites that, and
`revoke --undo-since` puts it back. The desk then trusted it as a shelter's word, and the kiosk gave a withheld woman's place. With two
stolen phones, undoing the second made the first one's false death the shelter's for good. A reading of the fix for a stolen
device's edits found the first, and an independent attempt to break that fix showed both.

**Cause.** A value is put back as a new edit of the shelter's, which did not say whose it first was.

**Fix.** Every value that is put back goes with `restored/FIELD`, and a read gives it the `by_shelter` and `revoked` of its first writer.
Undoing that writer also undoes the putting back. If a handheld overwrites the stamp of an age, a sex, a guest or a verdict, that field
does not count as a shelter's. A field whose name is too long for a stamp is listed for a person to correct, unless a shelter wrote it.

**Cost.** One more field for each value that is put back, and one more look-up for each value that is read. It was not measured.

**Test.** `a_handhelds_verdict_stays_a_handhelds_when_it_is_put_back` and `two_stolen_handhelds_are_undone_in_either_order` in `crates/cli/tests/cli/rulings.rs`.
