# A camp that had only a sighting was not told of a death

Status: fixed

**How it showed.** It was a documented limit.

**Cause.** A change of status was announced only on a family's card, and such a camp has none.

**Options.** A receipt for each update, as messages have, cannot announce a death that is withdrawn, since the latest news is then an old update of the same camp.

**Fix.** The inbox compares the person's status with the last that this camp logged or marked as read. The receipt holds that status.

**Cost and limits.** Old differences are announced once after the upgrade. A status that another device of the same camp has edited is announced too. Among imported notes, only a death prompts a look.

**Test.** `a_camp_that_has_only_a_sighting_is_told_of_each_change_of_status` in `crates/lab/tests/desk/withdrawn_news.rs`.
