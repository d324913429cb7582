# A command that changed the fleet's key replaced a link to it with a copy

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. `enrol` through a symbolic link left the secret key on the computer. The stick's key was not updated, so the next enrolment from it gave two laptops one number.

**Cause.** The key's file is replaced by a rename, which does not follow a link.

**Fix.** The path is resolved where the argument is parsed, so every command uses the real file.

**Test.** `a_link_to_the_fleets_key_stays_a_link` in `crates/cli/tests/cli/shared_drives.rs`.
