# A standby does not publish for the truck that brings it the ruling

Status: fixed

**How it showed.** In an independent test of rulings, a border truck told a standby that its district's publisher was lost. The truck stayed for a minute, and
left without the district's news.

**Cause.** `begin_round_if_due` looked when the link opened, which is before the ruling crosses, and then not for ten minutes.

**Fix.** A publisher also looks whenever its rank rises.

**Cost.** None.

**Test.** `crates/lab/tests/stories/mended/standby-misses-the-truck-with-the-ruling.story`.
