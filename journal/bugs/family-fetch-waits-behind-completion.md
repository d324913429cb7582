# A family's fetch waits behind the shelters' own asks

Status: fixed

**How it showed.** In a long simulated run, over 9,000 texts were asked for at once, and at most 4% of them by people. How much that delayed people's fetches
was not measured.

**Cause.** A shelter asked for the rest of a record just as a person does, and `answers_for` offered all answers in the order of their ids.

**Fix.** A notice of asks says which texts nobody is waiting for. Their answers have the urgency `Completion`, which comes after `Asked`. Within each urgency, askers take turns.
A notice lists at most 4,096 texts of each kind, and records take turns in it. Before, a few large rosters could have taken it over the size that peers accept.

**Cost.** A notice with such asks has one more byte for each text. A record that lacks over 4,096 texts takes more than one round trip.

**Test.** `answers_go_to_people_first_and_to_each_asker_in_turn`.
