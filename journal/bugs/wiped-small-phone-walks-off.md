# A very small phone that is wiped, and leaves its camp at once, goes on catching up

Status: fixed

**How it showed.** In a story that was cut down from hostile world 98016734. A phone of 1.2 MB leaves between 3 and 12 seconds after it is wiped. After 37 hours of trucks' passes, its own records still read as "catching up".

**Cause.** The phone was its own hub. Its log had all the updates of its 27 records, but its index had room for 2, and a hub made copies only from its index. It listed the other 25 at 129 bytes each, and filled up with other work.
A shelter's report and a truck's rescue then each brought all 25 at once, which did not fit, so the phone took none.

**Fix.** A hub makes copies of a member's own records from its log when its index lacks them. A phone that is sent more of its old records than fit takes the latest, and gives up the rest, which then read as "unavailable here".

**Cost.** The hub may read up to 24 MB of its log after a member has lost its disk.

**Test.** The stories `wiped-small-phone-walks-off`, `wiped-phone-remakes-its-records-from-its-log` and `wiped-phone-takes-back-as-many-records-as-fit` in `crates/lab/tests/stories/mended`.
