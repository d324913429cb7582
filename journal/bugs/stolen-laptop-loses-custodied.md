# Revoking one laptop lost its volunteers' custodied writes

Status: fixed

**How it showed.** A write was custodied on a laptop and its volunteers' phones. Once the laptop was stolen and revoked, every device refused those phones, and `join` refused their folders. An independent test of custody found it.

**Cause.** Revoking a shelter revokes all that it enrolled, since a thief can enrol any number. Nothing could tell an honest volunteer from those, and joining afresh meant a new identity and an empty store.

**Fix.** Another shelter can readmit a volunteer by a signed ruling, which names its number and key. `join` does that when it is run in a volunteer's folder, and `reinstate` does it for one that the shelter knows of. A readmission counts only while its own shelter is not revoked. It is sent ahead of revocations, so that a peer does not hang up in between. `revoke` names the volunteers that it cuts off.

**Cost.** A person must readmit each volunteer. The messages of `join` have changed.

**Test.** `a_volunteers_write_gets_out_after_its_shelter_is_stolen` and `revoking_a_shelter_names_its_volunteers_and_another_can_readmit_them` in `crates/cli/tests/cli/rulings.rs`.
