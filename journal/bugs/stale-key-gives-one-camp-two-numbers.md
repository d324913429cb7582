# An old copy of the fleet's key can give one camp a second number

Status: open, not tried

**How it showed.** An independent test of [another fix](copies-of-the-key-give-two-camps-one-number.md) added a camp with `0d8df1a`. It then enrolled a second laptop there with this release and an older copy of the key,
without the `fleet catch-up` that the guide asks for. The camp was listed twice, and a write at three shelters was called lasting although two of them were in that camp.

**Cause.** Earlier releases numbered a later camp by its position, and this one draws the number from its name. A copy of the key that has not heard of the camp cannot know that it has a number.

**Fix.** None yet. We kept the other fix, since its bug needs no earlier release, and gave two camps one name and one age of news.

**Cost.** None.

**Test.** `known_bug_a_stale_key_gives_an_earlier_releases_camp_its_number` in `crates/cli/tests/cli/keys.rs` is expected to fail.
