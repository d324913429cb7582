# Writes stay unmarked when a crew and half the load move every day

Status: open

**How it showed.** At hour 336 of `fork --migrate`, 1,923 of 199,903 writes had not been called lasting, and the check's `Running` clause failed. Every write did have its lasting copies.
Before [strays](../strays.md) were left to their writers' hubs, 36,291 were unmarked, and 7,924 were short of copies.

**Cause.** We followed only the check's one example. It was written in a camp that a crew was visiting, by a phone that never left. Phones of the crew took copies with them, and six shelters of two other districts stored it.
Receipts stay in their district, so the writer heard of none of those. At home, only its own camp's laptop ever stored the text. We did not find out why. That camp had a share of half the province's load for a day, so its passes may never have had room.

**Fix.** None has been tried. The hub could [send for the receipts](posted-phone-cannot-release.md), if it knew the positions that the write was given abroad.

**Test.** No story reproduces it. `floodline-lab check` fails on the benchmark's `fork --migrate`, seed 1.
