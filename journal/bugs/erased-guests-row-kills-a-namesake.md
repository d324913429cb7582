# An erased guest's row marked his namesake as dead

Status: fixed

**How it showed.** An independent tester, a model, found it on real processes of `9632559a`. Two men of one name and age were in different beds. One was erased, and a sheet then told of his death. The other became dead, and got the erased man's note.

**Cause.** The erased guest was among no row's candidates, so the row took the next best, a guest who had moved beds. Erasure was checked only for rows that matched nobody.

**Fix.** If a row has the name of an erased guest of its roster, it changes a namesake only if it has that namesake's bed or id, or was imported for them. Otherwise it is a bad row. Any death in it makes the namesake wait, and its text is quoted nowhere.

**Cost.** On a list with neither beds nor ids, news of the namesake needs `--namesakes same`.

**Test.** `an_erased_guests_row_does_not_fall_to_his_namesake` in `crates/lab/tests/desk/erased_matches.rs`.
