# A wide roster held up every search and write

Status: fixed

**How it showed.** A search of 600 guests with 120 columns of notes took over 60 seconds. It was found by an independent test of
imported files.

**Cause.** Every hit copied its whole roster and abridged it twice.

**Fix.** A search reads and abridges a roster once a round, and each hit looks up its own guest's fields. A hit no longer has
other guests' marks.

**Cost.** A roster is still one row, so a search still decodes it once. A phone that has the whole roster in its cache still scans
it for each hit. Neither was measured.

**Test.** `a_hit_has_the_rosters_own_fields_and_its_guests_however_wide_the_roster_is` in `crates/replica/src/index/headline.rs`.
It checks what a hit has, and not the time.
