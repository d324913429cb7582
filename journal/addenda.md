# Notes on other districts' records

## The problem

In `fork --untidy --seed 73`, thousands of texts never left their camp, and "receipts" and "bookkeeping" took 44% of the bytes. We guessed that receipts were too large.
A temporary trace of every message showed otherwise. Receipts proper took 0.8%. The lab counts every notice as a receipt.

| of 900 MB | MB | what it was |
| --- | --- | --- |
| Notices of asks | 269 | Each of 33 shelters listed the texts that 256 of its records lacked. Every arrival made a new version, of 9 KB, which crossed the province ahead of all else |
| Single answers | 175 | 16,358 texts of about 400 characters, at 1,021 bytes each with the proof, flooded to ten devices each |
| Offers | 96 | Mostly of those answers, again at every pass |
| Receipts | 8 | |

All of that was *completion*: shelters asking for the notes that other districts had added to their records. It ranked above a bundle's first hand-over, so it took the passes whole.

## The options

- **Only rank completion last.** Texts would leave their camps, but a shelter completes 256 records in each round trip of four days or more, and has over 1,000.
- **Flood edits' bundles through the province**, with their segments. We estimated 8 MB for every device, and the worst camps' passes move 8.6 MB in the whole run.
- **Push each note under a label**, as for a waiting family. No foreign shelter knows which three camps hold the create.
- **Send each bundle's foreign texts to their district together (chosen).** It needs no asks, no receipts and no round trip.

## The design

A shelter that wrote a bundle of edits, or is charged with it, signs one *addendum* for each other district whose records are in it (`bodies/addenda.rs`). It is named by the bundle and the district, so copies from several shelters merge.
It follows the pushes' expected delays to that district, floods there, and lasts ten days. Asks remain as the repair for whatever is lost or sent to the wrong district.

- An edit to another district's record keeps its own signature in its bundle. That adds 40% to these bundles of edits, and takes an answer from 1,021 bytes to about 610.
- Completion ranks last, starts 48 hours after the summary, and waits while a backlog of addenda is arriving. A long list of such asks is replaced once a day.
- A device remembers which peers have an addendum, an unhurried answer or a label, and lists between camps are compressed.
- `Answerable` looks for each asked body once for each version of the ask, and not at every offer.

## What each step gained

Each column is one simulated run of the scenario above, without its reads and searches and with a third of its probes, in a development build. The changes within a step were not measured apart.

| | before | step 1 | step 2 |
| --- | --- | --- | --- |
| Texts that never left their camp, of 62,161 | 2,846 | 0 | 0 |
| Texts that never reached three shelters | 15,199 | 0 | 0 |
| Probes never opened, of 100 | 19 | 1 | 1 |
| Hours to open, median | 204 | 146 | 145 |
| Sampled records not whole at three shelters, of about 5,550 | 2,368 | 1,319 | 1,320 |
| Notices, MB | 281 | 75 | 67 |
| Bookkeeping, MB | 122 | 50 | 54 |
| Pushes with their offers, MB | 32 | 73 | 59 |
| Bytes for each flooded update | 40.4 | 20.9 | 20.5 |
| CPU minutes | 76 | 46 | 35 |

Step 1 is addenda, completion last, compressed lists and the memory of peers' copies. Step 2 ranks addenda above young spare copies, waits for their backlog, and adds `Answerable` and the memory of peers' labels.

Step 2 ranked addenda above a fresh bundle's first hand-over too, by mistake, which a story caught. They now rank below that.
Compressed lists also shifted the passes of the story `summaries-outrun-bodies` by a few bytes, and a sighting's small bundle then waited behind one that took the whole pass. Small bundles that lack custody now go first.

**A wrong guess.** Step 2 completed no more records. Remains were still 6.0 MB, where we expected 3. We put that down to notes that are written days before their record's create arrives, which were taken for their own district's.
They are now addressed to the creator's district. In step 1, saying that a load was already there also took a message each, 19 MB in all, so it is now an index in the reply to the offer.

## Whether the passes have room

They have almost none to spare. All that crosses the border of the largest district passes one camp, whose own district's vehicles move 18.8 MB there in 336 hours.
Summaries took 4.7 MB of that, and bundles about 2. The 14,458 notes that must cross take about 440 bytes each with their proofs, or 6.4 MB if each crosses once. Three vehicles share that camp, and each takes its own copy of what comes in, so it is up to 12.8 MB.
Summaries fill those passes until about hour 150, and the 10 MB that are left after that must also carry pushes and asks.

So we ran the scenario for 576 hours, by repeating its last 240 hours of passes, with notes addressed to their creator's district. All 100 probes opened, and the last after 324 hours. But 503 of 5,549 sampled records were still not whole at three shelters,
and `WholeAtThree` was the only clause broken. Lack of room does not fully explain that, and it was not traced. Two causes are likely. An addendum expires after ten days even if it has never had a turn, and what is then asked for costs several times as much.
And six shelters are listed in a district whose addenda never reach them. Keeping an addendum until it has been passed on is the first thing to try.

[A later trace](addenda-first-copies.md), with cores, found the road that is too small, and two further causes.

## Receipts among linked shelters

Every linked shelter soon has each light bundle, and signs a new receipt, which went to all the others. A shelter now withholds from other camps' shelters a receipt that adds only what is already settled (`gossip/redundancy.rs`).
It passes those on when a link opens, or when a holder is lost. A unit test holds the bytes among 40 shelters under five times those among 10. The figure for 400 real processes has not been measured again.

## Not done

Pushes keep their rank, which is below a bundle's first hand-over once that is four hours old. `valley-1000 --waiting` was not run.
