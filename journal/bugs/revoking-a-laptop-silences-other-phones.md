# Revoking a laptop silenced phones that were never revoked

Status: fixed

**How it showed.** A camp's hub and keepers were all volunteers of a stolen laptop. Once it was revoked, another phone's sightings waited for ever behind a report that it had read from them. An independent tester who followed the guide found it.

**Cause.** One revocation cut off every holder of what the phone had been shown.

**Fix.** If a hub and its keepers all depend on one shelter, it appoints one more keeper that does not. Where there was none, readmitting the volunteers brings the report out.

**Cost.** Such a camp has one more keeper.

**Test.** `a_camps_copies_do_not_all_depend_on_one_shelters_volunteers` in `crates/cli/tests/cli/rulings.rs`.
