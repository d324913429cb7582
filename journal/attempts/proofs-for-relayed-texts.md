# Send every relayed text with its writer's proof

[The patch](proofs-for-relayed-texts.patch) is for [a relay that keeps a forger's text](../bugs/relay-keeps-a-false-text.md). A fleet of one district sends a writer's proof with each fetched or pushed body, as a divided fleet does.
A relay that has neither the summary nor a proof refuses the body. The expected failure then passes, with or without a true proof beside the false text.

**Why it was left out.** It makes plain use worse, to prevent a delay that takes a thief with a modified program.

| one simulated run of `creek`, seed 1 | before | with the patch |
| --- | --- | --- |
| Bytes on contacts | 17.5 MB | 17.8 MB |
| Pushed bodies | 2.78 MB | 3.03 MB |
| Opening a probe, p95 | 36.6 h | 36.6 h |

- On a thin link a short text takes far more. `fetches_beyond_one_notice_wait_their_turn_across_a_restart` fetches 1,100 texts of 300 bytes in 90 seconds at 256 kbit/s, and with the patch 680 of them had not come.
- From reading the code: a holder whose log has let go of the segment has no proof to give. Its text could no longer cross a small hub that lacks the summary too.

**What to try next.** Leave the proof out for a peer that is the asker or a shelter, since those have the summary. Let a relay keep a body that it cannot check, but go on asking for it until one with a proof replaces it.
That needs a stored flag on each answer, and refuses nothing that crosses today.
