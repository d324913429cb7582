# Undoing a thief's edit makes a handheld's earlier value a shelter's

Status: open, not tried

**How it showed.** An honest handheld says "Not them", or gives an age, a sex or an expiry. A stolen one overwrites that, and
`revoke --undo-since` puts it back. The desk then trusts it as a shelter's word when it decides who is withheld. It was found by a
reading of the fix for a stolen device's edits.

**Cause.** A value is put back as a new edit of the shelter's, which does not say whose it first was.

**Fix.** None yet. The field that dates restored news could name the first writer of these values too.

**Test.** `known_bug_a_handhelds_verdict_stays_a_handhelds_when_it_is_put_back` in `crates/cli/tests/cli/rulings.rs`.
