# An old copy of the fleet's key can give one camp a second number

Status: fixed

**How it showed.** An independent test of [another fix](copies-of-the-key-give-two-camps-one-number.md) added a camp with `0d8df1a`. It then enrolled a second laptop there with this release and an older copy of the key,
without the `fleet catch-up` that the guide asks for. The camp was listed twice, and a write at three shelters was called lasting although two of them were in that camp.

**Cause.** Earlier releases numbered a later camp by its position, and this one draws the number from its name. A copy of the key that has not heard of the camp cannot know that it has a number.

**Fix.** Enrolment cannot prevent it, since the stale key has no way to learn of the first number. But the camp's first laptop knows its own camp's name, and so can work out the second number.
It announces that name in a notice (`Topic::CampName`), and every device then takes the two numbers for one site and one camp. The same notice tells earlier devices the name of any camp that was added later.

Counting a camp with a positional number as "perhaps the same" as every later camp would need no notice. It was rejected because a write in a fleet of one founding camp, one such camp and one new camp could then never be lasting.

**Cost.** One notice of about 100 bytes for each such shelter. A camp that has only handhelds under its first number is still listed twice, but has one site, so no stage is wrong.

**Test.** `a_camp_that_a_stale_key_has_given_a_second_number_is_still_one_camp` in `crates/cli/tests/cli/keys.rs`. It replaces the expected failure, which asked that the two certificates have one number.
