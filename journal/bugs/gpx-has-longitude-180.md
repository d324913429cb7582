# A GPX route had longitude 180

Status: fixed

**How it showed.** The file broke its schema. It was found by an independent test of imported files.

**Cause.** GPX 1.1 allows longitudes up to 180 but not including it.

**Fix.** That meridian is written as -180.

**Test.** `a_camp_on_the_antimeridian_has_a_longitude_that_gpx_allows` in `crates/ferry/src/tests.rs`.
