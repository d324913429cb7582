# A death is dated at `left` or `seen`, though its row has a later date of death

Status: fixed

**How it showed.** An independent test of the desk imported a man who had left six days ago and died yesterday. A sighting from between those days led his card as Alive.

**Cause.** A roster took the first date of departure in the row, and a list of people took only `seen`.

**Fix.** A later date of death is now the time of the check-out or of the sighting. The earlier date stays only as a note. Rows that are already imported are not migrated.

**Test.** `a_guest_who_left_and_was_seen_before_their_date_of_death_is_dead` and `a_listed_death_is_as_of_its_date_and_keeps_the_last_sighting_as_a_note` in `crates/lab/tests/desk/backdated.rs`.
