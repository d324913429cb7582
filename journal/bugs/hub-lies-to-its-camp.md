# A modified hub can give its camp's phones false answers

Status: open

**How it showed.** It is a stated limit. A hub with a modified program can show its members a record that nobody wrote, or hide one, and a vehicle can do so when it refreshes a phone's cache. Shelters take nothing from such answers.

**Cause.** A phone is sent merged records, which nobody has signed.

**Why hiding is [a limit of the model](../../docs/threat-model.md#limits-of-the-model).** Take a phone whose only neighbour is its hub. In one run the hub has had an update and hides it, and in another the update has yet to arrive. The hub can send the same bytes in both, so the phone cannot tell them apart.
It would have to refuse both, and so every read in a camp with one log.

**Why inventing is still open.** No fix has been built. A phone could check a value only against its writer's signed update. A small hub keeps records long after it has let their updates go, so it could no longer serve them.
News from another district has no writer's signature at all. A fix needs a second log to countersign each answer, and a way to show an answer as unconfirmed where the camp has none. Until then, revoke a stolen device, and check what matters at a shelter.

**Test.** `known_bug_a_hub_cannot_make_up_a_record_for_its_members` in `crates/replica/src/membership/theft_tests.rs` is expected to fail.
