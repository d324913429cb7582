# A family in a camp with no laptop was never told of a guest whose name was corrected

Status: fixed

**How it showed.** In an independent test of the desk, a family's search had been answered with nothing. The shelter then corrected a guest's name to the one that they were looking for, and the camp never had a hit.

**Cause.** A handheld with no copy of the roster took every edit of a guest for a change of bed, and did not index its name.

**Fix.** A handheld skips a name only if its copy of the roster shows that the guest had it already.

**Cost.** A change of bed on a roster that a handheld has forgotten takes room among its names, so it forgets older names sooner. How much sooner was not measured.

**Test.** `a_name_that_is_corrected_on_a_forgotten_roster_is_a_lead` in `crates/replica/src/index/mod.rs`.
