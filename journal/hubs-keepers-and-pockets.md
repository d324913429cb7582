# What a handheld holds

## The problem

A handheld has 64 MB, and the valley's summaries alone are more than that. Yet it must keep the records that it wrote
readable when it is alone, and once it has shown any update, none of those records may read older than that update
depends on.

## Options

**Every handheld follows the log.** This is the simplest to get right: one protocol, and every read is local. We wanted
it. But a camp shares 2 Mbps. A pass that brings 2 MB to a camp of 200 would then take 200 × 2 MB = 27 minutes of the camp's
radio, and until its copy had come a handheld could not be shown anything newer by the laptop either. Custody in 2 minutes would
queue behind that. Rejected by that arithmetic.

**Handhelds hold nothing, and ask.** Then a responder out of range cannot read her own report.

**A pocket (chosen).** A handheld keeps only the records that it wrote, exactly as of one vector. It subscribes to
them at the hub, and every answer from the hub follows a refresh of the pocket. Three devices in each camp, the hub and two
*keepers*, follow the log. In `valley-1000` all the camps together move 7.0 GB in 14 days, which is 0.05% of what their radios could.

## Decisions inside that

**A refresh is updates, not states.** States would be idempotent, which is attractive. But a handheld hub has no copy of most
old records, and can still pass on what changed in them. So the pocket applies each update exactly once, by vector
(`Log::since`), and copies are only for starting to keep a record.

**Records keep no version vector.** One for each record would make every merge idempotent and remove that care. It would also grow with
every restart of every editor, for ever. A version is instead a count and a sum of hashes: 100 bytes hold a record that 100,000
devices have edited (`a_record_does_not_grow_with_its_edits`).

**A member is shown only what is on three disks.** Its next write depends on what it saw, and it holds none of that.
If the hub and the other writer were lost, that write could never be shown. So the hub holds each answer back until its keepers
have confirmed the log that it rests on. That is normally one round trip. After a pass it can be half a minute, and the member then
answers from its pocket after 3 seconds.

**Only hubs and vehicles beacon.** Electing the best of 200 would need 200 beacons. Instead a device that hears no hub waits, for
longer the worse a hub it would make, and then claims the job. Nothing promised depends on there being only one. A member beacons
only as a [repeater](repeaters.md), and then with its hub's beacon.

**A camp with no laptop** has the same code with a smaller index. Where the keeper has had to forget a record, a name that passed by
is still listed, as a *lead* with no values, because showing an edit without the rest of its record would break the order promise.

## A wrong guess

A search in such a camp also goes through the pocket, and at first it decoded every record and weighed every name. We thought
a few thousand names too few to matter. It was a fifth of the whole simulator's time on `valley-100`, and 70% under `--short-passes`.
The pocket now keeps its names in a list, with a cheap filter in front.
