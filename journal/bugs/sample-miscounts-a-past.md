# A sampled history counts updates where it should name them

Status: fixed

**How it showed.** A long sampled run broke `OwnWrites` five times, for a phone that had changed camp. The same run made none of those complaints when every
record was followed.

**Cause.** For a record outside the sample, `find_lacking` in `crates/check/src/judging/unsampled.rs` compares only numbers of updates. Other amounts at the new
shelter make up the number, so the phone's rightful wait is not excused. A sample also misses an update that is only in the past of what the phone showed.

**Fix.** A sample keeps each shown version's digest. The checker names its updates by finding that digest among the versions that the shelters on the phone's way have had. It also follows each update in the phone's past to what its writer had seen by then, if that device moves too. A version that none of those shelters ever had is still compared by number, which can raise a false alarm and cannot excuse a fault.

**Test.** `a_sample_tells_apart_the_amounts_of_a_busy_count` and `a_sample_keeps_an_indirect_past`, in `crates/lab/tests/lab/false_alarms.rs`.
