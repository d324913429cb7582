# A fetched text started again whenever its link was cut

Status: fixed

**How it showed.** In an independent test of the core, a link of 4,800 bit/s was cut every 30 seconds. After 7 connections and 174 KB, a text of 38 KB had not come, nor had a short one behind it.

**Cause.** A transfer resumed only if the offer gave the load's exact length, and a holder offers a text at a typical size, before compressing it. Reports and remains never resumed, since two senders' bytes can differ.

**Fix.** The receiver gives the length and the fingerprint of what it has (`Prefix`), and the sender goes on from there if its own bytes begin in the same way. That one rule covers bundles, texts, reports and remains.
What has come is still kept only in memory, up to 1 MiB in all, so a restart of the receiver starts the load again.

**Cost.** About 9 bytes for each load that is resumed, and a change to the message `Want`.

**Test.** `a_text_crosses_a_thin_link_that_never_stays_up_for_long_enough`.
