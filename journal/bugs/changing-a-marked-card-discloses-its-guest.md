# Changing a marked card put its guest on the kiosk

Status: fixed

**How it showed.** An independent tester, a model, sent a card with "do not disclose", lost the answer, and pressed *Change*. The kiosk gave the guest's place until she sent it again.

**Cause.** A draft that is being changed is withdrawn, in case the change adds the mark. The tray could not tell that from a deletion, and dropped the request with the card.

**Fix.** The page says when it is only changing or moving a draft. The tray then keeps a marked card under the new version's number, and does the same if a new version is invalid. Keeping only the name, with no card, was rejected: an abandoned change would hide a name for good, where staff could not see it or call it false.

**Cost.** Staff may accept a marked card while it is being changed. The change then comes as a correction.

**Test.** `a_guest_who_asked_not_to_be_disclosed_stays_hidden_while_she_changes_her_card_and_until_she_deletes_it` in `crates/lab/tests/desk/visitors_drafts.rs`.
