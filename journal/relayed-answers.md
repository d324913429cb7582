# Sharing a relay among askers

An answer floods towards its asker for as long as the ask is up. Relays used to keep each one for all that time, so [one absent asker could block a road](bugs/answers-meet-head-on.md).

## The rules

They are in `bodies/relay_share.rs`, and apply to phones and vehicles. A shelter keeps every text. A *flow* is one asker's answers of one priority.

| rule | why |
| --- | --- |
| Other devices' answers get a quarter of the disk, and 1 MB of memory on a small device of a divided fleet | They used to push out names and segments |
| An answer stays until another needs its room | The peer that took it may have been going the wrong way |
| It makes way once a peer has taken it, or after two days | A relay can then pass on a new load at each contact, and not one in each round trip |
| One that has made way does not displace others for that reason, unless its flow has nothing here | Holders offer the same answers in the same order at every contact. A restart forgets this, which costs only time |
| A flow gives way to one that has under a quarter of its bytes. Asks that nobody is waiting for count sixteen times | Every asker gets some room, and people get most. Strict priority would let an absent person starve the shelters |
| A text that is asked for is dropped only with a proof of custody | It goes through [the one rule for drops](one-rule-for-drops.md) |
| A flow may have only as many bytes without that proof as it leaves to the others | Those cannot make way. A relay takes such a text again when it is offered with a proof |

## The proof of custody

Receipts stay in their district, and are too large to send with each text. So a holder signs a list of the devices whose receipts it has, and that travels with the text.
No mark rests on it. A false one lets a relay drop a copy that the signer could as well have withheld.

The proof follows the compressed text, and is stored in a row of its own. Inside the compressed bytes, two holders' different signatures would have spoilt a transfer that one began and the other finished.

## What it costs

- An answer is about 70 bytes longer, and is acknowledged. A relay stores one more row for it. Pushed texts carry no proof.
- A relay carries at most a quarter of its disk in one trip, where it could carry over half.
- A text that is fetched before it is custodied may cross a link twice.
