# Writes that are whole on three disks stay saved

Status: fixed

**How it showed.** Hostile worlds 90078516, 93037591, 98016734 and 97044874 broke `Running`. Each has fewer than three shelters and very small phones that are full, and loses nothing.

**Cause.** A mark also promises that the write's past is on three disks. Where the third copies of that past are spread over several full phones, only its writer's outbox knew that, and a wipe took the outbox.

**Fix.** A shelter has every summary, so every half hour it works out from the others' receipts and anchors which places are on three disks with all their past. It says so in its own anchor, and any writer's mark may rest on that (`review_anchored`).
It counts again whenever it hears of a ruling.

A change of timing in [another fix](drone-fills-for-good.md) made 90078516 fail again. A wiped laptop's earlier write was whole on both phones, but beyond the end of their logs, so no anchor spoke for it,
and nothing that depended on it was marked. A write that is kept whole names its own dependencies, so a writer that keeps one now counts its own disk as the third, and follows them (`past_outlives`).

It failed a third time when [the coder](../priming-the-coder.md) changed the sizes of segments. Two full phones had passed over their own writes in their logs, and kept them only in their outboxes.
Their anchors said that those writes were marked, but the shelter counted only by position, so none of its own later writes was marked. It now also accepts a position whose write another device's anchor has marked.

In the last case the checker was wrong, and not the device. A wiped laptop's write depends on all its earlier writes that it has taken back, even if its client has started a new session. If one of those is on two disks, with no room for a third,
the mark is withheld. That is safe, since two losses would leave the write held back. The checker had ended that past with the session, and demanded the mark. It now excuses it, but only while no device has room for the third copy.

**Test.** `writes_are_marked_among_few_shelters_and_full_phones`, in `crates/lab/tests/lab/promises.rs`, fails without either fix. `stories/mended/new-session-rests-on-old-writes.story` has the last case.
