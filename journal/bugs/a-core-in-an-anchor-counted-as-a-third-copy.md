# A core on a full phone was counted as the third copy of a write

Status: fixed

**How it showed.** In district worlds 77070365, and 77100150 with `--mixed-versions --erasures`, a writer called a write custodied while only two devices had it whole. The others had only its core.
Each write had no body, and each fleet had fewer than three shelters, the first after rulings.

**Cause.** In such a fleet, a device that is short of room publishes an *anchor*, which says what it has beyond its receipts. A write with no body is whole in its summary, so `Anchor::holds` counted any anchor whose vector had the write's position.
In a divided fleet that vector also covers cores, which lack the writer's signature. [Sending no cores first](../cores-first.md) among few shelters did not prevent this, since a segment still becomes a core when it crosses a border.
Receipts were not at fault, and [the rule for dropping copies](a-later-receipt-counted-as-a-whole-copy.md) already ignored these vectors.

**Fix.** In a divided fleet, only an anchor's list of what it holds whole counts as a copy. Its vector still speaks for a write's past, which a core does meet. No message has changed.

**Cost.** An anchor does not say which of its summaries are signed. So in a divided fleet with fewer than three shelters, a write with no body stays saved while its only third holder has the whole segment, but no room even for an empty bundle.
The device could list such positions among what it holds whole. That changes what it sends, and was not built. We have not measured how often it would help.

**Test.** `a_core_on_a_full_phone_is_no_third_copy` plays both worlds, and `in_a_divided_fleet_an_anchors_summary_is_no_third_copy_of_a_write_with_no_body` checks the rule.
