# A relay keeps a forger's text

Status: open, partly fixed

**How it showed.** Seed 143 of `a_member_that_claims_to_have_what_its_peer_has` broke `Intact`: a disk had a body that no client wrote, for the record that the story fetches. No read was wrong. Seed 2341 of the other forger had once broken the same clause.

**Cause.** From reading the code: in a fleet of one district, only the asker checked a fetched body against its digest. A relay took it on trust, even with the summary in its log.

**Fix.** A relay checks a fetched body against the summary in its log. One whose log lacks the summary still takes it on trust, and pushed bodies were not changed.

**Attempts.** [Sending a writer's proof with every text](../attempts/proofs-for-relayed-texts.md) closes the rest. It was left out, since under half as many short texts then crossed a thin link in the time allowed.

**Cost.** A relay looks up one summary for each fetched body. That was not measured.

**Test.** `a_relay_with_the_summary_keeps_no_false_text` in `crates/replica/src/bodies/sent_body.rs`. `known_bug_a_relay_without_the_summary_keeps_no_false_text` there is expected to fail.
Seed 143 passes now, but other changes went in with the fix, and any of them can change what a seed forges.
