# Streams that have ended

## The problem

Each run of a hub starts a new stream, so that a disk which has been put back can never reuse a position. A version vector has an entry for
each stream, and a contact began with a whole vector in each direction. Every restart of a hub therefore added 6 to 9 bytes to every later
contact in the fleet. In a district of 100 camps whose hubs restart daily, that is an estimated 15 KB each way after three weeks, and it never stops growing.

## The options

Only the last was built. The others were weighed on paper, except the first, which [had been tried](bugs/vectors-grow-with-restarts.md).

| option | why not |
| --- | --- |
| A hub goes on with its old stream | It lost data when a disk was put back |
| A signed notice says that a stream ends at a position, and every vector drops it | The hub that would sign it may be on an old disk, or lost. A later position can then turn up, and every comparison of vectors needs a rule for that. Each device must also keep the table of ends, which is as large as the entries that it replaces |
| Send only the frontier, which implies the rest | A receiver that lacks the frontier's slices cannot tell what they imply, and that is the usual case in a pass |
| Send each device's latest stream, and a hash of its earlier ones | With daily restarts the latest stream is usually new to one side, which then cannot check the hash |
| Reconcile the two vectors with an invertible Bloom lookup table | It costs about 48 bytes for each entry that differs, against 8 for listing one, and every live stream differs |
| **List the streams that grew in the last three days, and give a count and a fingerprint for the rest** | Chosen |

The receiver takes that many of its own longest-quiet streams, and uses them only if the fingerprint matches. Otherwise it asks for the whole
vector, which costs one round trip. No device has to agree that a stream has ended, and a wrong clock can cost only that round trip.

Our first version had the receiver choose by the dates in the streams. That cannot work: a lone phone's stream has no date, and a
handheld keeps none for what is below its floor. The order of arrival in the receiver's own log serves in both cases.

## What it gains

The bookkeeping that a truck counts in one pass which brings one new sighting, five days after a laptop's restarts
(`crates/lab/tests/lab/ended_streams.rs`, in the simulator):

| restarts | 20 | 63 | 80 | 240 |
| --- | --- | --- | --- | --- |
| bytes | 311 | 569 | 199 | 200 |

The first two are below the 64 quiet streams at which a vector is abridged, so they show the old growth: 6 bytes a restart in this small fleet.

## What it does not change

A vector in memory and on disk still has every stream, since old slices and receipts name them. So do a member's subscription, inside
its camp, and a shelter's answer to a search. A shelter also keeps one row for each slice, and each run makes at least one slice.
How often the fallback is needed in a large fleet has not been measured.
