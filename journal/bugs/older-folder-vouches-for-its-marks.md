# A kiosk on an older copy of its data folder showed people who were marked since

Status: fixed

**How it showed.** It was a documented limit. A review by a model pointed out that the argument for the limit assumed that all of a device's state is in its folder.

**Cause.** Nothing outside the folder remembered that the device had ever had the mark.

**Fix.** Whenever its ledger of marks changes, the replica has its host save the ledger's ids in a *memento* outside the folder, before any client is answered. A replica that starts without one of those updates doubts its marks until it has them all, or until staff overrule it.
A bare counter would have detected the copy too, but could not say when the doubt may end.
At first the ledger also listed the lifting of a mark, so a folder from before that closed its kiosk for nothing. It now lists only the updates that can make a mark cover more people.
Another tester, a model, then found two gaps in the fix: a device that opened read-only on a full drive skipped the comparison, and a mark that was only held back did not renew the memento. Both are closed.

**Cost and limits.** A turn that takes in a mark writes and syncs one more small file.
[An image of the whole disk](older-disk-vouches-for-its-marks.md) still goes unnoticed.

**Test.** `a_laptop_on_an_older_copy_of_its_folder_doubts_its_marks` and `the_doubt_of_an_older_disk_outlasts_restarts_and_ends_with_the_mark_or_a_persons_word` in `crates/replica/src/repair/limit_tests.rs`.
