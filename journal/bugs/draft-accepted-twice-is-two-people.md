# A visitor's draft that was accepted twice made two people

Status: fixed

**How it showed.** It was a documented limit, for a draft with no name, and for two desks that were apart.

**Cause.** A double was recognised only by searching for its name.

**Options.** An import key would make the records twins, but would also rank the report with imported ones, whose matches are not sent for.

**Fix.** An accepted record links to a key of its draft and its words. A desk looks that key up before it writes, and two records that share it are one person.

**Test.** `a_draft_that_two_desks_accept_before_they_meet_is_one_person` and `a_draft_with_no_name_that_is_accepted_twice_makes_one_record` in `crates/lab/tests/desk/visitors.rs`.
