# Erasure

## The problem

Nothing could be erased. A person's texts are on many devices, in bundles with other people's, under digests that writers have signed and receipts that others count on. Any rule that destroys is also a weapon for whoever steals a laptop. [docs/erasure.md](../docs/erasure.md) describes the result.

## How the ruling travels

| option | outcome |
| --- | --- |
| A field of the record, like a mark | Rejected. A phone that holds only a copy in transit never sees the record's fields. An old drive could bring the text before the field |
| **A notice about the membership** | Chosen. Those cross every link and drive before any record, reach every district, and are never evicted. Each device keeps about one order's worth for each step, for good |

## Who can make it final

A signature does not show whether a confirmation came before an undo. With two steps, a stolen shelter could confirm an order that another camp made by mistake and undid long ago. Times would settle that only by trusting clocks.
So there is a third step: a vehicle or another shelter *witnesses* the confirmation, unless it knows of an undo or of a revocation. Handhelds do not count, since a stolen shelter can enrol them. A thief who reaches a vehicle that has heard of the order and not yet of the undo still wins that race.

## Hiding

Every reply of the replica passes through `erasure/screen.rs`, and the desk, kiosk, web site, feeds and exports all read through replies. Its `match` has no wildcard, so a new kind of reply does not compile until it is screened.
The order names exact entries. Following links on each device was rejected: devices would disagree, and any phone could have anybody hidden by linking them to an erased person. Only a record's own create can make it a straggler.

## Destroying

| option | outcome |
| --- | --- |
| A key for each record, and destroying the key | Rejected. It does nothing for what is already stored, and every old disk and drive has the key |
| A check wherever a text is taken in | Rejected. There are ten kinds of copy, and caches, each with several ways in |
| **A wrapper of `Disk::put`** | Chosen. Every stored text passes through it, from any peer, drive or repair. Its `match` covers every table and kind of copy |

A destroyed text is an empty body, which verifies only on a device that has the final notice. The bundle keeps its range, so receipts, custody and the other texts' digests need no change. One digest covers all the long values of an update, which leaves [one case open](bugs/text-shared-with-another-guest-is-not-destroyed.md).
Summaries cannot be treated in the same way: a segment's signature and hash chain cover them whole.

## What the tests found

- **Deleted rows stayed in the store.** We first chose SQLite's `secure_delete = FAST`, which costs no writes, with a wipe of the free pages after each erasure. A scan of the decrypted files still found the marker 11 times after 1,000 marked keys were deleted.
  Our first guess was the gap in a rebalanced page, where SQLite leaves copies of moved rows. That is now zeroed as a page is folded in, and the count did not change. The 11 were in the unused tails of two overflow pages, which had been freed and used again.
  So `secure_delete` is `ON`, at the price of writing each freed page once more. A commit that is too large for the log frees pages without zeroing them, and the wipe is for those and for earlier releases' stores.
- **A short imported note outlived its erasure.** It is stored in a list, and a list of up to 160 characters is part of the summary. The documentation now says so.
- **The simulator shared the check of a bundle among devices,** so a device that had not heard of an erasure would have passed a tombstone on another's word. That check is no longer shared once a device knows of a final erasure.

## The checker

`floodline-lab hostile --erasures` adds people who are erased, and two clauses judge them. Four existing clauses were taught of erasure, each only for a record whose erasure a shelter was asked for:
`Intact` takes a tombstone for a body, `Eviction` lets a shelter drop a fetched text once two camps have ruled, `Coverage` does not expect a hidden record in a search, and `WholeAtThree` skips a record that a shelter calls erased in the end.
