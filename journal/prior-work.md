# What we took from earlier systems

The family of design was fixed from the start: store, carry and forward, with an encounter-history score. These are the
ideas that we took from that literature, and the ones that the link budget made us leave.

| work | its idea | what we took | what we left, and why |
| --- | --- | --- | --- |
| **Bayou** (Petersen and others, 1997) | Each replica keeps a log, and sends a peer what its version vector lacks, in log order. Any prefix of that transfer is consistent | The whole of `exchange/summaries.rs`. Sending in the sender's order gives causal order with no dependency list on each update, and a cut anywhere is harmless. Also the omitted prefix: a small device drops the bottom of its log and remembers a vector (`log/floor.rs`) | A primary that commits, and rolling writes back to reorder them. No device is reachable enough to be the primary, so our updates commute |
| **PRACTI** (Belaramani and others, 2006) | Invalidations travel in causal order, bodies travel in any order, and a node keeps only an interest set precise | The split of an update into summary and body. The pocket is an interest set: it is exact as of a vector, and a refresh says what changed inside it and only how far the world moved outside it | Imprecise invalidations as a general mechanism. Only a hub and its members need them, and one vector does it |
| **PRoPHET** (RFC 6693) | A delivery predictability for each destination: raised at an encounter, aged, and passed on transitively. Version 2 discounts encounters that come close together | `score.rs` | Devices as destinations: that is 4,100 entries to swap at every contact, so ours are camps. Its ageing, which is meant for minutes. Its habit of dropping the oldest bundle when full |
| **MaxProp** (Burgess and others, 2006) | Flood acknowledgements to clear buffers, and send the bundles that have travelled least first | Receipts flood, as ranges. Within one urgency, the parcel with the fewest copies goes first | Path costs over the whole graph of meetings. A parcel has no one destination to find a path to |
| **Spray and wait** (Spyropoulos and others, 2005) | Hand out a fixed number of copies, then deliver only directly | It is `--policy spray`, for comparison. Vehicles deliver directly under our own policy too | The fixed number: it is too many for a camp whose passes are full, and too few for one whose first carriers park for two days |
| **Delegation forwarding** (Erramilli and others, 2008) | Give a copy only to a carrier better than every one so far, which makes the number of copies grow slowly | The rule for every copy after the first (`cargo/routing.rs`) | Using it for the first copy too. With passes 2 to 12 hours apart, any carrier beats waiting |
| **Message ferrying** (Zhao, Ammar and Zegura, 2004) | A few nodes do the moving, and each cluster meets them through a gateway | Roles. A camp meets a vehicle through one hub, and vehicles carry without indexing | Planning the ferries' routes. Drivers go where the flood sends them; we only show which camps most need a visit |

None of them has a budget of 20 bytes an update, so none of their formats would do. That part is in
[the log](streams-and-slices.md).
