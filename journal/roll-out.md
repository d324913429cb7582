# Rolling out to a camp

## One code for many phones

A code admitted one device, so 200 phones meant 200 commands. It now has a count of places. Nothing else in the handshake changed: each phone still makes its own key, and gets its own certificate.

A code for many phones has a weakness that a single one lacks. If a stranger used a single code, its rightful owner was refused and said so. With 200 places nobody is refused, and a stranger who never links to
this shelter was on no list, so staff had no number to revoke. The shelter therefore stores each certificate before it sends it, and lists it at once. Staff can also end a code early.

## Versions, and when a device was last heard of

| option | why not, or why |
| --- | --- |
| A gossiped notice from each device | Not built. It would add 30,000 notices to a province's gossip, and a time in them would make each change daily |
| Versions in each hub's report for the overview | Not built. The devices that matter most cannot link, so their hubs' reports would never leave |
| **Only what a device sees for itself** | Chosen. Each end of a link sends its release once, in a message of 4 bytes before framing. A shelter also notes the writer and time of each update that it indexes |

The cost is that a far camp's phones have no version in the list. The notes are kept by the node, outside the replica, because no decision rests on them.
A shelter saves them every 15 minutes as part of a commit. Saving each change would rewrite a page of the store for nearly every update.

A beacon of another wire version could already be decrypted, since the encryption does not depend on the version. Its first field is the sender's number, so naming the sender needed no change to what is sent.

Tried against the build of `d0c3401`: its shelter and its phone were each named, and what each put on a drive was found at the new shelter. In the other direction, the old shelter refused one piece as false, called the drive damaged,
and did not show the new sighting. Giving drives a new version would improve that message, but the old release could then no longer fill a drive that a new one had used, which is the direction that saves data.

## Drives from the desk

The code for drives is in the command line, and talks to the device over its HTTP API. Moving it into the node would have meant a second way to do each step. Instead `floodline serve` gives the desk an object that runs the same code on a thread.

## Measured

`scripts/join-many` started 200 `floodline join` processes at once, on loopback, with a development build and a load average of over 120 on 32 cores. Its clock counts whole seconds.

| by then | seconds after the code was made |
| --- | --- |
| All 200 had joined. A further one was then refused | 1 |
| Each had started and logged a sighting, and the shelter listed all as in range | 9 |
| Every sighting was custodied, and could be read at the shelter | 20 |
