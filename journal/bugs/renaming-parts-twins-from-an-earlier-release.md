# Renaming a row that two shelters imported under an earlier release lists it twice

Status: fixed

**How it showed.** An independent test renamed one of two twins. The first fix, a key on each imported record, covered only new imports.

**Cause.** A record from release 0.2.0 has no such key, so nothing in the device's indexes leads from a renamed copy to its twin.

**Fix.** Twins are now also known by the digests of their first rows. That is enough wherever both copies are at hand: in totals, exports and imports, and on a page that lists both. For a search or a page that has only one copy, a shelter's desk lists every roster or supply, and keeps which of those with no key are twins.

**Cost and limits.** Only a page with such a record causes a listing, and listings take at most a fiftieth of the time. A page waits 100 ms for one, so in a large store the first pages after a start can still show the old name. A phone does not list.

**Test.** `renamed_twins_from_an_earlier_release_are_exported_and_counted_once` and `a_page_that_has_only_one_of_two_renamed_twins_from_an_earlier_release_leaves_it_out` in `crates/lab/tests/desk/twin_stock.rs`.
