# A headquarters alone made a write lasting

Status: fixed

**How it showed.** An independent tester, a model, declared a fleet's only laptop lost. A write that was on one camp's phones and the headquarters was then called *lasting*.

**Cause.** A write needs shelters at three sites, or at all that there are. With no site left it needed none, and a headquarters is a shelter.

**Fix.** `Holders::is_spread` needs at least one site.

**Cost.** In such a fleet, phones keep their writes in their outboxes until a camp has a laptop again.

**Test.** `a_headquarters_makes_no_write_lasting_though_every_camps_shelter_is_lost`, in `crates/replica/src/custody/lowered_bar_tests.rs`.
