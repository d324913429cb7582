# A vehicle that stayed beside a shelter could not read a record that it had edited

Status: fixed

**How it showed.** While tracing hostile world 120035188. A drone is parked at a shelter, and its crew edits a record that is older than the drone's log. The record still read as "unavailable here" 2 minutes later.

**Cause.** A vehicle is its own hub, and sends for a record that it lacks only when a contact begins.

**Fix.** A vehicle that lacks a copy asks a shelter in range to refresh its cache, once their logs are level.

**Cost.** The shelter reads the recent part of its log, at most once a minute for each such vehicle.

**Test.** The story `parked-vehicle-is-sent-what-it-edited` in `crates/lab/tests/stories/mended`, which fails without the fix.
