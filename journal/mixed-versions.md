# Mixed versions

## The problem

The wire version went from 7 to 17 in five days, and any two versions refused each other, in beacons and in links. Upgrading a hub first, as the docs advised, split its camp, and an old truck
carried neither a new sighting nor a revocation. Four thousand phones cannot be upgraded at once in a flood. Whatever the first tolerant release cannot tolerate, it never will, so the rules had to be
complete in 0.3.0. [docs/formats.md](../docs/formats.md) has the result.

Only the chosen options were built. The others were weighed by reading the code, so they have no figures.

## What two versions speak

| option | outcome |
| --- | --- |
| One small exchange of offers and wants, frozen, beside the main protocol | The first plan. It needs others' whole writes in one table, which was not built. As a second protocol that runs only in mixed fleets, it would be the least tested code on the worst day. It would also not let an old phone be a member of a new hub |
| Tagged fields in every message, as in protobuf | It rewrites 139 kinds of message, and adds a byte or more to each field, where a summary costs about 20. Ignoring an unknown field is also not safe in a protocol where a message can be a promise |
| **Freeze all of version 18, and speak the lower of the two versions** | Chosen. A mixed fleet runs the code that everything else tests, and loses nothing but new features |

The price is that every later release must keep all 139 kinds of message. Merging the exchanges can still simplify a later version, but can no longer delete the old code.

## Binding the version

The dialler sends its first Noise message before it has heard its peer, so the usual place, the prologue, can hold only one of the two versions.

| option | cost |
| --- | --- |
| Wait for the peer's byte, and put both in the prologue | One more round trip in a pass that may last 200 ms |
| Repeat the version in each handshake payload | Two bytes a link, which also moves every story that cuts a link at an exact byte |
| **A second pre-shared key of the two bytes (`psk2`)** | Chosen. Both ends know both bytes by the second message. It adds no byte and no round trip |

A beacon's version byte is not authenticated, and decides nothing but whether a sender from before 0.3.0 is named.

## How signed formats grow

A trailing extension on each format was the obvious design. It fails for writes: a segment's coder takes an update apart and a core signs its fields, so unknown bytes would need a place in both coders and in every
row. But an update is already a list of named, signed fields, and a name that ends in `/~device` is already hidden from clients. So a write's extension is such a field, and no stored byte changed.

Trailing bytes also fail for notices, since several contents already end in an optional field. One new topic with opaque content covers rulings, receipts and certificates alike, because a notice can name what it extends.

An extension is identified by the wire version that introduced it, and not by a registry of names. "Unknown" is then one comparison. An upgrade ends the doubt with no migration, and a new hub can tell what its old member
cannot read from the link's version alone.

## Who may close a kiosk

Any phone can set a mark, so any phone's write must be able to carry a concealing extension. A stolen phone can therefore close every kiosk, even when no later release exists.
Requiring a shelter's notice first would stop that, but would show a person whom an upgraded phone had marked before any shelter was upgraded. Showing the wrong person cannot be undone, and staff can
overrule a closed kiosk, so the rule fails closed. An overruling covers only what has come so far. Otherwise a thief could have staff accept version 19 before the real one arrived.

## A wrong guess

The rehearsal's build was to extend every write. An edit replaces only the values of the fields that it rewrites, so one extension field on every edit of a roster would keep a value for each guest.
It extends only creates, and the docs tell a later release to name an edit's extension after the field that it describes.

## Golden bytes

Writing samples of 139 kinds of message by hand would miss nested variants, and recording real traffic would miss the rare messages. The `golden` crate is a deserializer that draws values at random, and keeps those that
reach a new struct or variant. Bytes alone do not show two integers changing places, so each sample is kept below the names of its fields. Signed values are made with fixed keys and are only verified, because the output
of the compressor may change with its library.

## What was checked

| check | result |
| --- | --- |
| `creek` on real processes of two builds, beside a control | The same time to find, and both pass `check`. [docs/upgrading.md](../docs/upgrading.md#rehearsing-an-upgrade) has the figures |
| `hostile --mixed-versions`: 150 worlds with `--erasures`, 40 with `--harsh`, 40 with `--patchy`, and 16 with `--districts --thin-links` | None broke a promise |
| `mixed-versions.story`, with links that refuse another version as they used to | It breaks six clauses |
| The golden bytes, with two one-byte fields of `Offer` exchanged, and with a signature's purpose changed | Each fails its test |
| Three plain processes of two builds, over TCP and by drive | The older ones find the newer one's sighting, and ask for an upgrade |

The first sampler drew 40,000 messages by chance alone, and missed three variants that lie four enums deep. It now repeats a draw with each variant that the draw passed by.
