# An edit to the id of an edit was acknowledged and shown nowhere

Status: fixed

**How it showed.** The command line prints an update's id first, and it looks like a record's. An edit to it was saved, and
changed no record. It was found by an independent test of the API and the command line.

**Cause.** Only ids that the device had yet to use were refused.

**Fix.** `is_an_edit` refuses an id that the writer or a shelter knows to be an edit's, as the target of an edit or as `about`. A
shelter tells the handhelds in its range. A device that has never heard of an id still accepts it, since it may be a record that
has yet to arrive, and the command line warns of that.

**Test.** `the_id_of_an_edit_is_refused_where_a_records_is_wanted` in `crates/lab/tests/lab/requests.rs`.
