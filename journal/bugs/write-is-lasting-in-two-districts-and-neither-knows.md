# Posted phones' writes were never called lasting when only links remained

Status: fixed

**How it showed.** In two random runs by an independent tester, a model, 57 and 30 writes were not called lasting after two days of links, though their texts were at three laptops. We generated stories of seven camps, postings and a headquarters that end with two days of links. All twelve left 20 to 138 of about 300 writes *custodied*, and one shrank to a write and a move.

**Cause.** A phone that moves just after a write brings its segment whole into the other district. The headquarters then spreads the bundle in both districts, and stops at three shelters. Neither district hears the other's receipts, so each counts fewer. The hub did not ask for foreign receipts, since it asks only about bundles that it lacks. Our first guess was that the same eight writes were asked about for ever. That could happen too.

**Fix.** A hub also asks a headquarters about its members' unsettled writes whose bundles it holds. Each question takes a different sample, with an equal share for each stream.

**Cost.** An online hub with unsettled writes sends about 100 bytes more at each review, which is every half hour or at a new link.

**Test.** The story `write-is-lasting-in-two-districts-and-neither-knows`, and `every_unsettled_write_is_asked_about_in_its_turn`. Ten of the generated stories were played again, and left no write unmarked.
