# A place that was kept in a dispute was told as where she was last seen

Status: fixed

**How it showed.** In an independent test of the fixes to the desk, two shelters each set a report to alive, with a place. Once staff had kept the earlier place, the kiosk gave none.

**Cause.** [The fix](settling-makes-old-news-the-latest.md) that keeps a value's first time compared it only with the latest status.

**Fix.** A place is current if it was written with, or follows, any of the present statuses.

**Test.** `either_place_that_came_with_a_status_is_where_she_is_once_it_is_kept` in `crates/lab/tests/desk/telling.rs`.
