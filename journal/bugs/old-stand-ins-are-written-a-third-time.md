# A ruling doubled the writes that the first release had already written again

Status: fixed

**How it showed.** A phone ran `stranded --write-again` under `0d8df1a`. After the upgrade, its shelter listed the originals as held back, and `held-back --write-again` counted a hand-out twice and made a second sighting. An independent test of the operator's commands found it.

**Cause.** That release set no `again/` markers. Only the phone's retry keys tied its stand-ins to their originals.

**Fix.** At its start, a device that has such a key makes one edit for each original, whose only field, `again/ID/as`, names the old stand-in (`mark_old_stand_ins`). Shelters then list the original as written again.
A ruling that is made before that edit arrives [still counts twice](ruling-before-the-writer-is-upgraded.md).

**Cost.** One small write for each such original, once.

**Test.** `a_shelter_learns_what_the_first_release_has_written_again` in `crates/replica/src/client/stranded.rs`.
