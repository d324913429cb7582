# A phone between two carriers lost notes

Status: fixed

**How it showed.** In one story a phone was full for a few minutes, dropped every addendum, and was not offered any again for three days. In another it passed notes towards a lost truck, and declined them for 20 days after the route had turned round. Both are from runs traced by an independent tester, a model.

**Cause.** A full disk dropped all addenda at once. A giver trusted for 72 hours that a peer still had what it had taken. And a relay's memory of having passed an addendum on outlived the route.

**Fix.** A full device drops only as many as keep it full. A hand-over stops counting once that carrier is further from the district than the giver is, or says that it has dropped its copy. A device that wants an addendum again says `Withdrawn` to each peer that knew it to have one.

**Cost.** About 12 bytes for each dropped addendum and giver. The message is an old one, which 0.3.0 ignores here. A restart forgets what was dropped, and the giver's 72 hours then apply.

**Test.** The stories `briefly-full-relay-drops-every-note` and `relay-refuses-a-note-that-it-sent-the-wrong-way`, and `a_carrier_that_is_only_just_full_drops_only_as_many_notes_as_it_must`.
