# A search that was said to be sent out was lost when the hub changed

Status: fixed

**How it showed.** In a camp with no laptop, a family was never told of an older sighting that a shelter had. That happened if the report was
filed out of range of the camp, or if the hub changed before the vehicle came. It was found by an independent test of the desk.

**Cause.** Only the hub of the moment knew of the search, and a device that is no longer a hub meets no vehicles. A standing search asked once, and
only for the first of its report's names.

**Fix.** The device that was asked keeps the search on its disk. It repeats it to each hub that it joins, and every hour, until two days after a hub has
said that a shelter answered, or for 14 days. A hub also takes in a report that was made for another hub, if it has the same question out, so
that a camp whose hub changes between passes still gets its answer. A standing search sends out each of its report's names.

**Cost.** One row of up to 8 KB on a handheld, and a disk write for each search that is sent out. Each new hub asks a shelter again. The format of the messages is unchanged.

**Test.** The stories `sent-out-while-out-of-range`, `sent-out-and-its-hub-is-lost` and `sent-out-by-an-earlier-hub` in `crates/lab/tests/stories/mended`.
`a_standing_search_on_a_lone_phone_sends_out_every_name_of_its_report` in `crates/lab/tests/desk/telling.rs`.
