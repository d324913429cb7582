# A record that another district edited was never whole

Status: fixed

**How it showed.** `fork --seed 3`, simulated at `003887e9` and at `53852a6c`, breaks `WholeAtThree` for one of 4,706 sampled records. A phone of another district set a long field of it at hour 38, and at hour 336 no shelter had the record whole. No other clause is broken.

**Cause.** We traced the run. The edit was made at the far end of the longest valley, and was placed at hour 129, once its past had come. Its addendum was made at hour 137, and went the wrong way, to the valley's last camp.
A phone of the record's district had been posted to that camp at hour 32. In the moments before it joined, it told the shelter that it was in that district, so the shelter advertised a delay of 10 hours where the true one was about 100.
An entry worsens by only 0.15 hours an hour, so the camp drew every addendum and push for that district for the rest of the run. The record's shelters asked at hour 299, and the answer was one hop from them when the run ended.

**Fix.** A camp learns the way to a district only from a phone that has come before, as a walker has and a newcomer has not. A phone forgets its routes when it changes district.

**A second cause.** With that fix the run still broke the clause for the same record. We did not trace it again, but its passes show why. The way with the fewest hand-overs is by two drones, which passed the camps that mattered only every few days, while the trucks could have brought the note in 76 hours.
A camp that is two or more carriers from the district now gives a copy to its other vehicles too, with the room that is left in their passes. They hand it only to camps that are nearer than themselves, so it does not flood. The run then passes every clause, in a build that also had other changes to placing writes.

**A wrong guess.** We expected [routes that follow their next hop](../addenda.md) to mend it. They do not, since the newcomer never gives its word again, and the story fails with only that rule.

**Test.** The stories `posted-phone-draws-notes-away` and `note-waits-for-a-rare-drone`, and `a_camp_learns_the_way_to_a_district_from_a_walker_but_not_from_a_newcomer`.
