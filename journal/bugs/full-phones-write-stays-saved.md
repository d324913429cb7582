# A nearly full phone's write stays saved, though three devices have it

Status: open

**How it showed.** An independent tester, a model, filled a 4 MB phone beside the fleet's only shelter and one empty phone. Both neighbours showed its next sighting, which was still *saved* after 200 s. With a fourth device, or with room on the phone, it was marked within 25 s. Nothing was lost, and release 0.3.0 does the same.

**Cause.** It has not been confirmed. From reading `crates/replica/src/hub/evidence.rs`, the missing receipt is the full writer's own, and a hub does not tell a writer that it is one short while both witnesses are steady.

**What is left.** All of it, and no fix has been tried.

**Test.** There is none yet.
