# A phone that was declared lost, and turned up, stopped its camp's marks

Status: fixed

**How it showed.** An independent test of replication, on real processes, found it. The phone was made a keeper, and
writes stayed `saved` among four sound phones.

**Cause.** Its receipts do not count, but the hub counted it as one of its keepers and as a holder.

**Fix.** A lost device is the last choice as a keeper or a stand-in, and is never counted as one of the three. A ruling
on a keeper has the hub choose again at once.

**Test.** `found-phone-is-no-keeper.story`, in `crates/lab/tests/stories/mended`. It fails without the fix.
