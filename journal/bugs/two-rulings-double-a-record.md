# Two shelters that ruled on one new record made two records

Status: fixed

**How it showed.** In an independent test of rulings, two shelters each wrote the same held-back creates again before a truck had passed between them. There were two reports of one person, and two deliveries of rice. One ruling did the same once the original turned up.

**Cause.** A record's id is that of its create, so each stand-in for a create was a new record.

**Fix.** A stand-in for a create is an edit to the record that the create names. Its marker has the record's kind and subject, which the record uses until the create arrives. The original and every stand-in then merge as twins in one record. A write that depends on such a record names the stand-in, so it does not wait for the lost create. Carrying on does the same for another device's lost create, whose record used to stay partial.

**Cost.** A record's view has `created_again`. Records that earlier releases doubled stay doubled. An older program reads such a record as partial.

**Test.** `two_shelters_that_rule_on_one_create_make_one_record` and the two tests after it in `crates/lab/tests/lab/carrying_on.rs`.
