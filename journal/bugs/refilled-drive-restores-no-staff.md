# A drive that was filled again after damage restored no staff

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Damage had taken a box and its list. A restore after the next fill brought every record and no account.

**Cause.** `take` drops the accounts of a backup that an unreadable box may supersede, while `fill` added no new backup because the desk had not changed.

**Fix.** Both ask `Boxes::may_have_desk`, so `fill` adds a backup whenever `take` would distrust the last one.

**Test.** `a_drive_that_is_filled_again_after_damage_restores_the_staff` in `crates/cli/tests/cli/shared_drives.rs`.
