# Camps under a backlog

## The problem

When 200 phones came back to their laptop with 40,000 writes, nothing was custodied for minutes. We first measured what the earlier fixes
([late news](bugs/late-news-collapsed-a-camp.md)) had left: at `818a355c` the laptop's log was still empty after 151 seconds.

A tally of the bytes of each kind of message, and the radio's own counters, showed that no single part was slow. Five things fed each other.

1. **The relay starved the log.** A lone phone's waiting writes counted as late as soon as the laptop came, so the phone relayed them one by one and paused
   its log to do so. The laptop, which had joined that phone, could not catch up and take over. It became a repeater for the other 199 instead.
2. **A backlog crossed as loose entries**, at 630 bytes and two signatures a write, and then crossed again by the relay.
3. **200 TCP flows shared one radio.** Its queue grew to seconds, handshakes timed out, and 35 phones never joined. The laptop then dialled each of those as
   another hub, and sent it the whole log.
4. **The laptop signed a new receipt for each bundle, and sent it to every phone with a log.** A receipt names every stream, so that grew as the cube
   of the camp. It took 15.5 MB of a run in which the writes took 3.7.
5. **Waiting writes were sent again at every join**, and notices of them were computed whole at every write.

## The design

| rule | where |
| --- | --- |
| A device seals a backlog of its own before it joins a hub | `camp/election.rs` |
| Members that bring logs send them eight at a time. The others wait with their bulk paused, and their fresh writes do not wait | `hub/admission.rs` |
| A hub's receipt waits longer the more members it goes to, unless a contact needs it | `hub/admission.rs` |
| When a camp's urgent writes come to 4 MB, those of the writers with more than their share are left to the log, for as long as it gets on with a backlog | `custody/copies/relay.rs` |
| The relay fetches only what it is about to send, keeps all that it fetches, and takes a waiting write from its own disk | `custody/copies/relay.rs` |
| The hub knows which member has which waiting write. A member lists its own when it joins, and only holders are told a position | `hub/whole_copies.rs` |
| Notices of held-back writes come from one sum for each writer, and only those that may have changed are computed | `hub/runs.rs` |
| One queue holds the messages that wait for the keepers. A member's evidence is merged as it leaves | `hub/holding_back.rs` |
| Members that subscribe together share one reading of the log | `hub/subscription.rs` |
| A hub pauses for three times as long as such a reading took, and a handheld remembers which segments touch which records | `hub/subscription.rs`, `log/src/since.rs` |
| A hub that is catching up stays in office for half a second longer for each member beyond eight | `camp/election.rs` |
| A turn that still reads or writes rows keeps its beacon, for up to 20 seconds | `node/src/field/watchdog.rs` |

## What each step gained

Each row is one run of a development build, on 32 cores with a load of 40 to 220. **Bytes and CPU time can be trusted, and wall times are pessimistic.**
Builds took too long to time every rule by itself, so each row has all those above it. In each run 200 real processes write alone, and then come back to their laptop.

| 15,000 writes on a radio of 2 Mbps | custodied | the laptop received | the phones received | the laptop's CPU |
| --- | --- | --- | --- | --- |
| Sealing, the relay's rules, one queue, and waiting writes sent once | None in 136 s | 5.5 MB | 13.0 MB | 21 s |
| And the relay's clock starts when holders come | 1,425 in 107 s | 5.6 MB | 94 MB | 23 s |
| And eight at a time, fewer receipts, no dialling in a crowd, and shared readings | **All in 73 s** | 4.7 MB | 8.6 MB | 11 s |

With that last build, 40,000 writes on loopback were custodied in **39 s**. The laptop received 290 bytes for each, and took 10 s of CPU and 100 MB of memory.
Its profile is then flat: 18% is coding summaries, 14% matching names, 9% looking at exchanges, 6% reading for subscriptions and 5% the relay.

