# Camps that fell silent together raised no alert, and one that never reported had no metric

Status: fixed

**How it showed.** An independent tester, a model, let two camps of three fall silent for 10 and 18 days, and the packaged rules raised nothing. A camp that had never reported had no series at all.

**Cause.** The threshold was a day more than twice the median age of the reports, which recedes when most of them grow old. The overview's list of silent hubs had the same rule. Each camp's series came from its report.

**Fix.** Both thresholds stop at four days, since news takes up to three to cross a district. `floodline_camp_has_reported` has a series for every camp of the district that has a device, and `FloodlineCampNeverReported` fires after three days of zeros.

**Cost.** A district whose news takes over four days has its far camps listed as silent.

**Test.** `packaging/prometheus/floodline.rules.test.yml`, and `a_camp_that_has_never_reported_has_a_series` in `crates/cli/tests/cli/alarms.rs`.
