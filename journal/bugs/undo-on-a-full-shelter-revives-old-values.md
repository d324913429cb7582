# An undo at a full shelter made a reunited person missing again

Status: fixed

**How it showed.** A thief changed a status, the shelter filled, and staff then corrected the status there. Each run of `revoke --undo-since` added the value from before the theft beside their correction. It was found by an independent test of the operator's tools.

**Cause.** The undo replayed only the log. A shelter that refuses to carry more keeps its own writes in its outbox, so the undo saw neither the correction nor its own earlier edits.

**Fix.** A record's history ends with the writes that the shelter shows beyond its log. The cost was not measured.

**Test.** `an_undo_knows_of_a_full_shelters_writes_that_its_log_has_no_room_for` in `crates/replica/src/membership/undoing/mod.rs`.
