# Writes stay unmarked when a crew and half the load move every day

Status: open

**How it showed.** At hour 336 of `fork --migrate`, 1,923 of 199,903 writes had not been called lasting, and the check's `Running` clause failed. Every write did have its lasting copies.
Before [strays](../strays.md) were left to their writers' hubs, 36,291 were unmarked, and 7,924 were short of copies.

**Cause.** We followed only the check's one example. It was written in a camp that a crew was visiting, by a phone that never left. Phones of the crew took copies with them, and six shelters of two other districts stored it.
Receipts stay in their district, so the writer heard of none of those. At home, only its own camp's laptop ever stored the text. We did not find out why. That camp had a share of half the province's load for a day, so its passes may never have had room.

**Fix.** In part. A write now [has one position](../one-position-for-a-write.md), and a hub sends for the receipts of positions that were given elsewhere. On seeds 1 and 3 every write is then called lasting, and on seed 2 all but 705.
The check's example there was written by a posted phone, and placed in the district that it was visiting. Three shelters there had it by hour 76, and its writer still called it custodied at hour 336. We did not find out why their receipts never marked it.

**Test.** No story reproduces it. `floodline-lab check` fails on the benchmark's `fork --migrate`, seed 2.
