# A sighting's subject was never asked for again after a restart

Status: fixed

**How it showed.** An independent tester, a model, had a phone log a sighting about a report that it had let go of, in a camp whose hub lacked it too. After a restart, the subject stayed unavailable however many trucks came. [The failure at the end of a valley](subject-is-unavailable-at-the-end-of-a-valley.md) printed the same, and has not been replayed.

**Cause.** The need was only in the hub's memory of that link. The next subscription called the sighting exact, and did not name its subject.

**Fix.** After each subscription, the member works out from its cache which subjects it lacks, and asks the hub to watch them (`Cache::missing_subjects`).

**Cost.** Joining a hub reads each of the device's own records once. A subject that does not exist is asked for at every hub.

**Test.** The story `mended/restart-forgets-to-ask-for-a-subject`.
