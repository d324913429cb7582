# A visitor's undated sighting buried a death

Status: fixed

**How it showed.** An independent test of the clients found it. The man was "Alive", with no doubt shown.

**Cause.** The tray dates a draft in `seen_at` by the laptop's clock, and the desk took that for a time which a person had stated.

**Fix.** A visitor can state only a day, so any time of day in a visitor's first status counts as a clock's. That covers stored records too.

**Test.** `a_laptops_clock_does_not_put_a_visitors_sighting_after_a_death` in `crates/lab/tests/desk/backdated.rs`.
