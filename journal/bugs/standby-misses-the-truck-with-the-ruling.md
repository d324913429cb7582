# A standby does not publish for the truck that brings it the ruling

Status: open

**How it showed.** In an independent test of rulings, a border truck told a standby that its district's publisher was lost. The truck stayed for a minute, and
left without the district's news.

**Cause.** From reading the code: `begin_round_if_due` in `crates/replica/src/editions/mod.rs` looks when the link opens, which is before the ruling crosses. It
looks again only after ten minutes.

**Fix.** None has been tried.

**Test.** `crates/lab/tests/stories/open/standby-misses-the-truck-with-the-ruling.story` is expected to fail. It passes if the standby has the ruling before the
truck comes.