| other runs | before | after |
| --- | --- | --- |
| `fork --draft`: the share of notices of held-back writes, in hours 11 and 12 | 51% at `c3f2551` | Under 5% |
| The same: how far it got | It crawled from hour 12 | Hour 43 and 53% of the events, with a flat profile. The run was stopped, and not checked |
| 15,000 on loopback, with the laptop wiped when it has 64% and back 10 s later | Not run | Custodied 86 s after the return |
| 15,000 written beside the laptop at 2 Mbps, before evidence was merged | Not run | 79% custodied in 122 s. Evidence for all 200 then left at once, 2 MB of it, and most links were lost |


## What was tried and lost

- **A shelter that never joins a lone phone** would have hidden the first cause. But a laptop with an old disk learns of that from its first neighbour, and
  gives its camp only 1.2 seconds to tell it. We mended the relay's clock instead.
- **Walking only the held-back writes that lack more than their writer's previous one.** We guessed that those are few. In `fork --draft` most posted phones
  edit records from their old district, so nearly every write is one, and notices still took 56% of the time.
- **Restarting the relay's clock for every write.** The story `wiped-phone-takes-back-as-many-records-as-fit` then failed: its phone was no longer filled with
  heavy copies in its first seconds. Heavy writes gain most from the relay, so only those under 8 KB wait for the log.
- **A pause between readings that went by their length alone.** A phone hub with a fifth of a core still spent 87% of its time decoding, since each pause was over
  before the reading that began it.
- **Holding the relay back for the log in every camp.** With six phones on a slow radio, the hub then placed nothing while its keepers caught up, and
  `a_hub_goes_on_placing_writes_until_it_has_them_all` failed. That rule, and sealing early for keepers that are far behind, now apply only beyond eight writers.
- **Not following a member's log until its turn** needs no pause. But the member then says that it has sent everything, and the hub asks for its writes again.

## When people move

`fork --draft` and `fork --migrate` no longer stall in their first days. The waiting writes still walked their whole backlog for four things, and now keep a queue for each (`hub/waiting/queues.rs`).
A test holds each to one look for each writer. The shares are from before that change, which was not timed.

| walk | share |
| --- | --- |
| Each tidying summed up every waiting write again | 3.7% of `--draft`, to hour 54 |
| Each placed write looked through all those that were deferred | 1.6% of the same |
| Each core looked for the carried writes that it shows | 1.1% of `--migrate`, in hour 51 |
| Each arrival listed every write for a carrier | Not seen apart |

**`fork --migrate` still misses its 1,500 CPU seconds.** Its writes took about 2,600, and we stopped it at hour 186 of 336, after 3,500 and 14 GB. It has not been played to its end. `--draft` has, before the queues, in 3,340 CPU seconds. Neither has been checked.
Over that whole run, coding and decoding segments and cores was 12%. Near hour 160, most of the time went to walks of all the bundles that are not yet lasting:

| walk | share |
| --- | --- |
| `offers_for`, which weighs every bundle for each new link and after each tidying | 28% |
| Eviction, with the storing of bundles. Phones seem to take and evict the same ones | 11% |
| `exports::unsettled` | 7% |
| `pledged_volumes` | 5% |

[Receipts have since been indexed](indexing-receipts.md), and the run has been played to its end.

## What is still so

- [A camp of 200 that loses its laptop in the middle of a backlog](bugs/crowd-loses-its-laptop-under-a-backlog.md) can take three minutes.
- When late news frees 24,000 writes of 50 phones and the laptop then hangs for 12 seconds, they were custodied after 256 seconds, and a local sighting took over 2 minutes.
  That was one run at a load of 100 to 220, and the cause has not been traced.
- A held-back write that depends on another writer's is said to wait for all that that writer's held-back writes wait for, even its later ones.
- Sealing and decoding still run on the replica's thread. Each step is one segment of at most 2 MB, or one reading of the log.
- A keeper that drops its link is replaced, and its successor is sent the waiting writes.
- Every exchange is still looked at in every poll, which was 9% of a laptop's time among 200 phones.

## Tests

`hub/scaling_tests.rs` holds the bytes and the rows read for each write, at ten times the backlog and ten times the phones. It also counts repeats of waiting
writes, and the segments that are read for members that return together.
