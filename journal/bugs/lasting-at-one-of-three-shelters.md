# A write was called lasting at one shelter of three

Status: fixed

**How it showed.** In a fleet that was enrolled one device at a time, the first shelter called a write lasting that had never left its camp. An independent tester who followed the guide found it.

**Cause.** It knew of no other shelter. Its phones did, but a device announced only its own certificate.

**Fix.** A later device also announces later shelters, as far as they bring the number of sites up to three. A shelter that has met no later device [may still not know](lasting-before-a-late-shelter-is-heard-of.md), so the guide says to put every shelter in the first list.

**Test.** `a_founder_hears_of_later_shelters_from_its_camp` in `crates/cli/tests/cli/keys.rs`.
