# A repaired keeper can show a new session an older version of another device's record

Status: open, not tried

**How it showed.** In an independent test of the repairs, a phone that keeps its camp's log showed a person as found, and left. Damage then took its cache and
its log's entry for that edit. A new session read the person as missing, as a whole record. The old session was told that the phone was catching up.

**Cause.** The phone, as its own hub, fills its cache again from its log as far as the gap. [An earlier fix](bug-repaired-phone-shows-an-older-count.md) guards only
records to which the phone itself has written.

**Fix.** None yet. Until it meets a hub, such a phone could mark every copy from its own log as outdated.

**Test.** `known_bug_a_keeper_shows_no_older_version_from_what_is_left_of_its_log` in `crates/replica/src/member/damage.rs`.
