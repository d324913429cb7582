# A second copy is never handed over again once the truck that took it is destroyed

Status: fixed

**How it showed.** Once the checker followed second copies, two stories that had passed broke `Remade`: eight texts were on a phone, and reached no shelter.

**Cause.** The holder kept its copy back if any vehicle or shelter had given a receipt for the text, and a destroyed truck's receipt stays until somebody declares it lost.

**Fix.** Until the write is custodied, the holder gives it to each vehicle or shelter that does not itself have the text.

**Cost.** More repeated positions for a missing writer's writes. This was not measured.

**Test.** The stories `full-camp-copies-the-summary` and `wiped-writer-stays-in-a-full-camp`.
