# Writing from a stranger's phone

**The problem.** Another device's browser could search the kiosk but not write, because staff may sign in only on the device itself.
Most people in a camp have a phone, and none of them has Floodline.

## What the browser is allowed to be

| option | why not, or why |
| --- | --- |
| Staff sign in over the Wi-Fi | The desk is plain HTTP, so a password or a cookie could be copied. HTTPS needs a certificate authority on each phone |
| The replica as WebAssembly | A trial build ran, but a browser cannot broadcast or accept a link, and may clear its storage. It could not count as a disk |
| **Forms whose results staff accept** | Chosen. The browser holds no secret and gets no data, and a person stands between the public and the replicated log |

## Opening the page out of range

Service workers and the Cache API need HTTPS. The ordinary HTTP cache and IndexedDB do not. So the page has a `max-age` of a year, and is one file
with its style, script and four languages inside, since a cache may evict separate files separately. The content security policy names the style and the script by hash.
Each time the page opens, it revalidates its own copy in the background, so an upgrade reaches a phone on its second visit.

Fluent is formatted on the shelter, and the page gets plain strings. No message needs a number or a name, so the browser needs no Fluent library.

## Counting once

There are two places where a repeat could make two records.

- **Phone to tray.** A draft has a random key and a version number. The shelter remembers the latest version of the last 50,000 drafts, written in the same commit as the item.
  The answer to a repeat is the same whether staff accepted it, discarded it or have not looked, so it discloses nothing.
- **Tray to log.** The record and the tray are changed in separate commits. The first *Accept* stores a retry key and the name of the member of staff with the item, and any later one repeats exactly that write.
  The name is needed because the record's history has it, and the device refuses a used key with other contents.

## When was she safe?

A draft can wait for days, and then for hours in the tray. Dated by its acceptance, Monday's "I am safe" would outrank Tuesday's "injured".
A phone's time of day is not trusted, so it sends only how long the draft has waited. The shelter subtracts that from its own clock, and stores the result as `seen_at`.

## One identity, and an order of versions

At first each version of a draft had a key of its own, a change was held only in its form, and the phone dropped a draft once it was answered for. Each case of a lost answer was then handled by itself, and several were wrong.

Now a draft has one key from its first keystroke. *Send*, *Change* and *Delete* each raise its version, and a withdrawal is a version with no contents. `tray::receive` keeps the highest version, and a backup's tray is merged by the same order.
The phone keeps the contents until the shelter says that the version is closed, and sends it again if the shelter says that it is absent.

| choice | reason |
| --- | --- |
| The tray is not replicated | Anybody on the Wi-Fi could then fill every disk of the fleet, with nobody having read a word |
| *Change* withdraws the earlier version at once | The change may be a mark of "do not disclose". The price is that a change which is never sent leaves nothing in the tray, as the phone says |
| A draft is bound to a camp, and not to a laptop | A replacement laptop must get it with no question |
| The kept copy is not shown, and cannot be changed | Phones are passed round |
| A restore sets the tray's rows down for the desk to merge | The node, which restores, need not know the order of versions |

**Cost.** The browser holds personal data for longer. An open page makes one more request every 15 seconds while it has something in the tray. A backup grows by the tray and by a row for each remembered draft, and is written whole at each fill after a change. None of these was measured.

## A full tray refuses

Dropping the oldest item would let a flood of nonsense erase real reports whose phones have left. A refusal leaves each new draft on its phone.
Each address's allowance [falls as the tray fills](bugs/one-stranger-fills-the-tray.md).
