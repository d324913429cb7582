# A test that a fast link is sent stored segments

[A link that has shown 3.2 Mbps gets no deltas](../timing-a-release.md#the-pass-at-100-mbps). Only the benchmark's pass holds that rule, and no test does.

[This unit test](fast-link-test.patch) compares what one more segment costs just after a large backlog, and 20 seconds later. Its one run failed, and we have not traced whether the test or the rule is at fault:

    404 bytes on the slow link, and 404 on the fast one
