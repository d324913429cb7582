# Overload

## The problem

At 900,000 updates a day `check` failed, camps with no laptop never found some sightings, and the simulator spent most of its time in one function. A full-size run takes half an hour, so we
mostly used `valley-1000` with a tenth of the records, updates, disks and radio. That is harsher than the real thing, since notices and signatures do not shrink, and it showed the faults sooner.

## What we found

**Handhelds kept every slice until its bodies were safe.** Under load bodies are days behind summaries, so every keeper filled with other camps' slices. A full keeper makes its hub seal each write into a slice of its own,
which costs the whole valley ten times the bytes. Putting each shelter's vector in its receipt would have told keepers more, at about 600 bytes a notice. But a receipt implies it already: what a shelter places depends on all
that it has. So a slice may go once three shelters' receipts imply it (`sheltered.rs`), unless the device holds bodies of it.

That brought a fault of its own. A new hub could skip a slice whose parcel only a keeper held, and the parcel then never left. Such a keeper now goes to the vehicles itself after a day.

**Members crowded out their hub.** Each one with a stuck write or a parcel links to the vehicle itself, and was sent every notice. In one camp of 46, every pass for 300 hours was full and brought the hub almost nothing.
We traced that to these links by reading, and a story shows the effect. Now the vehicle serves the hub first, and then three members at a time (`exchange/turns.rs`).

**Names were forgotten within the pass that brought them.** A squeezed hub kept 4% of its disk for names, and one full pass can bring 7%. It now keeps 10%.

**Receipts and homeless parcels waited behind summaries**, for up to three passes in four. Notices now go once a contact has lasted 5 seconds, and a parcel that no shelter has after 12 hours may take 1.5 MB ahead of
summaries. Far custody on `--whole` was 2.11 before the bodies' ranking changed, 1.15 after it, and 1.08 with all of this. Those were three different schedules of passes, so the steps are only roughly comparable.

**Weighing parcels** asked every holder's receipt about every parcel, at every offer. It now takes one census for each stream, and passes over what the camp already has three copies of.

## A rescue that cut a camp off from its hub

At 900,000 a day, camps with no laptop came to miss 207 of 4,103 probes, having found them all a few commits before. We guessed that a new table took the names' room, or that the rule for a congested radio held
the answers back. A trace of the hubs showed neither: the names had come, and stayed for a day. The handheld that asked was not being answered at all.

A member that has edited a record blind [asks a vehicle](rescuing-pockets.md) for a copy after 12 hours, which in such a camp is routine. The vehicle brings the whole pocket up to its own log. If the pass is too short for the hub
to get all of that log, the pocket is then ahead of the hub, which can neither answer it nor place its writes. After 12 hours of that the member asks a vehicle again, and is put ahead again. Its writes wait on the hub and fill it,
and one keeper after another takes over. Nothing in those commits had made this, so the clean run before them was probably luck in who was served in a pass's last ten seconds.

| | outcome |
| --- | --- |
| Rescue the pocket only as far as the hub's vector | The vehicle would have to make records as of a vector that is not its own. Not built |
| Give a member that its hub cannot serve bare names | It leaves the writes stuck, and a name could be older than what the member has shown. Not built |
| **A vehicle rescues nobody while it still has summaries for the hub (chosen)** | The copy comes a pass or a few later. `mended/rescued-ahead-of-its-hub.story` |

At `8c26674`, those camps find all 4,103 probes at 900,000 a day, at a p95 ratio of 1.11, and the run passes `check`. They find all at 1,500,000 and with short passes too.

## What is still so

- A handheld must keep a slice until it hears that three shelters have it. Once that backlog outgrows its disk, as it does in the tenth-size valley at 90,000 a day, keepers fill all the same. The hub then appoints one member
  after another, and seals write by write. At hour 144 of that run, 332 of 352 keepers and hubs were full, and we did not play it to its end.
- A camp with no laptop lists only the last 160,000 names or so when it is short of room. Older ones take a search that rides out.
- The simulator's time and memory have no one large part left. At 200,000 a day it took 1.7 ms a write on a busy machine, and signatures, name searches and compression were a fifth, a sixth and a tenth of a similar run.
