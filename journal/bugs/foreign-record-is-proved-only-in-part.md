# A record from another district is proved by its writers only in part

Status: open

**How it showed.** It was a stated exception to P85, which says that a record that is opened whole is proved by its writer's signature. On the test bed, a shelter shows a sighting from which two stolen vouchers have cut a field, with nothing pending.
The proof is missing in plain use too, but the answer is wrong only if [both vouchers have been stolen](no-ruling-undoes-a-forged-edition.md).

**Cause.** A core has no writers' signatures. A writer's proof crosses a border only with a body, and an update with no long text has none, so opening its record sends for nothing.

**Fix.** None has been tried, for lack of time. Opening a foreign record would have to fetch the signed form of every update, say that the record is unproved until then, and replace an update that turns out to differ. No log can replace an update yet.

**Test.** `known_bug_a_foreign_record_with_no_long_text_is_proved_by_its_writer_when_it_is_opened` in `crates/replica/src/districts/core_tests/theft.rs` is expected to fail.
