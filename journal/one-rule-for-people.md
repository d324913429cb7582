# One rule for which entries are one person

## The problem

Testers found about twenty wrong answers around erasures and twin imports. An erasure lifted a mark, took another family's report, or missed a copy of its person. A death on one copy of a guest did not reach the other.
They had two causes. The desk read records only after the erasure screen. And four places each decided who is one person: the desk's graph, the screen's test for a straggler, the pairing of listed twins, and a comparison of rows in the totals.

## Where the rule lives

| option | outcome |
| --- | --- |
| The desk checks an order, and hides stragglers | Rejected. The API, the feed and the command line do not pass through the desk |
| The screen learns each missing case: a second link, a verdict on a sibling entry, a copy | Rejected on paper. Whether a verdict frees a sighting depends on which tie gives way, and that is the desk's whole rule |
| The device keeps a set of hidden entries, and updates it as the log grows | Not built. Any verdict anywhere in a case can change the set, and it would be one more derived state to save with the log |
| **`floodline_api::People`, which the desk and the replica both call** | Chosen. It is a pure function of each entry's ties |

The replica sorts people only when an entry's own links lead to an erased entry. With no erasure it does nothing, and otherwise it reads the small records that a sighting was logged from.

Copies of a guest are known by keys that are made from their rows' marks. A final erasure destroys those marks, so an order carries the keys among its traces. Release 0.3.0 treats a guest's traces as opaque, so no format changed.
A visitor's draft key could not go there: 0.3.0 refuses to confirm an order whose record has a trace that it cannot derive. That key is found through the index of links, which never forgets a link.

## What an erased entry keeps

The desk reads through `Request::Unscreened`, which the HTTP API has no route for. `Graph::get` and `Graph::shown` never give an erased entry, so a page must ask for `Graph::known` to see one.
Unscreened reads were not enough, since a final erasure stripped the verdicts and the mark. It now spares them, with the import key and a record's age and sex. All of those are in the signed log in any case.
Sparing a guest's age would mean rewriting the value that also holds their name. That was not done, so the mark of a destroyed guest covers more namesakes than it did, and never fewer.

## Wrong guesses

- **Joining twins by every shared key** would have merged two namesakes of one age whose rows changed places between two versions of a file. A shared row now outranks a shared field name. That [was not enough](bugs/namesakes-are-paired-crosswise.md) for real files.
- **Putting every copy on a person's page** would have shown each guest of a twin roster twice, and a mark would have been written on the spare copy, which puts it on the lists. A spare copy that nobody has used is left out.
- **The desk needed only the records to pair copies.** The seeded test `random_erasures.rs` found that a namesake lost their protection when an erasure took two copies of a guest. The keys had gone with the marks. The desk now also takes them from the order.

## Cost

These are the laptop's processor times, from three alternate runs of each program on a busy 32-core machine. The old program is a release build of 0.3.0, and the new one an optimised development build, which counts against it.

| request | before | after |
| --- | --- | --- |
| A kiosk search for a person with 1,000 sightings | 35.0, 28.1, 28.0 s | 0.97, 0.82, 0.80 s |
| The first totals on that laptop | 0.93, 1.58, 0.49 s | 0.28, 0.28, 0.22 s |
| Listing 250 linked sightings while an erasure stands | 6.4, 7.3, 5.4 ms | 10.4, 6.7, 6.0 ms |
| Reading a roster of 600 imported guests, one of them erased | 8.0, 9.2, 7.3 ms | 13.0, 10.0, 8.8 ms |

Sorting entries into people now takes about linear time, and is done once for each graph. Deciding a person's latest news, in `news/order.rs`, still compares each two of their accounts.
