# A device that has lost its disk goes back if no peer in range remembers what it showed

Status: a limit of the model

**How it showed.** A review of the promises found it. A laptop shows an edit, and is wiped, or loses every row that named the edit. It then meets a peer that has neither the edit nor the laptop's receipt for it, and shows a new session the older version.

**Cause.** The laptop is [held to what its peers tell it](any-vehicle-ends-a-wiped-laptops-wait.md), and this peer has nothing to tell.

**Why it stays.** Take a second run in which the edit was never made. The laptop and the peer have the same disks in both runs, so they answer alike. To be right in the first, the laptop must refuse in the second too, until it has heard from every device that it could have met.
After any wipe, a camp would then have no laptop for as long as one vehicle or phone was away. Giving neighbours a receipt before each read would not help, since the laptop may have had none. A session token does protect its client.

**Test.** `known_bug_a_wiped_laptop_waits_for_what_only_an_absent_vehicle_has` and `known_bug_a_new_session_is_shown_nothing_older_though_damage_took_every_trace_of_an_update` in `crates/replica/src/repair/limit_tests.rs` are expected to fail.
