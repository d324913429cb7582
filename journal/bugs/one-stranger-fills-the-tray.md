# A stranger with twenty addresses fills the tray

Status: not a bug, but [a limit of the model](../../docs/threat-model.md#limits-of-the-model)

**How it showed.** It was a documented limit. Real visitors were then refused until staff had cleared the tray.

**Cause.** Each address could have 50 of the 1,000 places, however few were left.

**Fix.** In part. The allowance falls to 1 as the tray fills, so it takes 356 addresses, more than a /24 network has. Staff are shown cards from each address in turn. The cost is that a busy tray takes fewer drafts from one family's phone at a time.

**Why no guard can fix the rest.** Visitors have no identity but their address, so a stranger who sends one draft from each of 1,000 addresses sends what 1,000 visitors would. At the next draft, a bounded tray must refuse it or drop one that it has called handed in.
P87 forbids dropping, which in the second case would lose a real report. A larger bound only moves the number. Telling the cases apart needs a new feature, such as a code that staff give to each visitor.

**Test.** `a_stranger_with_many_addresses_neither_shuts_a_visitor_out_nor_buries_her` in `crates/desk/src/tray/tests.rs`. `limit_a_stranger_with_any_number_of_addresses_leaves_a_place_for_a_visitor`, beside it, is expected to fail.
