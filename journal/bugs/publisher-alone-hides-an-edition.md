# A stolen publisher alone can hide an edition

Status: open, partly fixed

**How it showed.** It was a stated limit, which tests on the test bed now reproduce. A publisher with a modified program has two editions signed for one position, and a device that takes one never asks for the other.

**Cause.** There are two. A stream's name holds only the low 15 bits of its witness's number, which are its tag, and devices that are enrolled after the founders have random numbers. So two witnesses could answer to one name:
400 founders and 600 later devices had 985 tags between them. And a witness remembers what it has signed only on its own disk.

**Fix.** For the first cause only. Enrolment passes over a number whose tag is taken. For numbers from earlier releases, or from two copies of the fleet's key, a later device declines to witness once it knows of another with its tag. A founder keeps its tag.

**A wrong guess.** Declining seemed harmless. But a lone publisher whose border carrier declined sent no news across in that pass. Such a carrier now passes on the segments that no edition covers.

**Cost.** No format or message changes. That carrier sends segments, which are larger than editions. Bytes and CPU were not measured.

**Still open.** Two later devices with one tag both sign until they hear of each other, and a witness that has lost its disk signs a rival draft. Naming a stream after 19 bits of its witness passed the test of the first case, though it only makes a clash 16 times rarer, and it broke other tests. There was no time for an attempt at the second.
Waiting to catch up cannot help, since the publisher need not have shown the first edition to anybody. The name would have to hold the witness's whole number and fresh random bits of the witness's choosing, and [it has no room for them](stream-is-used-again-after-two-lost-disks.md).

**Tests.** `devices_that_one_key_enrols_later_have_different_witness_tags` in `crates/fleet/src/enrolment.rs`. In `crates/replica/src/editions/tests/theft.rs`,
`two_witnesses_with_one_tag_do_not_sign_rival_drafts` and `a_border_carrier_that_shares_its_tag_still_takes_the_news_across` pass.
`known_bug_two_witnesses_with_one_tag_that_have_not_heard_of_each_other_do_not_sign_rival_drafts` and `known_bug_a_witness_that_has_lost_its_disk_signs_no_rival_draft` are expected to fail.
