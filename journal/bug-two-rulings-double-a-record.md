# Two shelters that rule on one new record make two records

Status: open, not tried

**How it showed.** In an independent test of rulings, two shelters each wrote the same held-back creates again before a truck had passed between them. There were two reports of one person, and two deliveries of rice.

**Cause.** A record's id is that of its create, so each stand-in for a create is a new record.

**Fix.** None yet. Searches and lists would have to show records with the same marker as one. The command now says to rule on one device only.

**Test.** `known_bug_two_shelters_that_rule_on_one_create_make_two_records` in `crates/lab/tests/carrying_on.rs`.
