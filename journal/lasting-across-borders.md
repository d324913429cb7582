# Lasting copies across a border

**The problem.** Of 200 hostile district worlds (seeds 0 to 99, and 1000 to 1099 with `--large`), 17 ended with a write that had no lasting copies, or whose writer was never told.
The causes were found by printing each device's unsettled bundles, outbox and log at the end of a world. That was much quicker than shrinking the worlds.

## The causes, and the rule for each

| cause | rule | test |
| --- | --- | --- |
| A cut admits a later segment, the vector then counts the earlier one, and its bundle is declined for good | A receiver asks for the segment with the bundle. Segments are no longer exported for their bundles' sake | `exported-write-reaches-only-two-shelters` |
| A commuting phone handed its write in again on every trip, and forgot the last position | A hub awaits a write at every position that its log knows | `commuting-phone` |
| A posted phone's hub trusted receipts that would never be renewed | A write that is held only abroad is handed in again, and a device that changes district exports its unsettled bundles | `posted-keeper-brings-old-receipts` |
| A camp that only a border carrier served waited ten days | After a day without its own district's vehicles, it uses any | `camp-served-only-by-a-border-carrier` |
| Scores showed no way through camps of phones | After three days, an export is offered to every peer that travels | World 62 |
| A neighbour published a segment, so the ask went there | An ask also goes to its writer's district on the map, and its audience grows with the route | `an_ask_finds_a_body_whose_summary_a_neighbour_published` |
| Posted phones outvoted a small district's shelter, and its truck took the whole district into a neighbour | A vehicle learns only from shelters, and from phones whose own camp has none | `posted-phones-outnumber-a-small-district` |
| The only phone that crossed a border had dropped an edition | Such a phone uses transit, as a vehicle does | `walker-has-dropped-an-edition` |
| A lone laptop gave a border carrier its summaries and kept the text | A camp that cannot make three copies gives its bundles to any vehicle | `lone-laptop-meets-a-border-carrier` |

The first two rules and the first half of the third were built together, and mended 14 of the 17 worlds. The others were not measured alone, and no rule's cost in bytes was measured.

**Rejected without being built.** A segment could be stored outside the vector, so that it does not flood the district that takes its bundle. Receipts and the floor both assume that the vector has whatever is pledged.

**Wrong guesses.** A moved keeper at first left its bundles to its old camp. Its own writes were among them, and it never heard of them again.
Dropping the export of segments altogether also left a lone publisher with no witness in a short contact. So a district that needs its neighbours still gives them the segments that no edition covers.

## Sweeps

| build | new worlds | failed |
| --- | --- | --- |
| The first six rules, with builds changing during the sweep (from seeds 2000 and 3000, with fetches) | 366 | 10 |
| All the rules (from seeds 4000 and 5000) | 402 | 2 |

## Three later causes

**A segment that has lost its bundles.** A write with no long text is whole in its segment, but a published segment crosses a border only with a bundle, and those can all go with the hub's disk (worlds 4051, 5007 and 940050).
A shelter or a truck that cannot count on its district now makes one empty bundle for such a segment, once it has held it for four days and knows of no receipt. The test is `summary-without-its-bundle`.
Offering the segment alone was rejected, because a receiver's vector may count it already.

**A first body that comes after the summaries.** A shelter decided only once whether it must hold a record whole, so a later third holder of the first body never asked for the others (world 12131).
It now waits five days for a first body from its own district, and looks again when a bundle comes late or from abroad. We built that second half first, and it did not heal the world. Its test is `first-body-comes-late-from-abroad`.

**Small phones.** [They have their own entry](small-devices-at-borders.md).
