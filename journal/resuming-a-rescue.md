# Resuming a rescue

## The problem

A vehicle [refreshes a cache](rescuing-pockets.md) that its hub cannot serve. The refresh was one message, so one that was longer than what was left of a pass [never arrived](bugs/rescue-never-fits-in-a-pass.md).

Segments are resumed by their byte offset, since a segment never changes. A refresh changes at every pass: the vehicle's log has grown, the phone has written, or another vehicle has come.

## Options

| | outcome |
| --- | --- |
| Send a record's copy where that is shorter than its edits | Built. The story with 8,000 amounts needed 311 KB for one count. It does nothing for edits that are mostly new values |
| The vehicle keeps the refresh, and the phone keeps a prefix of it | Not built. Only the same vehicle could go on, and only if the phone had written and shown nothing meanwhile |
| Refresh to a cut partway through the vehicle's log | Not built. Each step would be on the disk, and outlast a restart. But it cannot serve a cache that needs copies, since a vehicle has those only as of its whole log |
| **Name the chunks of the refresh by their content (chosen)** | Each pass works the refresh out anew, and sends only the chunks that the phone lacks |

The last changes nothing in what a refresh means. The phone takes exactly the bytes that this vehicle computed for this request, so the rules for which refresh is safe stay as they were.

## How it works

The vehicle sorts the refresh's updates by record, encodes it, and cuts it with FastCDC into chunks of about 1 KB. It sends their 8-byte hashes, the phone answers with those that it lacks, and they follow in compressed batches of 8 KB. A cut contact wastes one batch.

In the story `rescue-is-resumed-by-another-truck`, a phone has missed about 200 KB of edits. Two trucks take turns with passes of 30 KB, while one count goes on changing. The earlier program never refreshes it.

## What it does not mend

- The chunks are in memory, since a phone that needs them has usually no room. A phone that restarts between every two passes still needs one pass that is long enough.
- If more of a phone's records change between two passes than one pass carries, it catches up only once that stops.
- A refresh of over 8 MB is not sent.
