# A wiped laptop refused everything beside its own phones, after a map had moved its camp

Status: fixed

**How it showed.** In an independent test of districts, it still answered "catching up" after 150 seconds beside two phones that had all of its past.

**Cause.** It waited for the segments that its old receipts named. Those belong to the old district, so the phones gave it only the editions that cover them.

**Fix.** The wait is for updates in either form (`Log::had`). A camp also gives its own shelter the segments that no edition covers. A repaired shelter's preview and the test for lost positions made the same mistake, and were changed with it, without tests of their own.

**Test.** `a_wiped_laptop_catches_up_from_the_editions_of_what_it_had_pledged` in `crates/replica/src/repair/kept_tests.rs`.
