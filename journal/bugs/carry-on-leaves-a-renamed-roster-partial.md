# After carrying on, a roster whose place had been corrected stayed partial

Status: fixed

**How it showed.** In an independent test of rulings, a phone had the last copy of a roster whose only field had been corrected, and carried on. The roster was then partial everywhere, and on no list of rosters.

**Cause.** A lost create's kind was written again only together with its values, and this one had none left.

**Fix.** If the record still has no kind once its values are restored, the phone writes a stand-in for the create that has only the marker.

**Test.** `a_lost_create_is_written_again_though_all_its_values_had_been_replaced` in `crates/lab/tests/lab/carrying_on.rs`.
