# An edit to a record of which the device has no copy

## The problem

A handheld or a vehicle may edit a record that it does not hold. It must see its own write, and must never show a version that lacks an update in its past.
Anything that it has shown of others' may depend on that record, so its edit alone can be such a version.

The first design showed the edit as a partial record whenever that was provably safe. The proof was a *horizon*: for each device in the fleet, how far its writes had got
when the phone last showed something. A hub sent it ahead of every answer, and each phone stored two copies. It had these faults:

- The answer changed over time. An edit that had read as partial became "unavailable here" once the phone showed another's write. That failed `valley-1000 --sprawl`.
- One number for each device cannot describe a wiped device, which counts from the start again.
- It grew with the fleet, by about 4 bytes a device in each of two rows that were rewritten whole, and it went to every phone in a camp.

## Options

| option | outcome |
| --- | --- |
| Name every run of every device in the horizon | Rejected unbuilt. It mends only the second fault, and makes the third worse |
| Refuse the edit | Rejected unbuilt. A responder's edit is worth more than a read of it |
| Delete the horizon, but show a lone edit when a hub says that it has never heard of the record | Rejected. A lone phone is its own hub, so the answer would depend on whether it had ever kept a log, and a repair needed a flag of its own to make that safe |
| **Always answer "unavailable here", and list the device's own edits (chosen)** | The answer never changes until a copy comes, and needs no state about other devices |

The rule is one test in `client/read.rs`: a handheld or a vehicle does not show a record that has neither its create nor another device's update.
A shelter still does, since its index has its whole past. The cost is that more edits read as "unavailable here". Each is listed with its id, age and changes, so the reader learns no less than before.

## A phone with no room

A copy used to come in the same refresh as the updates to the phone's other records. If the whole did not fit, the phone stopped following its hub, and could then show nothing of the hub's.
It now declines the copies that it has not had before, follows the rest, and shows its hub's copy on each read. [One case](bugs/blind-edit-exception-is-wider.md) is left.

## The checker

It used to allow "unavailable here" only if the device had shown another's write since the record was created. It now allows it to any handheld or vehicle with no copy, within the same limits,
and rejects a view that has nothing but the device's own edits, which it used to accept.

Removing the horizon's messages shifted the timing of the story `blocked-in-the-next-camp`, so that its damage took other rows. A damaged phone then showed its own report from its intact cache,
though every disk that held the report was lost. The checker called that a broken session. The phone was right, so the checker now accepts such an answer if the device goes on to show that very write from its own disk.
