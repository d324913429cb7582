# After a repair, a lone handheld showed none of its intact writes

Status: fixed

**How it showed.** An independent test of disk faults damaged a handheld that had left its camp, without touching a row. A minute after the repair its 20 sightings were unavailable, and a new one was refused.

**Cause.** Every repair threw away the cache and the state that goes with it. Salvaged writes are shown only once a hub has placed them, and a lone handheld cannot place a write that depends on what it was shown at its camp.

**Fix.** A handheld's repair copies every table, and the store's byte counts say which lost nothing. If the damage took only rows that nothing else has to agree with, the device goes on as it was. Those are long values in its cache, notices, parity, retry keys, the desk's rows, and writes that its cache already includes. Damage to its cached records, its state, its log, or a write that no hub has taken still made it start again, until [a later fix](damaged-cache-hides-own-writes.md).

**Test.** `a_handheld_forgets_nothing_in_a_repair_that_finds_every_row_intact` in `crates/node/src/recovery.rs`, and `a_handheld_shows_its_records_at_once_if_the_damage_has_spared_them` in `crates/replica/src/salvage/tests.rs`.
