# After a ruling, two shelters showed different counts for one version

Status: fixed

**How it showed.** In an independent test of rulings, a phone made 8 hand-outs of 10 from 1000, each after a restart. One shelter wrote them again while another had the originals. They ended at 920 and 880.

**Cause.** Each update asked afresh whether the record had the original, and took "cannot tell" for "no". A record names only the last 4 runs of a device, so the answer depended on the order of arrival.

**Fix.** A record decides once, when the first stand-in arrives, and keeps a note, which the original sets when it arrives. If the record names only later runs of that device, it has the original, because a device's edits follow its earlier ones. A stand-in whose writer has seen that device go on without the original says so, and counts. An amount is not written again in a record that names no editors. [Two rare cases were fixed later](rulings-rest-on-sums-and-latest-runs.md).

**Cost.** An amount for a record that names no editors is refused, and stays held back or stranded.

**Test.** `amounts_from_many_runs_of_a_device_count_once_in_every_causal_order` and the tests after it in `crates/record/src/again.rs`, and `stand_ins_and_originals_act_as_one_write_in_every_causal_order` in `crates/record/tests/model.rs`.
