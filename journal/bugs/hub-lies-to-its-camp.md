# A modified hub can give its camp's phones false answers

Status: open

**How it showed.** It is a stated limit. A hub with a modified program can show its members a record that nobody wrote, or hide one, and a vehicle can do so when it refreshes a phone's cache. Shelters take nothing from such answers.

**Cause.** A phone is sent merged records, which nobody has signed.

**Fix.** None has been tried. A phone could check a value only against its writer's signed update, and a small hub keeps records long after it has let their updates go. No signature would show that a hub has left something out.
That takes asking a second device for every read. Until then, revoke a stolen device, and check what matters at a shelter.

**Test.** `known_bug_a_hub_cannot_make_up_a_record_for_its_members` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
