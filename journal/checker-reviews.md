# Changes to the fault tests, reviewed

When a fault test fails, the system is what gets fixed. If the test itself is wrong, it is replaced by one as strict,
and the author may not approve that. Each change below was reviewed by someone who did not write the change, from
its diff and against the promises. Two questions were asked: was the old test wrong, and is the new one as strict?

## Undone or tightened

| change | was the old test wrong? | what was done |
| --- | --- | --- |
| The walkers' valley got 10 quiet days in place of 4 (`valleys.rs`, `hosts.rs`) | **No.** It had caught a real bug: a shelter sat on a parcel for 36 hours at each hop. More time only hid that | Undone. With that bug mended, both tests pass on their first scenarios |
| `Running`: a token that may name what is gone excuses "catching up" in the end | Yes. No device can know that such a token is hopeless | **Too wide:** one write lost anywhere excused every device. Now only the device that lost it, and its camp. A refusal with no token was, and is, a violation |
| `About`: a writer need not show a subject that it had already let go of | Only in part. The promise has no such exception | **Too wide:** it excused any writer that took over 10 seconds between reading the subject and writing, which is every person. Now there must also have been a fault or a move since, or an "unavailable here" |
| Stories: `expect` takes 4 seconds | Yes. A fault on the next line struck before any answer could come | It also put off the earliest loss in `a_custodied_write_survives_any_two_losses_at_any_moment` from 5 seconds after the write to 9. That is 5 again, and the mark is now due in 1 |
| The story `mended/full-and-bereaved` was deleted, with no reason given | No. It passes | Put back |

The two narrower excuses raised no new complaint in 1,000 hostile worlds.

## Kept, as exceptions to a promise

These are not corrections of the checker. They are places where a handheld gives less than was asked, because "see your
own writes" and "never move backward" cannot both be kept with no copy. [The promises](../docs/promises.md) list them.

| change | verdict |
| --- | --- |
| `About`, as tightened above | The handheld shows its own sighting, and says that the subject is unavailable here |
| `OwnWrites`: a device that has lost its disk may say "unavailable here" of a record that it then edits with no copy | The alternative could be an older version, so this is the safe side. It is weaker than before, and lasts for the rest of the run. The edit must still reach every shelter |

## Kept

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| A count may be pending in a view that lacks its create | Yes. Any number shown there would be a guess | Yes. It must still show no value, and views with the create are held as before |
| `power-cuts`: the cuts come 1 to 41 ms after the request, not 0 to 40 | Yes. It expected a write that was never acknowledged | Yes, for what is promised. Only the hostile worlds now cut before an answer |
| `shelter-wiped`, `shelter-rolled-back`: the camp is paused | Yes. A shelter that has caught up from its keepers may answer | Stricter: the token alone must stop it. The hostile worlds lose disks with the camp awake |
| `cut-off-camp-fills`: someone, not `h0`, refuses carry work | Yes. Nothing says which device is offered any | Yes. `Eviction` and `Cap` still hold for each |
| Impostors: what two of them tell each other is not counted | Yes | Yes. The peer is tested against the real fleet's root, so the count can still rise, and the bound is 0 |
| `ThreeDisks` on real processes: the others must still have room at the next census | Yes. It took disks for empty that had filled | Nearly. One that had room for the 2 minutes and filled later is missed there, but not in the simulator |
| `OwnWrites`, `Coverage`: values written before a release need not be readable | Yes. That is what a release is for | Yes. Later writes are held again |
| `Remade`, `Running`: a third holder is due only if a third device has room | Yes. A full buffer refuses carry work | As strict as `ThreeDisks`. Both excuse a device from half full, which is generous |
| `Running`: no mark is due where an update in the write's past is on only 2 disks, and no other device has room | Yes. Two losses would strand that write, so the mark would be false | Yes, with the same generous "room". `Remade` still applies, and `Survives` gained a check: in a run with no loss, a marked write's whole past ends on 3 disks |
| `OwnRoom`: the refused write's own size counts | Yes. It asked for room beyond the allowance | Yes |
| A repaired handheld may say "catching up" first (`bad_input.rs`) | Yes. The promise demands that of a damaged disk | Stricter: any other refusal fails, and the first answer must have the exact text |
| Harder hostile worlds; full pages of hits are held to their coverage | They were too lax | Stricter. Each seed now draws another world, so regressions rest on the stories in `stories/mended` |

## A second review: the changes since `d33dfd5`

No limit, timing, workload or seed of an older story was changed, and nothing in how hostile worlds are drawn.

### Undone or tightened

| change | was the old test wrong? | what was done |
| --- | --- | --- |
| `Running`: "catching up" is excused in the end if a write in the device's own past is gone, in place of news lost in its camp | Yes. It missed writes that went in two steps, and excused devices whose whole past survived | **Too long:** the excuse outlived the token. A device that had answered since, and then got stuck on a token of its own making, passed. Now it ends with the device's first answer |
| `Arrives`, `Remade`, `WholeAtThree`: a write is not due in a group that lacks something that it depends on | Yes. Showing it would break the order | **Too wide:** it also excused a write marked too early, whose past was then revoked or out of reach. A marked write is now due as long as at most 2 devices are lost or away |
| A release counted as "unavailable here", so that it would end a loan | No | It also stopped `Concurrent`, `Counts`, `OwnWrites` and `About` from holding the next write to what had just been read. Now it ends only the loan |
| "Unavailable here" may list the device's own edits. The stories' `unavailable`, and the rehearsal's outsiders, took either form | No | They must get nothing at all, as before. The checker does not judge the edits that are listed |
| The story `mended/parcel-without-its-slice` was deleted, with no reason given | No. It passes | Put back |
| The forger's fingerprints matched nothing, so it no longer reached the shortcuts of an opening | No | On half the links that it dials, it now claims to have just what its peer has |
| Two planted bugs named code that had been rewritten, so the script stopped before it tried any | | Pointed at the new code. Of 60 worlds, 13 and 39 catch them |

The narrower excuses raised no new complaint in 2,000 hostile worlds, nor in the 264 that had failed the last sweep.

### Kept

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| A handheld is held to the last 32 records that it read, for 12 hours | It was too lax | Stricter, though only in fleets with no small disk. Its planted bug is caught in 1 world of 60 |
| A parcel's remains do not count as holding its updates | They are new | Stricter for every count of holders. `Intact` does not look into them, but a read checks each body's digest |
| The hostile peers speak the second wire version, and the impostor also poses as a founder | Yes. It could no longer shake hands | Yes. With the check of the key taken out, it gets 67,358 bytes, and the bound is 0 |
| Three more planted bugs follow code that has moved | | The same bugs |
| `only-current-bodies-spread` no longer waits 2 hours | It was too lax | Stricter. The story also passes with the wait |

### Found on the way

The forger's test was failing at seed 20: it altered its own subscription, and then showed a loan that its hub had not
kept exact. The system was mended, and the test's seeds and story were left alone.

That test plays 256 seeds. In 3,000, no read was wrong, but three were too slow (766, 2380, 2607): with a forger in the
camp, a write was not on 3 disks, or not marked, within 2 minutes, though honest handhelds were there. That is not mended.

## A third review: the second's own tightenings, and the changes since `3cd25d2`

This one was made by reading. No world was played for it.

| change | could a bug that the old form caught now get through? |
| --- | --- |
| `43dd13d`: the excuse for catching up ends at the first answer, a marked write stays due, a release ends only the loan, and "unavailable" means nothing at all | No. Each only narrows an excuse, or accepts fewer answers |
| `pockets-miss-edits` names another file | No. It is the same bug, at the only such call |
| `only-current-bodies-spread` no longer waits 2 hours | No. The same result is due sooner |
| `5b86c7d`: the forger claims to have what its peer has | **It could.** These links took the place of half of those that it dials, in the same 256 seeds. Where the claim is false, the peer leaves out its vector or its notices' versions, and the forger's own replica hangs up at the opening of the exchange. So fewer links carry altered slices and receipts. And the altered subscription was caught by 1 seed of the 256, has no test of its own, and is not known to be caught by the new runs. Playing the new forger beside the old would be as strict. The impostor's test is as strict as it was |
| `scripts/planted-bugs` stops at the first batch of 30 worlds that catches a bug | **Slightly,** as a test of the checker. It allows 420 worlds, not 400. It also compares by batch, not in total, so a failure that a planted bug merely moves to another batch counts as a catch, and failures with no bug are no longer printed. That needs a failure among seeds 0 to 419, which the suite forbids. Why one world with reused ids ran for over ten minutes was not found out |

Both were put back as that review asked. The forger plays its 256 seeds as it did, and the one that mimics plays 256 more. The script tries 400 worlds, and stops if any breaks with no bug planted.

## A fourth review: sampled runs, the two forgers, and two of the audit's checks

This one too was made by reading. Nothing was built or run.

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| `64f111f`: views of records outside the sample count towards the 32 that end a loan | Yes. At 1 record in 19 or 70, 32 sampled views stand for about 600 or 2,200, and a handheld promises 256 | Unsampled runs are unchanged. Sampled ones match them, but for one case: a view that the judge cannot resolve, as after an unanswered write, counts if it is outside the sample and not if it is inside. It was still shown, so the promise is not loosened. Refusals of reads outside the sample are now judged too, which is stricter |
| `32656b5`: both forgers play, and bugs are planted only on clean worlds | Yes, as the third review said | Yes. The plain forger does just what it did before `5b86c7d`, on the same seeds. A bug counts as caught only in a batch that breaks nothing without it |
| `7634e0d`: the audit does not ask an invitation for a session | **No.** `api.md` said "each reply", and the document was changed to fit the system | **Looser by that one route.** No promise about records is touched: an invitation shows and writes none. Every other reply's session must now also be non-empty |
| `7634e0d`: `repair` wants all but the damaged write, not 80% | It was too lax, and hid a real failure | Stricter in what must arrive and be retried. Its wait of up to 2 minutes is now for the last write, not the first, so those between may come later than before. No promise has them arrive together |

`64f111f` was made after two large runs failed the loan rule. That the rule was wrong does not show that those loans were
kept. The only evidence is that, in one case, the device made 26 searches and 45 reads in between. That should pass the checker's 32,
but is not shown to pass the promised 256, and nothing was counted for the other run. Their histories lack the new counts, so only new
runs can be judged by the new rule. The change has no test of its own, and the history's format kept its version.

Summaries in searches and lists count towards the 32, as they always did in unsampled runs. So one long page of results
ends the checker's hold on a loan, which is less than "the last 32 that it read" in `docs/promises.md`.

An invitation now has a session too, and the second checker's exemption for it is gone.

## A fifth review: two demands withdrawn, and the changes since `43e5b8c`

Neither withdrawal hid a failure of the system. But each gave a reason that the checker then did not hold the system to.
No older story lost a line, and hostile worlds are drawn as they were.

### Tightened

| change | was the old test wrong? | what was done |
| --- | --- | --- |
| `875c21b`: a write need not arrive if its session outlived a lost disk, and something in that session's past is gone | Yes. In seed 1012331 the edit follows one that went with two disks, so showing it would break the order | **Both ways at once:** the write was excused because it depends on the old past, and the device was still excused from having that past. It could show an older version in the same session, if the newer one perished at any time in the run. Now nothing is forgotten until a new session, and going on without a write of its own that no disk has breaks `OwnWrites` |
| `5a4c024`: no mark is due where the third copy of something in the write's past is on a revoked device, and no other has room | Yes. In seed 1097348 two losses would strand the write, since nobody may link to the third disk | **One-sided:** the mark was called false, but nothing objected to it. Now a shelter that has revoked a device breaks `Custodied` if it counts that device for a later write, and `Survives` if it counts it for that write's unmarked past |

Each has tests in `crates/check/tests/judge.rs` that failed before. With a bug planted that ignores the token's last write, 300 worlds with two losses broke a clause in
1 before `875c21b`, in 8 with it, and in 10 now. The second tightening has caught only histories made by hand. It covers the revoking shelter's own writes and no others,
because no promise says how soon another device hears of a ruling.

The stricter checker raised no new complaint in 3,868 worlds with two losses and 1,518 with more. Of 53 stories that had failed at some time, it withdrew complaints
from two, and both were traced. In each, the write did depend on one that is on no disk, and the checker had forgotten so at a disk's loss.

### Kept

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| `d180655`, `0dd5959`: moves and renames in the checker and the lab | | Yes. Read line by line: the same conditions, capacities and times |
| `pinned-to-a-place-that-is-gone` goes on after its healing | | Nearly. It gains an `expect`, but its ending is judged after two healings, not one |
| The hostile peers speak the third wire version | Yes. They could no longer shake hands | Yes |
| `603d88f`: the test of stranded writes spoils 12 bytes, not a bit | Yes. A repair now puts one bit back, so nothing was stranded | Yes. The damage is worse and the assertions are the same. But `flip` on real processes no longer costs a row, so there `damaged-disks` loses rows only by `truncate` |

"No room" still means half full. In seed 1097348 the handhelds that excuse the mark are 65% to 67% full, and what they lack is one summary.

## A sixth review: an excuse refused, the fifth's tightenings, and rogues that got nowhere

### Refused

It was proposed that `Identical` excuse a handheld whose view has a write that no connected device has in a log, as when its last holder is revoked.
**The old demand is right.** Promise 4 makes no such exception, and in each of the five stories offered, a handheld that is in touch has on its disk what the shelter lacks.

| seeds | what differs | what the system must do |
| --- | --- | --- |
| 6001331 | After one loss, a pocket has a revoked device's create, and no shelter does | This is "what any other device had already accepted from it is kept everywhere". Keep the signed update beside the copy until it is settled, and hand it in |
| 7015521 | After one loss, a handheld's edit rests on a record that it has on loan, and that no connected log has | The same |
| 6001121, 5000436, 7000577 | Two of a create's holders are wiped and the third is revoked. Its writer reads it whole, beside a shelter that has only a later edit | That is more than promise 1 covers, but promise 4 has no such limit, and the writer could hand its record in again |

The excuse was also too wide. In histories made by hand, with no loss at all, it passed a shelter that never gets a revoked device's accepted edit (now a test in
`judge.rs`), and a pocket that never gets the shelter's own correction. These worlds stay red, and are in [the list of what is still so](bugs.md#what-is-still-so).

One case no system could meet: a device's own write rests on something that it no longer has, and whose three holders are all lost or revoked. None of the five is that,
so the checker has no excuse for it yet.

### Kept

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| `efcd801`: a lost disk forgets nothing of a session's past | Yes. It demanded that a write arrive though it depends on one that is gone, which would break the order | Stricter, **but for one history:** a handheld shows another's write, both lose their disks, it is then salvaged, and it writes in the same session. That used to break `Arrives`, and now breaks nothing. The fault is answering while behind the token, and without the salvage it was not caught before either |
| `f941971`: a shelter's mark may not rest on a device that it has revoked | It was too lax | Yes. It only takes holders out of a count, and adds a condition |
| `9dc7027`: the hostile peers take the wire's version from the replica | Yes. They were a version behind | Yes, and tightened below |

### Tightened

With the rogue put a version behind again, the forger's and the mimic's tests fail, as "hardly tried". **The impostor's passed,** since it counted the links that it opened. Each now
asserts how far its rogue got with honest devices, at least once for each seed played, and the impostor's then fails too.

| test | what is counted | seeds | measured |
| --- | --- | --- | --- |
| Forger | Messages altered on a link that its peer had welcomed, by the handheld and by the drone | 256 | 1,049 and 7,736 |
| Mimic | The same, and links welcomed after its false claim | 256 | 984 and 6,086, and 3,203 |
| Impostor | Handshakes that it dialled and finished, with a certificate and with a founder's number | 8 | 281 and 271 |

A replayed session gets no bytes back at all, which looks like the same fault. But its first frame, sent alone, gets the 125 bytes of an answer, so it is refused later than that.

### What still gets through

Each was tried in a history made by hand. All three also passed before `efcd801`, and none is known to happen.

- A handheld that has lost its disk goes on in the same session without *another's* write that it had shown, and that is on no disk. Its later writes are then excused from arriving.
  A history does not say what is in a pocket, so this cannot be told from an old disk that still has the copy.
- It answers "unavailable here" in the same session, for a write of its own that is on no disk. Only views and writes count as going on.
- A holder lets go of a write whose third other copy is on a revoked device. `Eviction` and `Pledged` still count that one.

## A seventh review: an excuse in the second checker

### Refused

`9a7d091` let the second checker pass a writer that forgets its writes' stages after a flipped bit. **That hid a real shortfall.** Promise 1 says that a client can ask any write's stage.
In `bits` with seed 3072, all 25 repairs lost no row, and yet 1,375 of 1,376 earlier writes were answered with "this device did not make that write". The judge printed that as *held*.
It now reports them as broken, on two lines of their own, and `bits` exits with 1 until the system is mended. The other 13 runs of that audit are judged just as before.

### Kept

| change | as strict? |
| --- | --- |
| `9a7d091`: "catching up" is allowed after a flipped bit | Yes. It costs time and gives no wrong answer. Every shelter and handheld must still answer in the end, and all of its past is still owed |
| `9a7d091`: the judge skips the records of `clerk`, and allows it any refusal | Yes, for all that was judged before: no older scene has a clerk, and a record with anyone else's value is still judged. **But its own records are hardly judged.** Nothing asks whether the bulk news of `backlog` and `errand` reaches every shelter, nor would a refused write be noticed there. None was refused in this audit |
| `9a7d091`: `repair` may lose no write, and scenes weigh folders | Stricter |
| `d1865b1`: the rogues must get as far as they are meant to | Stricter. No seed or limit changed. The count of plain text now leaves out enrolled rogues as peers, but the impostor's test has none |
| `516227c`: a test that a revoked device's accepted edit is owed to the shelter | It only adds a demand, which is promise 4's |
| `b11865f`: `one-keeper-too-few` also stops passing writes round | Yes. A planted bug is there to show that a clause can fail, and the clause is unchanged. With a keeper too few, passing round now makes the third copy, and 400 worlds broke nothing in `ThreeDisks`. With both planted, 18 of the first 25 break it. So that clause does not notice the loss of a keeper alone |

## An eighth review: new kinds of world, and damage that can now be mended

No landed story or assertion changed, nor `crates/check`, nor the planted bugs.

| change | as strict? |
| --- | --- |
| `b16a2c3`: the second checker no longer excuses stages forgotten after a flipped bit | Stricter. Both conditions are again just what they were before the excuse. A flipped bit now only changes the line on which a breach is reported |
| `8e7f81d`: `--tiny-disks` and `--aftermath` | Yes. Without them, seeds 0 to 1,999 print the same bytes as before: with no `--harm`, with `passing`, and with `many-losses` |
| `bd5b157`: the test of stranded writes also spoils the pages' parity | Yes. It does more damage, and asserts the same. It would fail if the write were mended after all |
| `db0eee5`: the test of the writes' parity salvages before it opens | Yes. Mending would otherwise pass it with that parity broken. It no longer shows that opening notices the damage, but `no_row_of_any_table_is_lost_with_a_block` does |
| `f6f4498`: a shelter that has never run has shown nothing | It changes no test, and is true. But worlds with `existing` records used to start each shelter as if it might have shown its whole log, and now only a crash or a repair gets there |
| `mended/sealed-body-behind-later-writes.story` in place of its draft, judged again by a second person | No, as is said below. It is a true test of its fix: 24 of 80 writes are late with the earlier program, and none at `5dc703b`. The draft has 38 and 26, and no test plays it. The journal says that such bursts still fail |
| `4621d29`: the second checker's `commands` also spoils the pages' parity | Yes. It had demanded stranded writes from damage that is now mended. The assertions and seed are the same, and `parity`, `blocks` and `mending` have the lighter damage |

### A story that was swapped when it failed

A draft of `mended/sealed-body-behind-later-writes.story` began to fail when another change moved its election, and its world was changed. The new one is a sound test: 24 of its 80 writes were late
before `3896eac`, and none is now. **But it is not as strict, and the draft was not wrong.** That still broke `ThreeDisks`, with 26 of 80 writes late where there were 38.
The system has [since been mended](three-disks-in-two-minutes.md#two-crossings-and-no-more). The draft is now `mended/hub-crowds-its-own-radio.story`, with a comment added and nothing else changed, and none of its writes is late.

## A ninth review: longer loans, the log's parity, and a crowded radio

No story was deleted, and the usual hostile worlds are drawn as they were. Nothing was built for this review. The stories were played with the program of `75abf5d` and with a later one.

**The story that was swapped is a test again.** But for one line of comment, `mended/hub-crowds-its-own-radio.story` is byte for byte the draft that this page kept. It breaks `ThreeDisks` at `75abf5d`, and passes now.

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| `9702c62`: `OwnWrites` holds a handheld to its edit of a record that it read long ago | It was too lax | Stricter. Every case of the old condition meets the new one. **But no planted bug shows that the new part can fail**, and it asks for 512 records where 8,192 are promised. `loans.rs` holds the rest |
| `d166210`: `edited-after-the-loan-ended` has a small disk and 400 more reads | Out of date. It demanded "unavailable here", and its old world now reads whole | Yes. Its expectations are the same, and it passes before and after. `edited-long-after-it-was-shown` demands the better answer after a longer wait, and fails at `75abf5d` |
| `d166210`: `blind-edit-after-a-wipe` expects "catching up" | Out of date. The answer was changed on purpose | Yes. It still allows one answer only, and now also demands the old one a day later, and the whole record back in camp. The responder gains nothing by it: for that day she is not shown her own edits |
| `8ef55c4`: the log is cut by 9,000 bytes, not 9, and has two bits flipped, not one | Out of date. It demanded a loss from damage that is now mended | Stricter. The old assertions stand for the heavier damage, and the lighter must cost no row, even with the mark gone |
| `drive.rs` also fills a drive with the log | | Stricter. The old case is unchanged, and a refusal must now say that the drive is full |
| `one-keeper-too-few` follows a changed argument | | The same bug |
| `forget-what-was-read` names other code | Yes. Its line is gone | **A milder bug.** A loan used to be thrown away, and is now only not shown. So it still aims at `Availability`, but an edit now brings the record back, and the second checker's `wanderer` may no longer catch it. It was not run for this review |
| `3e5c59c`, `e0535cc`: `--crowded-radio`, in place of 403 worlds whose generator was not kept | They cannot be compared one by one | Harder on the old program, by their author's count: 112 of 400 were late, against 18 of 403. Their pacing has not changed since before the fix. The suite plays 100 with no faults. **Those with faults still fail, and no test plays them.** [The promises](../docs/promises.md#where-they-do-not-hold-yet) say so |
| The second checker allows a revoked device's flag from the start of the command | Yes. In `run` 1127 three replies had the flag 2 to 7 ms before the command ended, and it takes effect before that | Yes. Only that device is allowed the flag, and all that is demanded runs from the same moment as before |
| The second checker's new scenes | | They only add. An edit from more than 8,192 records ago is reported on a line of its own, and is still demanded |

Of the 16 new stories, 13 fail at `75abf5d`. `only-a-summary-behind-a-damaged-slice`, `busy-camp-catches-up-after-a-burst` and `stand-ins-outlive-the-writer` pass there,
and fail with programs from between that and their fixes.

### Found on the way

Reading the changes to the replica and the store turned up no way to lose a write or to give a wrong answer. It did find that [the hush fed itself](three-disks-in-two-minutes.md#two-crossings-and-no-more), which no clause notices.
That is mostly mended, but not near the radio's limit. On a radio of 30 KB a second, one member writes 30 KB fifty times in 50 seconds, and then at a steady rate. Another writes 150 small sightings meanwhile, one for every ten of those.
These many were not yet lasting when the next was written:

| a heavy write every | at `75abf5d` | with the first hush | at `2664732` |
| --- | --- | --- | --- |
| 4.5 s | 2 | 9 | 3 |
| 4.0 s | 5 | 88 | 10 |
| 3.6 s | 10 | 148 | 48 |
| 3.3 s | 20 | 150 | 142 |

## A tenth review: three scenes of the second checker

From `299d1e4` to `9e799ea`, no story or Rust test was changed or deleted, and `crates/check` was not touched. **Two scenes were changed after they failed. Both had been wrong, and both came out laxer than they should be.**

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| `e1844ae`: `errand` brings up to three loads of news before anything is sent for | Yes. What failed was its own set-up, and no promise says when a hub must let a record go | **No.** It still brought one load afterwards, and nothing now showed that one is enough. The records that nobody sent for had gone before it came. So "outlasts the news that follows" could pass untested. Now news comes, both times, until a record has gone that is newer than the rest. And an error no longer counts as gone |
| `b7c88df`: `washout` reads as a clerk, and compares the text itself | Yes. The judge knows a version by its marks, and these records have none | **No.** A clerk is allowed any refusal, so a sound shelter could say "catching up". A wrong value was asked for again until it was right, for up to 2 minutes. Another record's view would have passed, and so would a wrong name. Now every view is held to its id and to all that was sent, and refusals are judged as usual |
| `963c93d`: `burst` writes 36 and 54 texts, not 20 and 36 | Too lax. It passed on a program from before the fix | Stricter. The assertions, radio and 2 minutes are the same. It was not eased when it then failed, and it was not run for this review |
| `9e799ea`: the story `wiped-third-holder-is-no-keeper` | | It only adds. With its fix taken out, it breaks `Remade` |

Each stricter scene was run once at `9e799ea`, with the seed that had failed, and all held. `errand` 73563 needed two loads the first time and one the second, so one is indeed not always enough.
`washout` 22415 compared 900 views. With `store-other-text` planted, it faults all 900.

### The ninth review's loose ends

**The newer part of `OwnWrites` can fail.** It has two halves, and now a planted bug for each. With the clause as it was before `9702c62`, neither bug breaks it.

| planted bug | what the handheld cannot read its edit of | caught in |
| --- | --- | --- |
| `edit-leaves-an-old-loan-hidden` | A record that it showed over a day ago | `edited-days-after-it-was-shown`, which is new |
| `keep-too-few-loans` | One that it showed over 256 records ago | `edited-long-after-it-was-shown` |

**Neither breaks any clause in hostile worlds 0 to 399**, so the script plays those stories instead, and the hostile worlds say little about this promise.
Nor does the clause ask for a record that is both days and hundreds of records old. Only an `expect` line of the second story does.

**`wanderer` still catches `forget-what-was-read`.** With seed 10072, 444 reads of what was lately read or found fail, and 342 of a subject. Its own edits are all read back. With no bug planted, all held.

## An eleventh review: filler that compresses

From `9e799ea` to `e0af497`, no story was changed or deleted, and `crates/check` was not touched. **No test was made less strict, but the bursts have become easier without being changed.**

| change | verdict |
| --- | --- |
| `f55f3c7`: `errand` | Stricter. Every old demand stands. A record that is newer than those sent for must now go, and only "unavailable here" counts as gone. It held with seed 52901 |
| `f55f3c7`: `washout` | Stricter. Every view is held to its id and to all that was sent, and no refusal is excused. It does not judge ages, and did not before. It held with seed 10922 |
| `f55f3c7`: two planted bugs | Sound. Each story must pass with no bug, and break `OwnWrites` itself with one. Both are still caught at `e0af497`, after loans changed again |
| `hostile_peers` | It only adds. The old tricks have the same story, seeds and dice. The new one was not run without its fix for this review |
| Seven new stories, and a unit test of pacing | They only add. Six of the stories fail at `9e799ea`, and the seventh is for a planted bug |

**`~N` was said not to compress, and loses a little over a quarter.** Since `0ff5acb`, a write that has fallen behind crosses the radio compressed. A crowded world's longest queue was drawn to be 90 seconds, and may now be as little as 65.
We played them with a scratch copy of the lab whose filler is as many bytes of UTF-8 that do not compress, drawn as in the second checker's `noise`:

| worlds that break `ThreeDisks`, with `--crowded-radio` | with the lab's filler | with text that does not compress |
| --- | --- | --- |
| The suite's 100, with no faults | 0 | **2** (54 and 90) |
| 400 from 700000, with no faults | 0 | **16** |
| 400 from 21000, `--harm passing` | 8 | **40** |

Of 29 stories with heavy writes, 28 of them on a radio that they set, 26 pass with that text too. `burst-with-no-time-to-spare` breaks `ThreeDisks`, as its comment foretells. So does `parked-drone-makes-room`, and `keeper-busy-with-a-parcel` fails its `expect`.

So these tests show that bursts are in time **if their text compresses by a quarter**, as prose does. They do not show it for any write of that size, nor that 30 seconds to spare are enough.
We did not play the harder text at `9e799ea`, where parcels were compressed already, so we cannot say that anything has got worse. Nor did we trace the late worlds.

## A twelfth review: days that pass

`renewal`, `lapse` and `hoard` were changed twice after they failed, in `05bf8a4` and `53959ad`. **They were right to let a device run through its days, but had dropped the days that it spends switched off.** Those are back.

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| Days pass as the device runs, and not while it is stopped | In part. No loan grew older, so `renewal` and `hoard` tested less than they said | **No.** Setting a stopped device's clock on is just what a day switched off looks like, and the documents say "a day", not a day of running. Each scene now has such days too. `lapse` again demands that they end "catching up", and fails |
| Kills within the days | | Stricter, but `renewal` no longer read the subjects after its kills. Now it does |
| `renewal` no longer demands that a search or a list with no hub show loans | Yes. A search need only list the device's own records, and say what it covered | The old demand is now an observation. The new one is a little more than is promised: it would fault a device that did show loans there |
| `renewal` demands that loans end through kills | Yes. A device *may* stop showing a loan after a day | Now an observation. That loans end in unbroken running is still demanded, as proof that the days passed |
| `lapse` waits behind a backlog for as long as it shrinks, up to its crossing time and 2 minutes | Yes. Only the third disk is promised in 2 minutes, and the backlog takes longer than that to cross | Yes, now. The 2 minutes are an observation behind the backlog, and are demanded of a second write once it has gone |
| The judge takes an age by the clock that the writer had then | Yes | Stricter. Writes from before a clock was moved are held to 5 seconds |

An *observation* is what no document promises. The judge counts and prints it, and it fails no run.

**The scenes can fail.** No bug was planted, but their set-up was spoilt, once each, at `441845b`:

| spoilt | what broke, that otherwise holds |
| --- | --- |
| Days of 25 hours, not 23 | `renewal`: reads, subjects, the search and the list. `hoard`: all 403 records of the last day |
| The steady clock stays where it is | `renewal`: all 40 loans are still shown. `lapse`: all 10 records are still "catching up" |
| The truck stops | `lapse`: all three waits for *lasting* |

That loans are still shown after days switched off held even with 25 hours, since no such hour is counted. So those lines show only that a kill and a jump of the clock lose no loan.

## A thirteenth review: observations, and a day of running

The twelfth review changed the audit itself (`git diff 53959ad 3486f60 -- tools/audit`), so someone else read that. **It is sound. Whatever a document promises, and the audit demanded before, it still demands.**

| change | verdict |
| --- | --- |
| That loans end through kills is now an observation | Fair. No document says that a loan ends. Where a day through a kill is promised, for "catching up", `lapse` still demands it. The observation is weaker than its name: those loans had ended before the kills, so it shows only that they do not come back |
| That a write behind a backlog is lasting in 2 minutes is now an observation | Fair. No document gives *lasting* a time. It must still become lasting by the same deadline, and a later write must within 2 minutes |
| Days switched off, more subjects and edits, and two more observations | They only add. An observation cannot hide a breach: the judge keeps them apart |

**3.26, for a day switched off, was met by narrowing the documents, and not by a fix.** It failed at `441845b` and `8c26674`. Then `docs/api.md` and `docs/promises.md` were changed from "a day" to "a day of running" (`f4066e0`, `aaab2bc`),
and the system was left as it was. The requirements set no such time, so none of them was weakened. `lapse` still makes the old demand, and still fails it. The comment on `Lending`, that the documents do not say so, is out of date.

**The narrower sentence is not quite true either.** `lapse` kills once in the day, and moves the clock an hour at a step. With more kills, [much of a day of running goes uncounted](promises-again.md#what-is-still-broken).

## A fourteenth review: the changes since `d0c3401`

This is a model's review. The model wrote none of the changes, and worked from the diff and from the two sets of test names, as well as from the authors' lists. Its own changes, which are marked "tightened" or "fixed", have had no second review.

### The checker and the lab

| change | verdict |
| --- | --- |
| An edit with no copy may read as "unavailable here" whatever the device's past | Follows from the changed promise. It is stricter in three ways: only a shelter may show a lone edit, the exception no longer covers a record that the device created before it lost its disk, and each listed edit's values and age are judged. The four replaced tests held the old rule |
| At the end, the copy is owed only if a connected shelter may show the record | Looser than the promise's "always by the end of a run", but order forbids showing the record in that case. It is the test that `Arrives` uses. The promises now state it |
| A damaged device may go on with a session if it later shows its own write | The old rule was wrong, since a cached record can outlive the signed write. **Too wide, and tightened:** the device could call that record unavailable in between |
| A repaired device may refuse a new session at the end if something that it had shown is gone | **Weaker.** It replaces a wrong answer by [a wait that only a person ends](bugs/repaired-device-withholds-every-record.md), which now has a test that is expected to fail. **Tightened:** the excuse went on after the lab had told the device to carry on, because the history did not record that. It still covers an own write that never left the device, which only unit tests hold. `edit-of-a-create-never-shown`, with three losses, now needs that step |
| No mark is owed to a write whose device's earlier write is on two disks, even in a new session | Follows from the promise that a write depends on all that its device wrote before. It applies only while no device has room. The story and world 90078516 pass by this rule alone, as we saw by switching it off, so the device was not fixed. The story had been given seed 4. It reaches the case with its first seed too, which is put back |
| Copies in transit are not holdings | **Weaker.** The old transit dropped only what was custodied. The author now keeps unplaced writes, and [the rest is an open bug](bugs/transit-drops-what-is-not-custodied.md) with two tests. Such copies also count towards the half of a disk above which the checker takes a device to be full |
| The hostile worlds, and the rogue that boasts | The worlds are drawn as before. The rogue sends the message that replaced its old one, at the same rate |

### Stories and tests

| change | verdict |
| --- | --- |
| Thirteen stories moved from `open` to `mended` | No capacity, workload or seed changed, except that one seed. Where `partial` became `own-edits`, that follows from the changed promise |
| `full-phone-has-no-room-for-what-it-edited` expects "unavailable here" again once the phone has left | Its old steps pass. The new line is less than the promise, by which the exception ends however full the device is. A phone cannot keep what it has no room for, so the promises now list it as a shortfall |
| The expected failures for a camp's first laptop, late retries, a stale key, and a shelter that cannot tell what it showed | Each now holds a weaker statement, and none is the old demand met. The news names its device, a late retry is refused, one camp's two numbers count once, and a token protects the client. Each is documented |
| The importer's tests | We ran all 92 old ones on the new importer, and 60 failed. The differences that we read follow from the rule that a row replaces a value only on proof, with two exceptions. **Weaker, and fixed by the author:** an undated count was passed over if the hand-outs had started from it, or if any earlier file had had it. Both are disputes now. Two old cases with no successor were added again |
| The desk's other tests | As strict, apart from text that changed. Two browser tests no longer read the family's name or count in the banner, which other tests still do |
| The external cases for "Not them", a fast clock and a second PFIF import | As strict. The first answers the desk's new question, the second no longer takes the new `device` field for a flag, and the third skips placeholders' empty names in its set-up |
| A shelter stays the hub while it lacks only a member's own stream | No promise is weakened. That decides only who is the hub. Its refusals, its receipts and eviction depend on other conditions, which are unchanged |

**One fault was found and fixed.** `small-drone-keeps-a-stale-subject` failed once unplaced writes were kept. With eight other seeds it failed 6 times, and twice just before that change, though never at `d0c3401`.
A hub did not send a writer the anchor of a full drone that was its third holder. The story now passes with its own seed and 16 others.

With the checker as it was before these tightenings, 13 planted bugs of the clauses that changed were run, and all were caught. The tightened checker passed 1,000 new worlds with two losses, none of which needed a device to carry on.
Of 600 more after that fix, half of them with tiny disks, [one failed](bugs/write-after-a-repair-waits-for-what-is-gone.md), as it does without the fix.

## A fifteenth review: districts, editions and pinned transit

A model that wrote none of these changes reviewed them, up to `7c40fbd`. No existing fault test had its seed or its time limit changed, or became an expected failure.
Twenty seeds of each of five kinds of hostile world draw the same stories as at `d0c3401`.

### Weaker

| change | verdict |
| --- | --- |
| At the end, a repaired phone's unmarked write is excused if something that it had shown is gone | The old rule was wrong, since order forbids showing that write. But `write-after-a-repair-waits-for-what-is-gone` moved to `mended` **by this rule alone**. The excuse also uses all that the phone ever forgot, not only what it had shown at that repair, and does not end when it carries on |
| The lab no longer tells a damaged device to carry on while it has an unmarked write | **Not replaced by one as strict.** It applies to shelters too, whose answers after carrying on are then not judged. No world runs the new `carry-on`, which has one unit test |
| P55 promises an alert only for a likely match | A narrower promise. Its two tests are unchanged |
| `a_namesakes_report_runs_a_search_only_once_it_is_answered` went with the method that it called | The behaviour remains, and has no new test |
| The checker follows fewer writes above 200 shelters. At most 10 handhelds look out for probes, and none searches again at the end | Fewer cases. A large scenario's figures for handhelds are now from a sample |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `Eviction` judges drops from transit | Stricter. With fewer than three shelters it asks for one holder, which has an expected failure. It counts an edition as a holder of a summary, so it is looser than the rule that an edition is never a copy for eviction |
| Four tests of transit use custodied copies, and two expected failures became passing tests | The four had held a rule that broke the promise. The new tests cover both room and age |
| An edition is never a whole copy | New, and without effect in one district |
| The faster ledger, bounds, holders and guests | The same judgements, by reading. A guest who is absent from a summary was skipped before too |
| `heal`, `gathering` and `hostile_bytes` | The first two are the same for old tests. The last has more rows, so its seed makes other mutations |
| The expected failure for two imports of one stock | Its successor asserts more |
| Other unit tests, and the older planted bugs | Only types, names and the store's format number changed |

### Tests that are new, and were changed after they were written

| change | verdict |
| --- | --- |
| Four stories of editions were expected failures for a time, and then got three shelters a district. So did the unit tests' fleets, and one unit test now writes at a shelter in place of a lone phone | The workload changed. Small districts and lone phones now send their slices abroad, which would hide the rules under test. Small districts are left mostly to the hostile worlds, where they often fail |
| The passing test of district worlds takes the seeds before the first failure, and 21 others share one expected failure | The first is no evidence of a pass rate: about one world in ten does not heal. The second notices no change until all are mended, though it still holds order, custody and eviction |
| Three planted bugs got another clause, a second edit or another story | We planted all nine bugs of editions in a development build. Each broke its clause, and each story passed without it |
| The planted bug `drop-from-transit-early` | Caught, but in only 1 of worlds 0 to 399 (seed 114), and 1 of 50 with tiny disks. It needs a story of its own |
| The planner's browser test lets a plan skip other camps | Looser, as the manual allows. The unreachable camp must still be left out |

## Replacing the tests that the fifteenth review found weaker

These are their author's notes, and no review.

| what was weaker | what took its place |
| --- | --- |
| The excuse for a repaired phone's unmarked write | It covers only others' updates that the damaged disk had shown, or an earlier repair was still waiting for. It ends when the phone is told to carry on before the closing requests. The story `held-back-write-arrives-after-carrying-on` then demands the writes at a shelter |
| The lab skipped `carry-on` for a device with an unmarked write | Every damaged device that still refuses is told to carry on, as at first. The recorder files each write that is made again under its original's id, so it must say what the client sent, and count once. Two things go unseen: the original being shown in place of its stand-in, and a mark that counts copies of both |
| P55 | It has its old wording. A name that `compare` finds to be another spelling now always raises an alert, however common it is. In one script, the share of searches with a false alert rose from 0.106 to 0.132, and true alerts from 0.897 to 0.899. We tried the same across scripts, where false alerts rose from 0.055 to 0.193 and true ones from 0.809 to 0.830, and kept the threshold there. `d0c3401` alerted for 0.296 of those. Its "like name" was a score of spelling, so the two sets of names are not identical |
| The test of a namesake's report | It is back under its old name, and goes through the code that now decides |
| `drop-from-transit-early` had no story | `carried-text-waits-for-custody` breaks `Eviction` with the bug planted, and passes without it |

## A sixteenth review: those replacements, and the changes since `d7f49f2`

A model that wrote none of these changes reviewed them, up to `216f761d`. No existing seed or time limit changed, and no passing test became an expected failure.
The verdicts come from reading, except where they name a run. Every planted bug still applies, but none was built or played for this review.

### The five that were weaker

| what was weaker | is it made good? |
| --- | --- |
| The excuse for a repaired phone's unmarked write | **Yes.** It covers only what that disk had shown, and ends at `carry-on`. Hostile worlds carry on only in their closing requests, where the excuse stays. So one story, which passes, is all that demands the arrival of such writes |
| `carry-on` was skipped | **Yes.** Every device that waits is told again. A write that is made again loses its stranded dependencies, and so also any surviving update that it depended on only through them |
| P55 | **In part.** The wording is back, and the system changed to fit it within one script. Across scripts a like name must still reach a probability of 0.25. A sighting that comes after its report must also pass a quicker matcher, which [misses some](../docs/matching.md). P55 states neither limit |
| The test of a namesake's report | **Yes.** It calls the code that decides, though it does the reading of the answered report itself |
| Sampling in large runs | **Yes for probes.** Every camp has a lookout again, and searches again at the end. The bound by shelters is gone too, but a new bound of 24 million search hits can still shrink a very large run's sample |

### Weaker

| change | verdict |
| --- | --- |
| In a sampled history, a phone from another district is owed a copy of what it edited only once the shelter has a later write from the camp that it left | The old rule was wrong, since its author saw a history pass in full and fail in samples. But the new one is **not as strict**, and it followed a failure of `OwnWrites` in a province run. If that camp makes no later sampled write, the two-minute limit never applies, and only the check at the end is left. That run's own complaints were not shown to be false. Full histories, and fleets with no editions, are judged as before |
| The real-time pass has three shelters in place of two, and a simulated backlog | **The workload changed after a failure:** with the new backlog and two shelters, the truck had three links with the camp. Its author reads that as keepers seeking a third holder. The lab of `d0c3401`, with its two shelters, gave one link with today's program in one run, so we saw no regression hidden. But this test no longer covers a fleet of two shelters |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Worlds of districts gained requests for each phone's status, and two fetches at each shelter before the healing | It was a new workload for the same seeds, and a fetch could bring a body that routing would not. We played all 20 seeds of `worlds_that_once_stranded_a_write_at_a_border_heal` at `def3e9f8`, which has no such fetches, and all pass. So they did not pass by that help. The fetches have since been put behind `--fetches` |
| Holders are kept by row, and pasts have snapshots | The same judgements. Counts stop at three, which is the most that a clause asks for. Rows are now known by a 64-bit hash of their keys |
| Checks of news ages, fetches and a posted phone's status | New, so stricter |
| Two stories moved to `mended`, and all 21 seeds left the expected failure | Stricter. The stories' steps are unchanged, and each seed must now pass |
| `full-camp-makes-no-second-copy` fails at a new last line | Stricter. Its old demand comes first, and must now pass |
| A repaired shelter on a full drive | As strict. The two old cases keep their assertions once the list of recent changes is removed. In the two new cases, only the untouched record may be shown |
| A publisher cannot hide an edition | The expected failure asked that the sighting arrive. Its successor asks that no honest witness sign the second draft, which prevents the old set-up. A publisher that is stolen with its witness can still do it, and is tested only for being detected |
| Revoking a device before it has been met | As strict. The volunteer joins elsewhere, because a shelter now knows its own at once. No assertion changed |
| The catalogue's test asks up to ten times for a page | It changed after it failed, but was wrong: an empty page with a `next` means "ask again", as the desk does. The final page must still be exact |
| A shelter searches again for a probe only when it has news | There are fewer repeated answers to judge. A find can only be reported later, never sooner |
| Two camps that draw one number, and the limit on delegations | The refusals that they tested were lifted |
| Older planted bugs | They follow code that moved. `unpublished-slices-stay-home` lost the patch for code that was deleted, and `never-finish-catching-up` patches another condition, so both should be played again |
| The test of a device with no network waits for its message | It raced with the start of discovery, and no promise says how soon the message comes. The same text is required |
| The new test of worlds with thin links and fetches lets world 1 break `Remade` | It replaces nothing. But the allowance covers any break of that clause in that world, and will not notice when the known bug is fixed. That bug has a story of its own |

## A seventeenth review: the changes since `216f761d`

A model that wrote none of these changes reviewed them, up to `f8f470a9`. No existing seed or time limit changed, and no passing test became an expected failure.
The verdicts come from reading, except where they name a run. No planted bug was built or played for this review.

### The two that were weaker

| what was weaker | is it made good? |
| --- | --- |
| The excuse for a newcomer's late copy in a sampled history | **Yes.** A wait is now excused only for a named update, or a count of updates, that the device had written or shown and that the shelter lacked 2 minutes earlier. A full history would excuse the same. Its test replaces that of the old rule, and five of its seven cases must be called broken |
| The real-time pass no longer had a fleet of two shelters | **Yes.** A second test has two shelters and the same assertions, and the system was changed to pass it |

### Weaker

| change | verdict |
| --- | --- |
| `a_truck_that_has_a_write_whole_does_not_place_it_again` became `a_truck_does_not_give_a_write_a_new_position_at_every_pass` | It gained two passes and a write with no text, but **no longer asserts that the truck has the body**. Both versions were written after `216f761d`. **Made good** in `dff9c405` |
| `580e19ef` widens the excuse for a sampled history: a phone's own edit after a read no longer counts towards the updates that the read showed | The rule was wrong, since that edit cannot have been in the version, and the new one is as strict as a full history **but for one corner**. An own write whose answer was never recorded is dated by the first view that names it, so it could be taken for a later edit, and excuse a wait. That is from reading, and was not seen. The one test case that changed still checks that a later read excuses nothing |

### As strict, or stricter

| change | verdict |
| --- | --- |
| World 1 with thin links may no longer break `Remade`. Four stalled worlds and two open stories must now pass | Stricter. Their seeds and steps are unchanged |
| In `standby-takes-over`, the border truck calls at a camp with no standby | The workload changed because a planted bug went unnoticed, not because the story failed. Only the timeout can now start the standby, so it is stricter. We played the old story on the final code, and it passes too |
| The unit test of second copies of summaries became four tests | As strict. They have its cases: no room, a writer that is present or only just absent, a missing writer, and dropping a copy at custody and not before |
| The drill's ports, and a desk test's failure message | No assertion changed. That desk test's failure was fixed in the product |
| The intake trial has no simulated power cuts, and its other shelters make no pushes | It is a measurement, and no fault test. Its figures cannot be compared directly with earlier ones. Every other run on processes keeps its power cuts |
| Merged histories share the rows of editions, and rows with no followed write have no holders | The same judgements, with less work |
| The simulated disk's scan has a quick path | It visits the same rows, and notes the same damage |
| A delta takes one job in place of two, and the offer window is 10 MB in place of 5 | Each exact figure follows a deliberate change, and both tests gained assertions |
| The tray's test of a changed draft, the name sieve's test, and other unit tests of code that moved | They call the new functions with the same assertions |
| Planted bugs | Three follow code that moved. `moved-hub-keeps-its-segments` now disables a second rule too, so it shows only that one of the two is needed |
| The test of huge pages applies only to a program that asks for them | It changed after it failed for the static programs, which do not use mimalloc, so it was wrong. We saw that the glibc release build does ask, so that is checked as before. The test would pass unchecked if mimalloc stopped asking |
| The limits on `Replica`'s methods and files | Lower, so stricter |

One change to the product is outside what an existing rule can see. A small phone in a divided fleet now carries some copies in memory, and may drop them at any time. `Eviction` sees only disks.
Hostile world 14100 (`--districts --large`) passed before that change, by its author's account, and now has a test that is expected to fail. It was in no test before.

## Replacing the rule that the sixteenth review found weaker

These are their author's notes, and no review. The looser rule for samples is gone. A sample now keeps what each moving device wrote and showed of the other records, and when its shelters got those.
A late copy is excused only if the shelter lacked a named update of that past, or had fewer of a record's updates than the device had read. `check` lists such waits.

The first version explained 5 of the 8 complaints of `province-light`. In the other 3, a phone had read two updates of a record and then edited it, and the checker let that edit make up the shelter's two.
With such edits left out, **all 8 were false**: each shelter lacked an update that the phone had read. Histories recorded at `ba4e87d` do not order a read and an edit of one instant, so the read is taken as first. Later ones keep that order.

## An eighteenth review: the changes since `e03c6342`

This is a model's review, by reading. It wrote none of the changes, and built and ran no test, world or planted bug. It covers the commits up to `a2c56f20`,
and the changes then pending for drops, marks, backups, sheets, last copies and the dates of news. No existing story, seed or time limit changed.

Four tests are gone. Each is judged below.

| gone | successor |
| --- | --- |
| `an_edition_in_transit_is_never_pinned_and_a_segment_is_until_it_has_custody` | `an_edition_and_a_segment_in_transit_are_each_pinned_until_they_have_custody` |
| `among_few_shelters_a_delivered_segment_stays_until_its_room_is_needed` | `among_few_shelters_a_delivered_segment_stays_until_a_phone_is_its_third_holder` |
| `a_write_stays_until_it_has_a_place_however_old_it_is_and_however_short_the_room` | `a_write_stays_however_old_it_is_and_however_short_the_room_even_once_it_has_a_place` |
| `the_overlap_of_pages_never_borrows_from_the_count_of_a_phones_own_hits` | `a_check_out_between_two_pages_hides_nobody` |

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| `a_count_that_a_backup_remembers_is_not_believed` demands a refusal. It changed after it failed | Stricter on the count: the old test allowed any wrong value but a lone 130. **Weaker on writing:** it demanded that the stocktake be accepted, as P59 promises. Only a unit test, with no rollback, shows that the refusal ends | Send it again once the phone is back in range, and demand exactly 150. State the cost under P59 |
| `tools/promise-check` excuses a refused retry after 4,096 later keys | Stricter for "its write was made". **Weaker for `key_expired`**, which broke P59 unless there was an outage or a loss. A 64 MB phone is documented to remember about 130,000 keys | Give `key_expired` a bound of its own, from the disk's size |
| `a_retry_counts_once_after_its_key_has_left_the_ring` demands the first answer | Stricter at 600 keys. But **it no longer shows that a refused retry leaves the count alone**. Unit tests check only the refusal | Add a case beyond 4,096 keys, with the old assertions |
| `a_revoked_shelters_position_stays_until_there_is_another` became an expected failure | **Weaker**, because its fix was withdrawn. Both date from after `e03c6342`, and the bug is open again. Its last assertion is no longer reached | Assert in a passing test that another shelter can locate the camp again |
| `Eviction` lets an edition in transit go once three others have the summary of a write with no body. It changed after world 5000153 failed | **Looser, but the old rule was wrong.** It asked for three whole holders, though the checker never counts an edition as a whole copy. Writes with bodies were already judged this way. That world still breaks `Eviction`, as an expected failure | Add an edition to the judge's test of drops: broken with two other holders, and not with three |
| `a_radio_is_thin_though_the_peer_is_beyond_a_router` must now pass | **It asks less than the expected failure did.** That asked for no beacons, and this looks only at the first instant. Another test pins 8 beacons in the first 10 minutes | That test bounds it. Call the bug bounded, not gone |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `judging/carried.rs` replaces `transit.rs` | Stricter, but for editions. One holder no longer suffices among few shelters. It also judges second copies, carried writes, a shelter's texts, copies in memory, overwritten rows and drops between censuses. A write that survives only as a carried write or a second copy must arrive. It asks for fewer than three holders only if the fleet has no three other devices. No test of the judge covers that, nor a carried write that counts on second copies |
| The three gone tests of transit | Stricter. Each allowed a drop before custody, which its successor forbids. A new test shows that a carried write does go in the end. Their fix has a cost: a full truck among few shelters can stop carrying, which has an open story |
| The gone test of overlapping pages | As strict. Its function was deleted, and its successor tests what the overlap was for, at a shelter |
| Expected failures that must now pass: a code's last place, two versions of a stock, keys of free text, a reconnecting link's budget, a radio with only IPv6, and a bundle among few shelters | Stricter. Their steps and limits are unchanged. `Testbed::cut` now forgets a thin contact, which took a later link's bytes |
| `a_key_that_has_left_the_ring_is_still_known` has 5,000 keys on 16 MB | As strict. Its old 1,000 keys now get their first answer |
| Eight tests of the command line enrol a late shelter into another folder | As strict. That keeps the founders from knowing of it, as before. No assertion changed |
| Hostile worlds | As strict. Without `--harsh`, a seed makes the same draws and the same story |
| The real-time pass | Stricter. Its fleet of two shelters, withdrawn in `e03c6342`, is back |
| `upgrade.py` compares `scope` in more answers, format 11 joins the upgrades, and tests of the feed, dates, totals and resaved cells gained cases | Stricter |
| An imported age reads "30 to 35" | As strict. The old text was the bug |
| A backup's test loses its row at the disk. Tests of second copies restart between passes. Others follow new formats, ports, clocks and signatures | As strict, with the same assertions |
| The planted bugs `drop-from-transit-early` and `date-an-edition-by-its-arrival` | They follow code that moved, and should be played again. The first now disables the rule for all that `Grounds::Carried` covers, so a catch may come from any of those kinds |

The first five remedies above were applied in `594207fd` and `0d282a73`. The next review covers those commits.

## A nineteenth review: the changes since `a2c56f20`

A model that wrote none of these changes reviewed them, up to `93cd28aa`. The commits after `46fca032` are in the last table. It read each commit's changes to existing tests, and the model in `random_casework.rs`, which the last review had not judged.
It built nothing, so no Rust test or planted bug was run. Where a verdict names a play, the story was played with the programs of `2162ba29` (old) and `ce075a61` (new).
The changes that the last review judged while they were pending are not repeated here.

Three tests are gone. Each is judged below.

| gone | successor |
| --- | --- |
| `a_count_whose_lost_amounts_are_unknown_is_left_in_dispute` | `a_count_whose_lost_amounts_are_known_only_as_a_sum_is_restored` |
| `a_value_beside_a_missing_one_is_shown_and_can_be_kept_once_the_other_writer_is_lost` | `a_value_beside_a_missing_one_is_shown_and_keeping_it_never_replaces_the_unread_one` |
| `harsh_worlds_show_only_their_known_bug` | `harsh_worlds_keep_every_promise` |

### The last review's five remedies, in `594207fd` and `0d282a73`

| test or rule | is it made good? |
| --- | --- |
| `a_count_that_a_backup_remembers_is_not_believed` | **Yes.** The stocktake is sent again in range, and must give exactly 150. P59 lists the refusal as a break |
| `key_expired` in `tools/promise-check` | **Yes.** It is excused only beyond the manual's 130,000 keys for 64 MB, in proportion to the disk |
| `a_retry_counts_once_after_its_key_has_left_the_ring` | **Yes.** After 4,500 keys, the retry must be refused as already made, and the count must be exact |
| `Eviction` for editions | **Yes.** `a_carried_edition_goes_only_once_three_other_devices_have_its_summaries` has both cases |
| Locating a camp again | **Yes.** `a_position_that_a_thief_may_have_set_is_not_given_as_sound` asserts it |

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| The model in `random_casework.rs` was corrected three times after failures, before its first commit. We had only its author's account of the earlier forms | The old model was wrong by `docs/desk.md`: a settlement is no new death, a later stated day does outdate a dated death, and a ruled-out namesake may be shown alive. But **the new one excuses more than that page does**. A namesake's account, or a settlement on another entry, lets a death be hidden. The kiosk may call a dead person alive if it names no place | Let only news contradict a death, and no ruled-out entry outdate one. Forbid "Alive" on the kiosk where nothing was ruled out |
| `OwnWrites` excuses a late copy while the shelter lacks the create's past. A sample also names updates by their version's digest, and follows indirect pasts | **Looser, but the old rule was wrong:** a shelter may not show a create without its past, and both sampled histories pass in full. We found no fault that the new rule would excuse. But **its tests only demand a pass**, so none shows that a new excuse ends. One excuse is also left out of the waits that `check` lists | Add cases that must be called broken, and list that wait |
| `a_revoked_shelters_position_stays_until_there_is_another` must now pass | **It does not make the expected failure's demand**, since it reads `unconfirmed_position`. The old test was wrong: a passing test demands the opposite after the same steps. The new one adds a second shelter. Maps and plans still lose the camp | Call the bug partly fixed |
| `a_false_claim_merges_alike_in_either_order_in_a_record_that_names_no_editors` must now pass | **It does not make the expected failure's demand**, since it gives the record the log's advice. A new test makes that demand of shelters. A phone whose hub is another phone can still differ, and no test shows that now | Keep the old body as an expected failure |
| `second_copies_of_text_leave_room_for_summaries_and_for_own_writes` | **Weaker, and the old test was not wrong.** The rule was changed on purpose. A busy phone keeps 8% free in place of 12%, 4% for its own writes in place of a sixteenth, and 2% for summaries in place of 4%. P17 holds, as that phone has already written 30%. Two cases are new. In 20 plays of a full camp, the name survived in 10 with the new programs, and in 2 of those with the old | Demand 4% for summaries in the two new cases, and record the rest as a cost |
| `a_phone_gets_a_guest_who_left_before_the_upgrade_from_its_hub` changed twice | The old test was wrong: a pass does not make the shelter the phone's hub. It is stricter in looking at the phone's own copy, but **30 seconds became 2 minutes** | Wait 30 seconds |
| `a_record_that_is_too_large_for_its_asker_is_refused_and_holds_up_no_other` has rosters of 60 and 100 edits | It covers two paths with the same assertions, but **the old roster of 70 is gone**, and was not wrong | Play 70 too |
| `a_wiped_shelter_takes_new_reports_while_its_history_comes_back` became an expected failure | **Weaker**, because its fix broke causal order and was withdrawn. Its demand is unchanged, and the bug is open again | List the bug in the known issues |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `ThreeDisks` starts again at each start or arrival, and asks for two disks in a camp of two. `Custodied` and `Lasting` count no holder that the writer had ruled out | Stricter. The first two minutes are judged as before, and the limit of 900 KB applies only to the added deadlines. No test of the judge demands that the new cases break |
| `a_blind_edit_must_be_readable_after_two_minutes_beside_a_shelter` gives two writes a second copy | As strict. Its history broke the stricter `ThreeDisks`. Both assertions are unchanged |
| A bare name in a search joins the device's past | Stricter, with a test of both outcomes. A larger past also excuses a wait for it, as the promise of order requires |
| `missing-writer-returns-with-its-text` has 96 rounds in place of 90. It changed after it failed | As strict. We played the old story: it fails only because the text now arrives early, where the story needs it to be missing. It passes with `whole` in that line. The new story keeps every expectation, and fails with the old programs |
| `wiped-laptops-writes-stay-saved` must now pass, with `lasting` in place of `custodied` | Stricter. The old line was wrong, since it rejects the better mark. We played both: the old programs give `saved`, and the new give `lasting` |
| `full-camp-makes-no-second-copy` must now pass | Stricter, with the same steps and seed. **The bug is not gone:** of seeds 1 to 8, the text is still lost with 2, 4 and 5, and with the old programs it is lost with all. Seed 2 is the open story `fourth-copies-leave-no-room-for-a-second` |
| Other stories that must now pass: `answers-meet-head-on`, `far-roster-outgrows-a-pass`, `posted-phone-cannot-release`, `posted-writer-cannot-give-its-text`, `edit-is-never-asked-for-again`, `large-roster-is-never-fetched`, `parked-truck-never-fetches`, `standby-misses-the-truck-with-the-ruling`, `full-phone-is-parked-by-an-unshown-edit` and `lone-full-phone-stays-stale-when-only-drives-come` | The same demands. Only their comments changed |
| `checker-demands-a-held-back-record`, `a_sample_tells_apart_the_amounts_of_a_busy_count` and `a_sample_keeps_an_indirect_past` must now pass | The same demands. They pass by the change to `OwnWrites` that is judged above |
| Other expected failures that must now pass: `a_draft_that_arrives_after_its_changed_version_stays_out_of_the_tray`, `a_tiny_phone_at_a_border_keeps_on_its_disk_what_is_not_custodied`, `a_stock_that_is_renamed_keeps_its_twin_out_of_the_list`, `two_versions_of_a_roster_whose_notes_differ_give_one_guest`, `a_false_place_that_the_log_never_has_marks_nothing`, `shelters_agree_though_a_device_signs_two_updates_under_one_id`, `shelters_notice_two_histories_of_one_length`, `a_district_that_a_map_leaves_with_two_camps_exports_its_texts`, `a_guest_who_had_checked_out_is_written_again`, `a_name_lasts_as_long_as_its_record`, `a_lone_phone_reads_the_last_of_a_long_trail`, `two_words_that_change_when_joined_raise_an_alert` and `a_likely_match_is_found_behind_thousands_of_strangers` | The same steps and assertions. The test of a name also tells `trim_names` which record is local, as it already told `trim_records` |
| `harsh_worlds_keep_every_promise`, `a_posted_phones_status_always_names_the_news_that_it_waits_for` and `a_withdrawal_outlasts_the_revocation_of_the_shelter_that_imported_it` must now pass | Stricter. The first has the same 200 seeds and allows no failure, the second gained three seeds, and the third an undo |
| The gone test of a count | Stricter. It pinned a dispute between 570 and a stale 600. Its successor demands 570 alone, which has every amount that the phone had seen |
| The gone test of a value beside a missing one | As strict. It was wrong to demand that the form name the unread text, which erased it. Its successor forbids that. A lone value can no longer be kept from the page, which is recorded as a cost |
| `a_shelter_names_a_hub_whose_stream_goes_on_from_another_history` | Stricter. Both shelters must name the device and the record, and neither may where the histories agree |
| `a_text_that_comes_after_it_was_given_up_is_kept` and `a_restored_write_is_custodied_by_the_receipts_of_its_camps_phones` were removed in `d2a25c02`, and came back in `6a759c97` | As strict. Their set-ups were wrong. Every assertion is back, and one is new |
| `the_boot_clock_counts_sleep`, `a_sighting_crosses_between_namespaces_and_outsiders_get_nothing`, the real-time passes and the users of `in_own_network` fail without namespaces. CI plays the new scene `short` | Stricter. They used to skip |
| `a_full_drive_fails_only_writes_even_after_a_restart` reads the flag's length | As strict. The file now always exists, and the program reads it in the same way |
| `each_step_runs_once_and_in_order`, `a_power_cut_before_the_commit_undoes_every_step` and `no_step_commits_or_writes_to_an_empty_disk` | The same assertions, but they now describe only a repair's migration. A start commits step by step, and a new test cuts the power at those commits |
| `the_memory_of_past_drafts_is_bounded`, `a_changed_draft_takes_the_place_of_its_earlier_version` and `a_full_tray_has_room_for_a_changed_draft` | As strict. They send a later version where they withdrew and added |
| `drafts_that_an_earlier_page_stored_are_still_sent` and `a_format_keeps_its_zeros_and_its_words_and_rounds_nothing` gained cases, and the promises' stories are also played over thin links | Stricter |
| `a_later_format_is_refused_and_left_as_it_is`, the upgrades, `one_walk_gives_what_a_walk_for_each_site_would`, `a_shelter_names_a_publisher_that_signed_two_editions_for_one_place`, `a_false_body_is_neither_shown_nor_carried`, `a_summary_that_differs_from_the_signed_one_is_noticed`, `each_update_of_a_run_is_proved_and_no_changed_one_is`, `a_device_of_another_wire_version_is_named_while_it_is_in_range` and the inventory's tests | As strict. They follow format 13 and new signatures |
| The lab's staged stream is one hash chain | As strict. The old one restarted its chain in each part, which now counts as a fork |
| The planted bugs `keep-too-few-loans` and `never-finish-catching-up` | The first plants the same fault in a changed line, and should be played again. The second changed and changed back |

### The remedies, and the other changes up to `93cd28aa`

| change | verdict |
| --- | --- |
| The model in `random_casework.rs` | **Made good** in `56c59cd1`, in all three points |
| The new excuses in `OwnWrites` | **Not made good.** `check` now lists the missing wait, but no test shows that any of them ends |
| The revoked shelter's position, the false claim and the wiped shelter's reports | **Made good.** Each is in the known issues. The first is called partly fixed, and the second has its old body back as an expected failure |
| `second_copies_of_text_leave_room_for_summaries_and_for_own_writes` | The two new cases demand 4% for summaries. **The busy phone's case stays weaker**, on purpose |
| The roster of 70 edits | **Made good** |
| `a_phone_gets_a_guest_who_left_before_the_upgrade_from_its_hub` waits 30 seconds again, but reads the record before it looks at the phone's copy. It changed after it failed | It makes its first version's demand, and checks the phone's own copy too. It is **weaker than the version of `05bf716e`**, which demanded that of an unused phone. That version was wrong, since a hub refreshes an idle member only every 6 hours, and by its author's account it never passed. No test shows that an unused phone is mended after those hours |
| `a_repaired_shelter_shows_its_other_records_though_fifty_updates_are_gone`, `a_repaired_phone_that_has_released_a_record_shows_its_own_unrelated_one` and `a_stock_that_is_moved_beside_another_is_not_its_twin` must now pass | The same steps and assertions as their expected failures |
| `a_refusal_of_consent_sets_the_mark_or_is_asked_about`, `a_cell_is_read_only_if_all_of_it_is_understood` and `a_status_that_is_not_wholly_understood_is_left_out` gained cases | Stricter |
| The helpers of the tests of lost sums and of carrying on | As strict. One follows a new signature, and one was split in two |

## A twentieth review: the changes since `88d40742`

A model that wrote none of these changes reviewed them, up to `cb991986`. It ran no Rust test. Stories were played with the previous programs (old) and those of `091b47fd` (new).
A run of the planted bugs was stopped after `hide-the-subject`, and had caught each one until then. The lab's worlds and `tools/promise-check` are unchanged.

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| `loose-write-behind-a-lost-place` and `small-camp-drowns-and-its-truck-is-damaged` are unchanged, but failed until changes to the stored rows were taken back | **They pass only by where the damage falls.** Of seeds 1 to 16, the first breaks `Dependencies` with 2, 3, 6 and 15, and the second `Remade` with 7. The old programs pass all 32. We did not find whether the system, the damage or the stricter checker makes the difference | Trace both, and keep seeds 2 and 7 as open stories meanwhile |
| `sighting-with-a-large-subject-is-never-fetched` became `a_sighting_is_shown_or_refused_whatever_the_size_of_its_subject` | **Weaker:** it demands a refusal where the story demanded the record, though the bug's file already allowed that. **A unit test of that name failed with the fix, and was removed in `0f18b270` with no cause found** | Restore the unit test, as an expected failure if need be |
| The excuse for a repaired device's held-back writes now covers shelters | **Weaker,** though order requires the wait. It covers only a saved write whose remembered past is out of reach. No new test shows that it ends | Add a case that must break once that past is back |
| `Intact` leaves out a device's notes | **Weaker.** No client sends them, but disks may now differ in them unnoticed, and clients see them as `after` and `since` | Demand the same notes in every copy of an update |
| The property test of sums always gives advice. `a_count_is_in_doubt_from_when_a_part_of_a_sum_turns_up_until_it_is_counted` became `with_no_advice_a_sum_that_follows_a_part_of_it_leaves_a_doubt_until_it_is_counted` | Stricter with advice, and the old order must now be exact. **Weaker without advice,** where only fixed cases remain | Run the old property without advice too |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `ThreeDisks` demands a second copy up to 60% full, an edition is no signed summary, and a writer's excuse for a missing subject ends | Stricter. No test of the judge demands that these break |
| A repaired device is held to its past, a shelter must stop catching up, an unanswered write excuses one update, and small disks keep loans | Stricter, with tests of both outcomes |
| `a_handheld_with_no_news_does_not_end_the_wait_for_a_stranded_hand_out`, `a_member_of_a_camp_with_no_laptop_waits_for_a_stranded_hand_out_until_a_vehicle_passes` and `a_member_of_a_camp_with_no_laptop_waits_for_a_write_that_is_gone_only_until_a_vehicle_passes` were renamed | Stricter. They were wrong to demand an older version. The record now waits for a person |
| `a_laptop_that_has_lost_a_certificate_is_still_heard` | As strict. It was wrong to demand a report without its past. The report must be carried, and arrive after `carry-on` |
| The tests of undoing and of pending texts read before they edit, and the first release's set-up ends the repair's wait | As strict. Each keeps its situation and its assertions |
| Expected failures that must now pass | The same demands, or stricter for the recount and the rival amounts. The liar now also signs its false trail. Both moved stories fail with the old programs, and pass with the new |
| `known_bug_a_lasting_mark_waits_for_a_shelter_that_was_enrolled_late` | Stricter. `Pledged` may no longer break |
| Helpers that were split, and tests that follow new signatures | As strict |

## A twenty-first review: the changes since `cb991986`

A model that wrote none of these changes reviewed them, up to `2c89423b`, from the diff and the log. It ran nothing.
`crates/check` and `tools/promise-check` are unchanged since `cb991986`.

### Weaker, at least in part

The first three rows break the rule for fault tests: a test failed, the system was not fixed, and no test as strict took its place. An expected failure records a bug, and does not fix it.

| change | against `88d40742` | against just before | to make it good |
| --- | --- | --- | --- |
| `hostile_worlds_keep_every_promise` lets worlds 895 and 1177 break `Dependencies`, and an expected failure has them (`615c29d8`) | **WEAKER.** All 2,000 worlds had to keep every clause. The checker has become stricter since, but the whole clause is waived in these worlds, even what the old checker caught | **WEAKER.** Any number of violations of that clause pass there, with any cause. Other clauses and worlds must still hold. The bug's file says that the checker asks more than the docs, but the checker was not replaced | Fix the system and remove the filter. If the checker is wrong, replace its rule and have that reviewed. Meanwhile, demand the exact violations |
| World 1228 took the place of 1177 in both tests (`b2b332c1`) | **WEAKER,** for 895 and 1228 | **WEAKER** for 1228, and stricter for 1177. **The excused seed was changed to follow a failure.** By the commit's account, 1177 passes only because the cut moved, so its failure, a repaired phone's write that lacks a dependency, is no longer shown there. No trace of 1228 is recorded. The bug's file still names 1177, and names neither 1228 nor this expected failure | Trace 1228, keep the failure of 1177 as an open story, and correct `truncated-shelter-shows-older-than-its-past.md` |
| Seed 32100154 left `a_drive_brings_a_small_hub_the_records_that_it_has_sent_for`, and is an expected failure (`acde8f69`) | Stricter only in that no test named this seed. It came in `852cbaf0` | **WEAKER.** Every clause had to hold, and now `Identical` must break, on any device and with any cause. The others, `OwnWrites` among them, must still hold. The old test was right. The commit says that the seed "now" breaks `Identical`, and does not say which change did that | Find whether a fix caused it, mend the stale phone, and put the seed back |
| The unit test that `0f18b270` removed is back as `known_bug_a_sighting_whose_subject_is_over_the_stated_size_is_refused` (`40a88ca0`) | Stricter. There was only an open story | Stricter than no test: six fetches must end. **WEAKER than the test that was removed.** Its steps, sizes and assertion are the same, but it passes when the largest subject is shown, which had to be refused. It does what the twentieth review asked, but the cause is still not traced | Trace it, fix it, and remove `should_panic` |

### As strict, or stricter

| change | against `88d40742` | against just before |
| --- | --- | --- |
| `check_upgrade` demands format 14 in place of 13 (`f554f132`) | As strict | As strict. It still demands exactly the current format |
| `a_later_format_is_refused_and_left_as_it_is` uses 15 in place of 14 | As strict | As strict. It is still the first unknown format, and the file must be untouched |
| Folders and a drive of format 13 must open whole | Stricter | Stricter. The two tests are new |
| The desk and import fixes (`def5e861`, `622573da`, `8dc55263`, `5d0d8aff`, `83e5c1b6`) | As strict: these commits changed no existing test or helper | As strict. They add seven tests that must pass, and the expected failure `known_bug_a_guest_who_is_listed_after_a_sighting_is_in_the_shelter` |
| The helpers `phone` and `write_alone` in `recovery.rs` are shared with a new test (`35c75cc8`) | As strict | As strict. Only their visibility changed |

## A twenty-second review: the changes since `c3f2551`

This review is model-made. A model that wrote none of these changes reviewed them, up to `c8099902`, by reading only. It built nothing and ran no test.
Tests that only moved are not listed. `tools/promise-check`, and the code that draws the hostile worlds, are unchanged.

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| `second_copies_of_text_leave_room_for_summaries_and_for_own_writes` has gone, and `second_copies_leave_only_room_for_shorter_ones_and_for_own_writes` took its place | **WEAKER.** The new limits follow an intended change, and short texts must now fit. But nothing is asserted of `hub_can_spare_room`, whose rule changed in the same commit. The room demanded for summaries falls from 2 to 4% of the disk to 50 summaries of 200 bytes. The own write that must fit falls from 22, 12 and 4% to 18, 8 and 2%, though it is now tried after the summaries too | Assert `hub_can_spare_room` on both sides of its limit. Demand the exact free room after each of the three fills |
| `a_round_that_only_swaps_pieces_gains_nothing` drives the whole loop | Stricter about the totals and the end of the loop. **WEAKER about its own subject:** it lost the round in which the count falls back from 6 to 4. A loop that compares with the last round, and not the best, now passes, and could swap pieces for ever | Use the counts 9, 4, 6, 4, and expect 4 early pieces |
| `a_row_that_is_left_out_still_protects_its_person` clears the first import, but not the one that asks for the mark | **WEAKER.** Unread text, such as "popped out", now hides a person too, so the last assertion can hold though no mark was written. Only the plan's remark still tells the two apart. The unchanged `a_refusal_in_person_finders_csv_marks_its_person` may have the same gap | Call `clear_imports` before each assertion that the kiosk hides somebody |
| `a_column_that_may_refuse_disclosure_or_tell_of_a_death_is_used_or_asked_about` accepts "(Dead)" as well as "checked out" | It follows the plan's new wording, and is stricter for the harmless columns. **Slightly WEAKER for the others:** a plan that called a discharged, injured or unconsenting guest dead would pass | Give each column its own expected outcome |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The judge's ledger does not count a value as replaced in a field where the write says that it `spared` it | AS STRICT. A spared value must then be shown, and `check_replaced` still breaks `Concurrent` if the client had just read it. The judge trusts `spared` no further than it trusted `replaced`. No test of the judge and no planted bug covers either outcome |
| The helper `outlives_an_edit_of_both`, with `an_edit_of_two_fields_leaves_a_text_that_has_not_arrived` and `an_edit_leaves_an_unread_text_though_it_replaces_the_status_that_came_with_it` | STRICTER. Both devices must show the whole text, the reply must name what was spared, and the expected failure must pass, with `seen` and without. The second status that it used to demand came from replacing an update in all fields or none. It no longer looks at `pending` before the text arrives |
| `no_id_decides_which_of_two_confirmed_men_is_the_reports` | AS STRICT. The totals are still exact, in both orders. The old ones were wrong to leave out a dead man who belongs to no report |
| `undoing_a_reunion_puts_the_person_back_as_they_were` answers the new question | AS STRICT. Its assertions are the same. New tests demand the question, and others still reunite a living person with no answer |
| `a_mark_that_comes_after_acceptance_is_put_before_staff_and_the_visitor_is_told` | STRICTER. The place must be hidden before staff act, where the old test demanded the leak. Its last assertion now holds even if the second acceptance does nothing |
| The fixture `segments` in `crates/log/src/deltas/tests.rs` signs and seals its own entries | AS STRICT. It has the same three segments of one wide record and 200 small ones, and the real sealing code. Its values are now hexadecimal. No assertion changed, and the tests that need a replica keep one |
| `uses_are_refused_in_order_as_the_disk_fills` | STRICTER. It keeps the old order, and adds one of nine uses on a busy phone |
| `long-edit-never-spreads-in-one-district` must pass | STRICTER. Its steps are the same |
| A sweep of hostile worlds gives up on a world after 900 seconds | STRICTER. Such a world fails the test or the command, and every verdict still counts |
| The simulator takes a drive in with the program's own loop | AS STRICT. It now runs the code that ships |
| `check_upgrade` demands format 15, and `a_later_format_is_refused_and_left_as_it_is` uses 16 | AS STRICT. They are still the current format and the first unknown one |
| `the_drive_page_waits_for_a_button_and_shows_a_doubtful_fill_as_a_warning_even_after_a_restart`, `the_shortcut_finds_exactly_what_comparing_every_pair_does`, `a_fixed_peer_is_reported_only_while_it_is_silent_or_cannot_be_asked` and `texts_that_were_refused_get_second_copies_once_a_full_neighbour_has_some_room` gained cases | STRICTER |
| `an_injury_outlasts_an_edited_export_and_reaches_another_fleet`, `a_sheet_of_people_makes_one_report_or_sighting_of_each_row`, `a_withdrawn_person_stays_hidden_in_whichever_order_the_files_come`, `a_notes_later_news_is_not_answered_by_what_answered_its_first_version`, `news_that_is_written_on_an_older_disk_reaches_an_importer` and `known_bug_a_search_costs_no_more_for_a_wide_roster` call `clear_imports` | AS STRICT about their subjects, with the same assertions. They no longer show that such an import reaches the kiosk with no step by staff, which is the intended change |
| `a_revoked_devices_amount_is_flagged_though_another_cancels_it_after_a_stocktake`, `a_clock_that_is_two_days_fast_does_not_outrank_later_news` and `a_guest_who_is_listed_after_a_sighting_is_in_the_shelter` must pass | STRICTER. They have the steps and assertions of their expected failures |
| Tests and helpers that follow new signatures, and the paths of the planted bugs | AS STRICT. `released` permits every copy that it is given, so the same copies are dropped |

### What followed the twenty-second review

The author of the integration made these changes, and nobody else has reviewed them yet.

- All four weaker tests were mended as the review proposed.
- `WORLDS_WITH_AN_ERASED_PAST` has only 895. World 1228 must now keep every promise.
- `a_camp_whose_laptop_is_lost_in_its_busiest_hour_is_still_heard_from` demands that every probe which was written is found. Its old count of "never" meant just that, and now includes refused probes.
- `a_status_that_is_put_back_still_follows_the_news_that_it_corrected` answers the new question about a reunion.

## A twenty-third review: the changes since `818a355c`

This review is model-made. A model that wrote none of these changes read their diffs, up to `917c78de`. It covers the four edits that followed the twenty-second review too.
The judge in `crates/check/src/judging`, `tools/promise-check`, and the code that draws the hostile worlds are unchanged. No story has lost a line.

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| `a_page_that_has_only_one_of_two_renamed_twins_from_an_earlier_release_leaves_it_out` must pass, but waits until the twin has gone | **Slightly WEAKER** than its expected failure, which asked the first page. The product can still show both copies just after a start, and the bug's file says so | Keep the first page from listing the copy, or list what is left as a known issue |
| `a_full_shelter_hands_its_writes_to_a_shelter_that_it_cannot_dial` must pass, with other steps | Stricter in that the whole text must arrive. **WEAKER** in that the taker is now a hub that lists the shelter. A taker that is no hub still gets nothing. That is a known issue, and it no longer has an expected failure | Add an expected failure for a taker that is no hub |
| The outside cases that find text in `store.db`, once that is encrypted | **WEAKER,** with no edit at all. `lose_block_with` finds nothing and silently spoils the last block, so four cases hold without their trigger. The others that look inside the store end in an error | [A patch](attempts/outside-cases-encrypted.md) has them look in the decrypted pages. The reviewer wrote it, and nobody has reviewed it |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The expected failure `a_device_keeps_its_order_in_worlds_where_damage_erases_its_past` has gone, with `WORLDS_WITH_AN_ERASED_PAST` | STRICTER. All 2,000 worlds must keep every clause, as before `615c29d8`, and world 895 has a test of its own. The step before, which left only 895 in the list, was stricter too. World 1228 passes by a change of timing, and not by a fix |
| `a_camp_whose_laptop_is_lost_in_its_busiest_hour_is_still_heard_from` compares the finds with `limit.count` | AS STRICT. `limit` has one entry for each probe that was written and each far shelter, so the equality holds only if each was found. It also demands that there is one |
| `a_status_that_is_put_back_still_follows_the_news_that_it_corrected` answers `met` | STRICTER. The question must be asked, and every later assertion is the same |
| `second_copies_leave_only_room_for_shorter_ones_and_for_own_writes`, as mended | AS STRICT, for the intended limits. It demands the room after each fill, and `hub_can_spare_room` on both sides of its limit |
| `a_round_that_only_swaps_pieces_gains_nothing`, as mended | AS STRICT. The count falls back from 6 to 4 again |
| `a_row_that_is_left_out_still_protects_its_person` and `a_refusal_in_person_finders_csv_marks_its_person`, as mended | AS STRICT. They clear the imported text first, so only a mark can hide the person |
| `a_column_that_may_refuse_disclosure_or_tell_of_a_death_is_used_or_asked_about`, as mended | STRICTER. Each column has its own outcome |
| `a_mark_hides_no_stranger_with_a_like_name`, `a_stranger_with_any_number_of_addresses_leaves_a_place_for_a_visitor`, `bundles_that_no_peer_ever_accepts_make_way_for_others` and `one_shelter_cannot_revoke_every_device` start with `limit_` | AS STRICT. Only their names changed, and each must still fail with the same message |
| `a_full_device_refuses_every_link_that_it_has_not_dialled` became `a_full_device_refuses_every_link_but_a_handover` | It follows an intended change, and adds thin links. Another test still demands that a full device takes no news and no notice in a handover |
| `a_salvaged_segment_is_taken_back_with_less_free_room_than_its_size`, `a_camp_of_phones_that_a_stale_key_has_numbered_again_is_listed_once` and `two_copies_of_the_key_give_two_new_camps_different_numbers` must pass | STRICTER. They have the steps and assertions of their expected failures |
| The tests of the store, the command line and `tools/audit` find their text in the decrypted pages, and spoil the ciphertext at that place | AS STRICT. The same bytes of the file are hit. The cipher spreads the damage to a whole 16-byte block |
| `check_folders` scans each upgraded folder for names and keys | STRICTER. It first demands that the scan finds them in the old folder |
| `a_guests_twin_does_not_outlive_a_correction_or_a_check_out` counts the names on each roster's page | It follows an intended change, that twins are one roster, and is as exact |
| `the_public_learns_nothing_and_can_write_only_what_the_forms_ask` allows a field `same/KEY` | AS STRICT. The list of fields is still exact, and the suffix must be a key and not a record's id |
| [The outside cases' controls get `--clear`](attempts/outside-cases-clear.md) | AS STRICT. No trigger, limit or verdict changed, and the triggers still run with the default settings |
| Tests and helpers that follow new signatures | AS STRICT |

### The limits of the model

The question for each row of [that table](../docs/known-issues.md#limits-of-the-model) was whether two histories give a device the same bytes, whatever the program had done before.

| row | verdict |
| --- | --- |
| A write behind a lost segment, whose list of dependencies is lost too | **Not a limit, and moved back to the bugs.** The list is missing because the program sends it after the bodies, and the bug's file says that sending it first would close the gap. That is a trade-off |
| A kiosk on an older copy of its disk | A limit for an image of the whole disk. A counter outside the folder would reveal a folder that was put back |
| A past that no peer remembers | A limit, for others' updates. The story `truncated-phone-writes-without-its-past` does not show it, since a known rule makes that pass. It belongs to [a listed bug](bugs/write-overtakes-its-writers-lost-write.md) |
| A shelter that nobody has heard of, and a wiped phone's receipt | Limits |
| A phone that keeps an update which no log has | A limit, given finite disks. Only a phone that kept the whole signed log could avoid it |
| Edits in turn that are shown as a dispute | A limit. Stored edits of earlier releases do not say what their writers had read, and neither does a partial `seen` |
| The six rows in [the threat model](../docs/threat-model.md#limits-of-the-model) | Limits of the chosen authority and of finite room. A rule that two shelters must agree on a revocation would lift the first, at the cost of a lone shelter's power to revoke |

## A twenty-fourth review: the attempt to replace editions with cores

Cores were not kept, so the tests of editions that are named below are all still in the suite. The verdicts apply to the attempt's patch.

This review is model-made, by reading. No story changed, the judge is unchanged, and each seed draws the same world as before. The judge treats a core as it treated an edition: as no copy.

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| The expected failure `a_ruling_undoes_what_a_publisher_and_its_witness_have_forged` has gone | **WEAKER.** Its bug is still open. The new tests demand only that the forgery is flagged | Keep an expected failure for cores |
| `scripts/planted-bugs` has 6 bugs about cores, where it had 12 about editions | **WEAKER.** Both that the `Version` clause had to catch have gone, though a segment that replaces its core is a new way to apply an update twice | Plant one there |
| The model plays 4,000 worlds in place of 20,000, and switches off 8 rules in place of 16 | **WEAKER.** It no longer models caches that replay updates, or receipts that never come. Its checks for `UpdatesAreAppliedOnce` and `OnlyWholeSegmentsArePledged` only restate the switch | Play 20,000, and say what is not modelled |
| `a_witness_refuses_a_draft_that_leaves_out_an_updates_past` became `a_hub_cannot_have_a_write_shown_abroad_before_its_past` | **WEAKER.** It has no control, so it passes if the core is refused for any reason | Demand that the write is shown once its past has come |
| `an_edition_and_a_segment_in_transit_are_each_pinned_until_they_have_custody` became a test of a core | **Slightly WEAKER.** A core that simply vanished would pass | Demand the exact bytes, as before |

The author then made all five good, and the reviewer read that change (`528cc929`). `known_bug_a_ruling_undoes_what_two_vouchers_have_forged` and the planted bug `apply-a-core-and-its-segment` are new.
The model plays 20,000 worlds again, and still leaves out replays to caches and receipts. The reviewer did not run the planted bugs.

### Replaced by a test as strict, or stricter

| the test that has gone | its replacement | verdict |
| --- | --- | --- |
| `a_segment_that_no_edition_covers_leaves_its_district_in_the_end`, `the_standby_at_which_the_border_carriers_call_becomes_the_publisher`, `a_standby_takes_over_from_a_silent_publisher_and_stops_when_it_is_back`, `a_standby_takes_over_at_once_from_a_publisher_that_is_declared_lost` and `a_border_carrier_that_shares_its_tag_still_takes_the_news_across` | `news_leaves_at_once_from_any_camp_that_a_border_carrier_calls_at` | STRICTER. The news must cross on the first trip, with no town involved. The old tests allowed hours or days |
| `a_truck_that_is_sent_to_another_district_brings_the_segments_that_nobody_has_published` | `a_truck_that_strays_into_another_district_brings_the_news_at_once` | STRICTER |
| `a_lone_phone_gives_its_writes_to_a_vehicle_of_any_district` | `a_lone_phone_gives_its_writes_and_their_past_to_a_vehicle_of_any_district` | STRICTER. The write must be shown on the vehicle, and be there whole |
| `a_publisher_alone_cannot_forge_an_update` | `one_device_alone_cannot_forge_an_update` and `two_devices_of_one_camp_do_not_make_a_core` | STRICTER about one thief. The design is weaker against two, since neither need be a publisher, and the threat model says so |
| `a_publisher_cannot_hide_an_edition_behind_another_with_the_same_place`, `a_publisher_cannot_hide_an_edition_behind_a_segment_of_its_own` and `two_witnesses_with_one_tag_do_not_sign_rival_drafts`, and the expected failures `a_witness_that_has_lost_its_disk_signs_no_rival_draft` and `two_witnesses_with_one_tag_that_have_not_heard_of_each_other_do_not_sign_rival_drafts` | `a_hub_cannot_hide_a_write_from_other_districts_behind_a_second_history` and `nor_can_it_if_both_histories_end_at_the_same_position` | AS STRICT as P86 asks. Hiding used to be refused, with two gaps. It is now detected and undone with no ruling, so the hidden write is late and not lost |
| The expected failure `a_publisher_and_a_witness_that_have_lost_their_disks_begin_a_new_stream` | `a_hub_and_a_carrier_that_have_lost_their_disks_hide_no_news` | STRICTER. It must pass |
| `a_handheld_that_has_dropped_its_log_takes_an_edition_whole_and_remembers_its_cut` | `a_handheld_that_has_dropped_its_log_remembers_the_cores_that_it_had` | AS STRICT |
| `the_home_district_rebuilds_an_edition_from_its_header` | `a_core_that_comes_home_first_gives_way_to_its_segment_and_counts_once` | The mechanism has gone. The new test holds the case that takes its place |
| `a_level_follows_the_road_and_does_not_flap_at_a_threshold` and `devices_that_one_key_enrols_later_have_different_witness_tags` | None | Their code has gone, and neither held a promise |
| `a_border_carrier_may_drop_editions_without_receipts_and_a_home_truck_may_not_drop_segments`, `a_camp_that_a_map_moves_exports_the_texts_that_it_had_published`, `a_carried_write_that_an_edition_shows_is_placed_again_only_if_its_camp_stays_silent`, `a_drive_gives_the_texts_of_segments_for_which_an_edition_stood`, `a_handover_gives_the_segments_for_which_an_edition_stood`, `a_hub_from_another_district_serves_members_that_have_its_old_segments_only_as_editions`, `a_record_from_an_edition_has_no_digest_and_opens_by_its_writers_proof`, `a_repaired_shelter_takes_its_editions_back`, `a_restored_laptop_waits_for_the_editions_that_its_camp_has_had`, `a_wiped_laptop_catches_up_from_the_editions_of_what_it_had_pledged`, `an_edition_of_bulky_summaries_is_no_larger_than_a_full_segment`, `another_districts_edition_goes_ahead_of_older_segments`, `editions_keep_their_ordering_rules`, `real_devices_take_in_every_edition_across_restarts_and_the_shelter_finds_the_names` and `with_districts_its_sighting_crosses_the_border_in_an_edition_and_is_opened_there` | The same tests, renamed for cores | AS STRICT, for cores. Stored editions, which stay valid, now have three tests, and none of them repairs or wipes a device |

### On real processes

With cores, `tools/promise-check` held in the scenes `publisher` (seed 7102) and `stranded` (seed 7103). So did the upgrade of a divided fleet that had stored editions, with a wipe and a restore from a drive after it.
One answer was wrong. Once a town and its border truck are revoked, the genuine reports that they vouched for are flagged everywhere, even at the shelter that wrote them, and their places leave the kiosks. A next attempt should not flag an update whose signed segment the log has.

## A twenty-fifth review: locks, addenda, backlogs and search

This review is model-made, by reading. No test has gone, and the judge and the stories have lost no line.

| change | verdict |
| --- | --- |
| In `one_code_admits_its_stated_number_of_phones_and_each_can_be_revoked_alone`, the stolen phone writes out of range, and then returns | STRICTER. It still offers a write that was made after the ruling. The desk must now lack that write, and the phone must be locked |
| [The outside case `ops-repair-forgets-revocation` starts its thief from an earlier copy](attempts/outside-cases-revoked.md) | AS STRICT. A laptop that had forgotten the ruling would not lock the copy, and would take its write |
| The test of prepared searches in `crates/names/src/index.rs` adds 600 strangers in place of 200 | AS STRICT. It still has one case on each side of the threshold, which has moved, and its counts are exact |
| The catalogue's test shelter saves its rows at each fold, and `Secrets` can look for a folder's key too | STRICTER |
| Tests and helpers that follow new signatures | AS STRICT |

## A twenty-sixth review: tokens, feeds, the rehearsal, and the attempt at a headquarters

This review is model-made, by reading. No test has gone. The work on tokens, feeds and alarms changed no existing test. The headquarters was not kept, so the last three rows apply to its patch.

| change | verdict |
| --- | --- |
| The field rehearsal waits for its stolen phone to lock, and then lifts the ruling on that phone alone (`e598f9e1`) | STRICTER. The phone must lock. Its peers still hold the ruling, it still writes, and `judge_outsiders` is unchanged |
| `full-hub-reads-one-edition-a-day`, `large-full-hub-hardly-relays` and `relay-fills-with-home-segments` must pass | STRICTER. Their steps are those of the open stories |
| The judge does not count a headquarters among the shelters that make a write lasting (`is_home`) | AS STRICT in a fleet that has none, since every changed expression then has its old value. With one, a lasting mark needs three other shelters, and the loss of the headquarters excuses nothing |
| `homes_due` takes `max(1).min(reachable)` in place of `clamp(1, reachable)` | AS STRICT. The two differ only where a group's sole shelter is a headquarters, and the old one would panic |
| Hostile worlds can have a headquarters | STRICTER. It is off by default, and draws nothing then, so each seed keeps its world. A first draft left out worlds with few shelters, to avoid the judge's older rule, and they are back |

### What was run beside the last four reviews

All of it ran on real processes, built with the dev profile, on a machine with three to five times as much work as cores.

| what | result |
| --- | --- |
| `tools/promise-check short`, seed 7101, on the code of `917c78de` | Every check held, over 709 writes. It was not run again on the later merges |
| A kill or `EIO` at the calls of a folder's first start with encryption (164 runs), that start on a full drive, and a lost block in an old store | Nothing more was lost than with the earlier program, and nothing stayed in clear |
| A key file of the earlier release beside a sealed `fleet` file | The device would not start, and `enrol` could bring that about. It is fixed, and `crates/cli/tests/cli/mixed_folders.rs` has the tests |
| Faults during `protect`, a protected laptop's repair and restore, and the undoing of a stolen shelter's rulings | Each held |
| Narrow tokens and the outside page, against a mark and a revoked shelter | No record was shown |
| A follower of `/v1/changes`, through kills, a rollback and a wipe | It skipped nothing. It kept one value whose only copy went with the rollback, and `rewound` said that updates were missing |
| 424 of the 567 quick outside cases that held at `c3f2551`, on several builds | No regression was confirmed. Six need older programs, and `admin-restored-shelter-gives-a-number-twice` ran out of time twice. Four failed once at `5e421c69` under peak load, and then held with `818a355c` and with a later build: `security-flood-takes-the-pass`, `api-sent-out-search-is-crowded-out`, `api-search-is-never-sent-out` and `client-search-misses-the-camps-own-report`. The groups `core`, `known`, `load`, `record`, `net`, `link`, `radio`, `size`, `grow` and `stress` were not run |

## A twenty-seventh review: segments in memory, and held-back writes

This review is model-made, by reading only.

| change | verdict | to make it good |
| --- | --- | --- |
| `a_held_back_write_crosses_each_link_once_though_every_member_joins_again` bounds the bytes of each earlier holder, and no longer those of the whole camp (`8c0648a7`) | **WEAKER** than its first form in `918e07c2`, and the commit gives no reason. The old bound would also refuse a first copy for a newly chosen keeper, which the test's name allows. But other devices now have no bound at all, and nothing demands that there is a holder. It did still catch a backlog that crossed twice, which `aa5fb039` fixed with no change to the test | Demand three holders, and bound every other device to one copy |
| `a_segment_in_memory_stays_until_three_other_devices_have_it` and `known_bug_a_segment_that_is_larger_than_the_disks_room_outlasts_a_restart` use a fleet of two districts (`26c636c8`) | AS STRICT. Their steps and assertions are the same, in the only kind of fleet that still keeps such a segment in memory. The failing world was met by a change to the program, and the new `in_one_district_only_a_custodied_segment_is_kept_in_memory` holds the other kind | Nothing in the tests. With districts, a restart still drops an uncustodied copy in memory. In one district, such a segment now waits at a carrier that has no room for it |

## A twenty-eighth review: cores, the link's coder, a headquarters and erasure

This review is model-made, by reading. It covers the changes since `a60c2cbf`, and some older ones that earlier reviews described without their paths.
Cores are now kept, so [the twenty-fourth review](#a-twenty-fourth-review-the-attempt-to-replace-editions-with-cores) applies to the product. Its replacements were compared by name, and only their later changes were read.
No failing test was deleted, though one became an expected failure again. No existing seed was changed. Each changed timing or workload is named below.

### Weaker, at least in part

| change | verdict | to make it good |
| --- | --- | --- |
| `crates/lab/tests/stories/open/truck-takes-the-same-bundles-again.story` is an expected failure again | **WEAKER than at `c98c6faa`, and it marks a regression.** It had to pass there, with cores alone. Its author reports that it fails with the link's coder and cores first, so the test was relabelled and the program was not fixed. The file is byte for byte that of `a60c2cbf`. A shelter does not find a name in time, and [the bug](bugs/news-stops-at-a-full-phone-on-a-border.md) says why | Fix the program, and move the story back to `mended` |
| `a_changed_delta_restores_nothing_else_and_a_whole_segment_mends_the_stream` became `a_changed_delta_is_refused_or_gives_a_segment_of_its_span_to_verify` (`crates/log/src/deltas/tests.rs`) | **WEAKER.** It changes five times as many bytes, but demands only the right span. The old test demanded the very bytes or a refusal, and that the next segment then arrived. Refusing a false segment is now left to its signature | Made good by `a_changed_delta_stores_nothing_false_and_the_next_contact_delivers`. It changes four bytes in turn on a replica, and compares the stored segments |
| `models_that_exceed_the_budget_are_dropped` became `a_model_that_outgrows_its_memory_starts_again` and `a_receiver_keeps_no_larger_model_than_it_has_offered` | **WEAKER.** They bound one link's model, and the old test bounded all of a device's. The code has such bounds, in `crates/replica/src/sync/deltas.rs` | Made good for a handheld by `the_oldest_kept_models_make_way_at_the_budget` and `a_handheld_has_models_for_only_two_links_and_its_others_still_bring_news`. Other roles use the same code with other limits |
| The judge excuses erased records: `crates/check/src/judging/order.rs`, `ending.rs`, `holders.rs` and `carried.rs`, with `crates/check/src/recording/reduce.rs` | AS STRICT where nobody orders an erasure, and a tombstone needs a confirmation in every world. **An undo is not judged.** Once a record has been ordered erased, no search has to find it, and any device may call it erased for good | In the end, let a read say `erased` only if that device lists an erasure of it that is not undone |
| `a_core_goes_as_a_delta_whoever_vouched_for_those_before_it` (`crates/replica/src/districts/core_tests.rs`) | **Slightly WEAKER,** with a new workload. The ratio is the same, but it is for three cores in one contact, where it was for each of three contacts. A model now belongs to a link | Nothing |
| `the_sound_test_passes_just_the_words_that_fit_by_sound` became `the_sound_test_passes_every_word_that_fits_by_sound_and_few_others` (`crates/names/src/part.rs`) | **Slightly WEAKER.** The filter may pass a tenth of all pairs, where it had to be exact. It still may lose no word | Nothing |
| `a_flood_of_searches_has_the_device_for_half_of_the_time_and_the_rest_are_refused` (`crates/desk/src/outside.rs`) | **Slightly WEAKER,** with a new workload. A search takes 20 ms in place of a second. The exact schedule has become a bound of half the time, with slack for four searches, and a range of answers. A new test covers a device that has other work. Neither uses the real device's measure of its busy time | Nothing in these tests. `tools/shelter-load.py` can load a real device |
| `is_told` in `crates/lab/tests/desk/withdrawn_news.rs` first waits for the alert | **Slightly WEAKER,** in timing alone. The alert no longer has to be there as soon as the card is. It must still come, and still be there beside the card | Nothing |
| `journal/attempts/outside-cases-encrypted.patch` | AS STRICT for the damage, which now hits its real target. **Slightly WEAKER** in two cases. `claims-verdicts-cross-and-ticks-match` sees the card's ending, but not that the search stops. `desk-pfif-update-makes-the-found-missing` no longer tries an import that is not cleared | Close the card and demand that it goes. Check the missing list before clearing too |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `trucks_and_shelters_pass_deltas_on_even_after_a_restart_and_handhelds_get_whole_segments` became `every_role_sends_and_takes_deltas_across_streams_even_after_a_restart` and `a_pair_whose_contact_was_full_goes_on_with_its_model_until_one_restarts` (`crates/replica/src/tests/deltas.rs`) | AS STRICT for the new design. The limits of 1,500 and 4,000 bytes are kept. A restart now costs a pair its model, and the second test says so |
| `workers_do_all_the_coding_of_a_large_segment_and_of_the_delta_after_it` became `workers_code_large_deltas_at_both_ends` | AS STRICT. It counts the sender's jobs too |
| `a_device_that_has_lost_a_model_gets_the_segments_whole_in_the_same_contact` became `a_model_starts_afresh_if_either_end_has_lost_it_or_it_was_not_worth_keeping`, with the restarts in the two tests above | AS STRICT |
| `a_delta_that_is_cut_short_is_finished_in_the_next_contact` became `contacts_that_are_too_short_for_one_delta_still_add_up` | AS STRICT. It has the same contacts and assertions, without the first meeting that made a model |
| `a_segment_that_is_packed_as_columns_does_not_end_its_streams_deltas` became `segments_that_go_as_they_are_stored_do_not_end_a_links_deltas` | AS STRICT |
| `a_segment_that_holds_the_start_of_a_window_needs_none_before_it` has gone | Windows have gone, and it held no promise |
| `stored_bytes_still_open` in `crates/record/tests/coder/main.rs` rewrites the headers of two old batches | AS STRICT for stored data. The key frame is read untouched, and `c3f2551` stored only key frames. The fuzz test beside it adds odd notes for half its seeds |
| `shelters_complete_a_record_of_which_they_have_no_note` (`crates/replica/src/districts/new_map_tests.rs`) tours the whole coast, and deletes the addenda | AS STRICT, with a new set-up. Without that, the text would arrive unasked. Its control, that all three shelters lack the text, and its three rounds are unchanged |
| `a_camp_that_a_map_moves_exports_the_texts_whose_cores_had_left`, `news_crosses_borders_in_order`, and the tests that are renamed for cores in `crates/replica/src/inventory/tests.rs`, `repair/kept_tests.rs`, `sync/ration.rs`, `hub/placed_elsewhere.rs`, `bodies/sent_body.rs`, and `crates/lab/tests/lab/intake.rs` and `demo.rs` | AS STRICT. `gossip/map_tests.rs` still uses a stored edition, and `districts/scoping_tests.rs` expects another shelter's name, since there is no publisher |
| `crates/replica/src/sync/transit/eviction_tests.rs` puts its map in force directly (`a60c2cbf`) | AS STRICT. No step or assertion changed |
| There, `a_segment_in_memory_stays_until_three_other_devices_have_it` gives each segment its own receipts | STRICTER. Receipts for the second must not free the first |
| The expected failure in `crates/replica/src/repair/limit_tests.rs` must pass | STRICTER. The case that is still open has a new expected failure |
| `a_shelter_asks_for_a_note_whose_addendum_was_lost` (`crates/replica/src/bodies/addenda_tests.rs`) skips 481 hours in place of 241 | AS STRICT. The timing follows an addendum's life, which has doubled. The 50 hours in which the shelter must ask are the same |
| `disputed_sighting` in `crates/replica/src/districts/core_tests/flags.rs` removes the hub's word from its segment | AS STRICT. It keeps the case of two revoked vouchers, and its control shows that |
| The model in `crates/replica/tests/cores` also makes cores at home | STRICTER. It still plays 20,000 worlds, though one more draw changes each |
| `crates/lab/tests/stories/editions/cores-go-first-at-home.story` has a larger backlog | STRICTER. The pass is the same |
| `crates/lab/tests/stories/mended/long-edit-never-spreads-in-one-district.story` and `truncated-phone-writes-without-its-past.story` must pass | STRICTER. Only comments changed |
| `crates/check/src/judging/ledger.rs` leaves a value that the reply lists in `spared` | AS STRICT. `check_replaced` uses the same ledger, so sparing a value that was just read still breaks `Concurrent`. The spared value must now be shown |
| `is_home` in `crates/check/src/judging/ending.rs` and `holders.rs`, and the headquarters in `crates/lab/src/hostile/province.rs` and `world.rs` | As the twenty-sixth review says. `--erasures` likewise draws nothing when it is off |
| `crates/lab/src/hostile/mod.rs` gives each world 900 seconds | AS STRICT. An overdue world is an error in a test, and a failure on the command line. Panics still come through |
| `hostile_worlds_keep_every_promise` (`crates/lab/tests/lab/promises.rs`) does not demand the two new clauses | AS STRICT. `worlds_with_erasures_keep_every_promise` demands over 100 cases of each |
| `no_name_that_agrees_is_taken_for_a_stranger_and_most_others_are` (`crates/names/src/strangers.rs`) asks a query of one word for one word in common, in place of two | AS STRICT for longer queries, with one more name. For one word it checks fewer pairs: those with nothing in common |
| Tests that follow new signatures, in `crates/desk/src/privacy.rs`, `crates/names/src/index.rs`, `crates/replica/src/client/feed.rs`, `crates/custody/src/sheltered.rs` and `crates/cli/tests/cli` | AS STRICT |
| `tools/audit/damage.py` and `tools/audit/devices.py` find their text with `verify --in-clear` | AS STRICT. They damage the same place, and fail if the text is not found |
| `journal/attempts/outside-cases-revoked.patch` | AS STRICT. Each thief still offers a write that was made after the ruling, within the same 25 seconds |

### On real processes

These are single runs on an overloaded machine. The program was a release build with cores, the link's coder and a headquarters, from before the last fixes. Erasure ran on a development build of its own branch.

| what | result |
| --- | --- |
| `tools/promise-check publisher`, seed 8101 | Every check held, over 1,706 writes, 58 kills and power cuts, a wipe and a rollback |
| [The same check with a headquarters](attempts/headquarters-on-real-processes.md), seed 8102. Its links are cut, it loses power, and it is rolled back as a phone is wiped | Every check held, over 1,355 writes, once the judge knew of the links. Before that, it called 51 marks impossible, since it knew of no path to the holders |
| The scene `flood` with a headquarters that survives, seed 8103: 19 devices are wiped at once | Every check held, over 1,665 writes. Of those, 31 went with their disks before they had a mark that covers such a loss |
| Texts across a border through a headquarters that is killed, and a drive that restores it and informs a shelter with no link | It held. The first run's wipe also took the file `districts`, and that lone shelter could not find the headquarters |
| A shelter and then the headquarters are revoked | It held. Neither got news afterwards, and nothing genuine was flagged. The first run had no control, and gave the person no age, so the kiosk gave no place |
| An erasure, its undoing and its confirmation cross a headquarters, with kills and an old drive | It held. None of five stores had the text afterwards, and another person's text was whole |
| [Two outside cases whose judge did not know of `spared`](attempts/outside-cases-unseen-text.md) | Both hold with the mended judge |

Nobody checked here an upgrade from `c3f2551`, a standby, a metered link, an erasure under load or at the desk, or the other scenes of `tools/promise-check`. No Rust test was run for this review, and none of these runs was repeated after the last fixes.

## A twenty-ninth review: the promise check after the last change of protocol

This review is model-made. The programs were release builds of the code of `f5d342c7`. Each row is one run, on an overloaded machine.

| what | result |
| --- | --- |
| `tools/promise-check flood`, seed 9101, in three districts | Every check held, over 1,448 writes, 80 kills and power cuts, and 19 wipes. Of those writes, 31 went with their disks before they had a mark that covers such a loss |
| The same scene in one district, seed 9107. A copy of `world.py` left the column `district` out of the list of devices | Every check held in the end, over 1,589 writes, 89 kills and power cuts, and 19 wipes, with 34 such writes. Seven checks of P93 were still unmet after 10 simulated hours of healing, and none after 27. Nobody looked into why |
| `tools/promise-check publisher`, seed 9102 | Every check held, over 1,395 writes, 55 kills and power cuts, a wipe and a rollback |
| [The scene with a headquarters](attempts/headquarters-on-real-processes.md), seed 9103 | Every check held, over 1,211 writes. That patch's judge is weaker on P3 and P6 |
| Hostile worlds: 12 with `--districts` from seed 910000, 12 with `--headquarters` too from 920000, 12 with `--erasures` as well from 940000, and 16 with `--erasures` alone from 930000 | All 52 held |
| [Twelve erasures under load](attempts/outside-cases-erasure.md), in one district (538 writes, 36 kills) and across a headquarters (621 writes, 37 kills) | Both held. No order was forgotten, and every acknowledged write opened at both shelters. No store had an erased text as plain bytes. That proves less where texts are compressed: three of the four shelters and the headquarters showed only 2 to 8 of 10 control texts |
| The totals of a running shelter, after an order | **Wrong.** [They still count the erased](bugs/totals-still-count-an-erased-person.md), until a restart |
| The kiosk, the list of the missing, the totals and the messages after kills, through an order, an undo, a confirmation and a wipe. All but the list and the wipe also at a shelter of 22,006 entries | No erased person was shown, and the undo brought all back. **One answer was wrong** [for up to 2.4 seconds after each start](bugs/no-unread-messages-just-after-a-start.md): that there are no unread messages |

The first run of the desk's case failed on the totals, and its polling also passed the kiosk's limit of 60 searches a minute. The totals became a case of their own, which fails. The desk's case now polls slowly, and demands the totals only after a restart.

| change, by reading only | verdict |
| --- | --- |
| `ea39c806`, which keeps a second copy when a carrier may have dropped only its core. The programs above lack it | Sound. It can only keep a copy longer, and `a_summary_stays_if_a_carrier_may_have_dropped_only_its_core` is STRICTER. The existing test only follows a new signature. No test has a vehicle answer `Dropped`, so a wrong `is_divided` would pass. Nobody measured how much longer phones now keep copies |
| [The outside judge that follows `spared`](attempts/outside-cases-unseen-text.md) | AS STRICT. Only a spared text is exempt, it must then be shown, and the new P29 condition includes the old one. It would not notice a device that spared a text which it had, but which no client had read. That loses nothing |

Nobody checked here an upgrade, a standby, a metered link, the other scenes of `tools/promise-check`, photos or guests under erasure, or the desk's own form for erasing. No Rust test was run.

## A thirtieth review: the changes for release 0.3.0

This review is model-made, by reading. It covers the changes since `f9cbe280`. No failing test was deleted, and no seed was changed. [What was run beside it](checking-release-0-3-0.md) has a file of its own.

| change | verdict |
| --- | --- |
| In `crates/desk/src/outside.rs`, `a_flood_of_searches_has_the_device_for_half_of_the_time_and_the_rest_are_refused` and `searches_give_way_to_other_work_and_are_not_starved_by_it` have gone, with the pacing that they tested | AS STRICT for the new design. `of_a_flood_of_searches_a_few_run_at_once_and_those_that_wait_too_long_are_refused` has the refusals, and `a_flood_has_all_of_an_idle_thread_and_a_twentieth_of_a_busy_one`, in `crates/node/src/background.rs`, has the giving way. Both are exact, where the old tests allowed ranges. As before, neither shows that a real device knows when it is busy |
| `a_device_of_another_wire_version_is_named_while_it_is_in_range` became `a_device_from_before_the_base_version_is_named_while_it_is_in_range` (`crates/replica/src/link/release.rs`) | AS STRICT. A later version is no longer refused, and `crates/replica/src/extensions/tests.rs` demands that it links |
| `garbled_stalling_and_foreign_peers_hold_nobody_up` (`crates/cli/tests/cli/bad_input.rs`) expects the log to name an older version, in place of a later one | STRICTER. It sends noise after both bytes |
| `crates/lab/tests/desk/casework.rs` waits for "no unread messages" | AS STRICT. The message must still be gone at once, and the page may now say that it is still looking |
| `crates/cli/tests/cli/locks.rs` waits for a stolen copy's own address | STRICTER. The copy's folder has the original's address at first, so the old test could ask the wrong process. The copy must still be locked |
| `crates/lab/tests/lab/hostile_peers/noise.rs` follows the new handshake | AS STRICT |
| `crates/lab/src/hostile/world.rs` and `crates/lab/src/hostile/upgrades.rs` add `--mixed-versions` | STRICTER. It is off by default, and has its own random numbers, so each seed keeps its world |
| `crates/lab/tests/stories/mended/export-stays-on-a-truck-that-had-its-core.story` and `crates/lab/tests/stories/mended/truck-takes-the-same-bundles-again.story` must pass | STRICTER. Their steps are those of the open stories. The second ends the regression that the twenty-eighth review marked |
| `crates/lab/tests/stories/mended/short-passes-free-a-full-hub.story` | AS STRICT. Only a comment changed |
| `a_shelter_asks_for_a_note_whose_addendum_was_lost` (`crates/replica/src/bodies/addenda_tests.rs`) skips 481 hours in place of 241 | AS STRICT. An addendum now lives for 480 hours, and the time in which the shelter must ask is the same |
| `crates/lab/tests/desk/care.rs` checks two more pages | STRICTER |
| `crates/replica/src/sync/transit/tests.rs`, `crates/replica/src/testbed.rs` and `crates/cli/tests/cli/scopes.rs` follow new signatures | AS STRICT |
| `holdings_are_encoded_as_a_map_of_ranges_and_a_census_agrees_with_them` (`crates/custody/src/holdings.rs`) has lost its census, which has gone | STRICTER. `it_agrees_with_the_receipts_as_they_grow_and_shrink` checks the index that replaced it, for 150 devices in place of one |
| `the_oldest_outlines_make_way` became `the_oldest_outlines_make_way_and_their_bodies_stay_longer` (`crates/log/src/outlines.rs`) | STRICTER. It keeps its assertion, and adds one |
| `crates/replica/src/extensions/tests.rs` has a repair lose two tables in place of one | STRICTER |
| `joined_by_a_holder_of`, in `crates/replica/src/hub/placed_elsewhere.rs`, lets the phone join first, and then puts the writes on its disk and sends their list by hand | **Slightly WEAKER** than its first form, with a new set-up and the same assertions. It no longer shows that a phone lists its strays when it joins. It also leaves out a phone that takes strays as its own hub, which may place some itself. That costs bytes, and loses nothing |
| `crates/check/src/judging/copies.rs`, `crates/check/src/judging/ending.rs` and `crates/check/src/judging/past.rs` are made faster | AS STRICT. `has_summary_among` leaves out only the parts of lost disks, which `summary_holders` never asked for. `resting_on` remembers a pure function |
| `crates/names/src/strangers.rs` and `crates/names/tests/finding.rs` run each query in two ways | STRICTER, but for one bound: the count of names that are passed over is doubled for both ways together, and not held for each |
| `crates/cli/tests/cli/roles.rs` opens the pairing page to the public, and the family's slip to volunteers | AS STRICT. Both routes are new, and have tests of their own |
| `in_own_network` has moved out of `crates/cli/tests/cli/site.rs`, and `check.sh` lints one more script | AS STRICT |

The author of this review also changed two checkers. The next review covers that.

| change | what it does |
| --- | --- |
| `crates/check/src/judging/erasures.rs`, with `crates/check/src/judging/order.rs` and `crates/check/src/judging/mod.rs` | It judges an undo. A device may hide a record, or leave it out of a search, only if there can be an erasure of it that the device has not called undone, or one that was confirmed. In the end, a read may say `erased` only if that device lists an erasure that stands. Each new condition includes the old one. Two tests on made-up histories show it failing. No planted bug does |
| `tools/promise-check/world.py`, `tools/promise-check/scenes.py`, `tools/promise-check/judge.py` and `tools/promise-check/__main__.py` | They add two layouts, the scene `rollback`, and upgrades under load. With one program in the default layout, the faults and every check are as they were. A headquarters' links are recorded with their cuts, and are cut for the last survey, so P3 and P6 are as strict there as elsewhere |

## A thirty-first review: the thirtieth reviewer's own changes

This review is model-made, by a model that wrote none of these changes. It covers `f9cbe280` to `ce605fad`. It was by reading, except where a run is named. No Rust test was run.

| change | verdict |
| --- | --- |
| `crates/check/src/judging/erasures.rs` judges an undo | STRICTER. The new `may_hide` implies the old one, and "shows a record that it has called erased" covers the same records. The excuse from being whole at three shelters is narrower, since it now takes a listed erasure, and a read is not enough. Two gaps remain. Every order counts, even a refused or repeated one, so after two orders and one undo a device may hide the record until the end. The planted bug `undo-shows-nothing` was added and then removed, so only made-up histories show these checks failing |
| `crates/check/src/judging/order.rs` and `crates/check/src/judging/mod.rs` | STRICTER. A search must find a record once its device has called every order undone, unless one was confirmed. The second file only names the new event |
| `crates/check/src/history.rs`, `crates/check/src/recording/erasures.rs`, `crates/check/src/recording/clients.rs` and `crates/check/tests/judge.rs` | STRICTER. Every earlier event is still recorded, and so is an undo. The two new tests each have cases that must break and cases that must not |
| `tools/promise-check/judge.py` | AS STRICT. Without a headquarters, P3 and P6 are unchanged. A headquarters counts as a shelter for *custodied* and not for *lasting*, as its manual says. No client uses the headquarters, and the last survey reads no record there, so its own answers are not checked |
| `tools/promise-check/world.py`, `tools/promise-check/scenes.py` and `tools/promise-check/__main__.py` | AS STRICT. With one program in the default layout, the devices, faults, rates and random streams are the same. A headquarters adds faults, and its seven links are recorded and cut like the others. It is in the reach of P3 and P6 whenever one of them is up, so those bounds exclude less in that layout. `rollback` has two losses, so every custodied write must survive it |
| `ops-cannot-revoke-new-volunteer` and `ops-cannot-revoke-late-device`, in `journal/attempts/outside-cases-release-0-3-0.patch` | AS STRICT. The old set-up could no longer write, since the device had locked itself. The limit of 25 seconds and the verdict are the same. Both held when they were run. In a copy with the second revocation left out, both were broken within 2 seconds, so they can fail |
| `crates/lab/tests/desk/doubtful_cells.rs`, `crates/lab/tests/desk/places.rs` and `crates/replica/src/sync/handover.rs` | STRICTER. They only gain expected failures, each with its own message |
| `crates/check/src/judging/carried.rs` and `crates/check/src/judging/holders.rs`, since `c3f2551` | The twenty-eighth review's verdict stands, and is repeated here under the full paths. They are AS STRICT where no erasure is confirmed: a shelter may drop a text only after a confirmation, and `Destroyed` judges every tombstone. A headquarters is no home for *lasting* |

## A thirty-second review: the first fixes after release 0.3.0

This review is model-made, by a model that wrote none of these changes. It covers `9632559a` to `fc811f27`, by reading. The gap that it names in `sim/mod.rs` has been closed: a `rollback` again puts back the whole disk.

| change | verdict |
| --- | --- |
| `crates/check/src/judging/erasures.rs` | Stricter. The old judge counted a refused ruling as taken. Every excuse now rests on a subset of what it did: rulings that were accepted or are unanswered. A confirmation must be of the same erasure as the order, and where every commit is seen, destruction needs a witness, whom `check_witness` judges. One trigger is narrower: `check_not_erased` skips a record whose only orders were refused. A device that calls such a record erased already breaks `Hidden`, so nothing is let through |
| `crates/check/src/history.rs`, `crates/check/src/judging/mod.rs`, `crates/check/src/recording/clients.rs`, `crates/check/src/recording/disks.rs`, `crates/check/src/recording/erasures.rs` | Stricter. They only add the events `Decided`, `StoredUndo` and `Witnessed`. No earlier event is dropped |
| `crates/check/tests/judge.rs` | As strict. Three tests are added |
| `crates/lab/src/hostile/erasures.rs` | As strict. The one changed line is an import. `cross_an_undo` is new |
| `crates/lab/src/hostile/world.rs` | As strict. The one changed line makes `harm` public. The flag is tested before its random draw, so each old seed keeps its world |
| `crates/lab/src/sim/mod.rs` | **Kept, with a gap.** A wipe is as harsh as before. A `rollback` now keeps the device's mementos, so it plays an older folder, where it used to play an older image of the whole disk. That is a milder fault. No old assertion was loosened for it, and the old code passed the same worlds without mementos. But no story or hostile world can now play a whole older disk, nor a folder that is restored at another path. So the claim in `witness.rs`, that its first two grounds need no memento, has no cover there. Add a rollback that also puts back the mementos |
| `crates/replica/src/testbed.rs` | As strict. A restart keeps mementos and a wipe clears them, as on a real host |
| `known_bug_a_laptop_on_an_older_copy_of_its_disk_doubts_its_marks` in `crates/replica/src/repair/limit_tests.rs` | As strict. It clears the mementos, so it has the old trigger and the old assertion |
| `a_phone_may_leave_only_once_its_writes_are_on_three_other_devices`, `shelters_that_leave_never_count_on_each_other` and `an_archive_covers_a_device_only_if_it_has_every_write_and_text`, moved from `crates/replica/src/leaving.rs` to `crates/replica/src/leaving/tests.rs` | As strict. The steps and expected values are the same. They now ask `permit`, which is what the command asks |
| `check_folders` in `crates/cli/tests/cli/upgrades.rs` | As strict. Formats before 15 must still have secrets in all three files. Format 15 is new, and must have them in none |
| `a_desk_of_format_14_keeps_its_mark_twins_tray_and_saved_search_in_its_folder_and_on_its_drive` | As strict. Its body moved unchanged into `check_desk` |
| `crates/desk/src/exchange/sheets/tests.rs` | As strict. The new fate `PerhapsErased` is written `x`, as any left-out row is. No expected string changed |
| `crates/replica/src/erasure/destruction_tests.rs`, `crates/replica/src/erasure/tests.rs`, `crates/cli/tests/cli/locks.rs` | As strict. `copy_of` moved unchanged, helpers became visible, and two tests are added |
| `amounts_that_come_while_a_count_is_being_put_back_still_count` in `crates/replica/src/membership/undoing/mod.rs` | As strict. It calls `put_back` with the same sum, and expects the same count |
| `a_day_is_all_of_the_local_day_and_an_offset_is_believed` in `crates/desk/src/seen.rs` | As strict. It gives the same offset through the new type |
| `crates/sheets/src/date.rs`, `crates/sheets/tests/reading.rs`, `crates/cli/tests/cli/ending.rs`, `crates/cli/tests/cli/rulings.rs`, `crates/lab/tests/desk/unread.rs`, `crates/lab/tests/lab/erasures.rs`, `scripts/planted-bugs`, `check.sh` | As strict. Cases, planted bugs and one package are added, and none is removed |

## A thirty-third review: the core, and then the desk and accounts, up to `035eeabd`

These two tables are model-made, each by a model that wrote none of these changes, by reading. Since then, `assert_has_staff_and_tray` tries both spellings, and the test of crossed undos plays twice the seeds, so that it meets the older folder as often as before.

| change | verdict |
| --- | --- |
| `crates/check/src/judging/order.rs` | WEAKER BY ONE NARROW EXCUSE, and the old check was wrong there. A `carry-on` before the closing requests already ended all of a repaired device's memory. One among them now excuses only a remembered update that no disk has, at that device. Updates in its session's past are still owed. No made-up history tests the excuse's limit |
| `crates/check/src/judging/erasures.rs` | STRICTER. It only gains `check_confirmed_are_final` |
| `crates/lab/src/hostile/erasures.rs` and `crates/lab/src/hostile/world.rs` | NOT AS STRICT FOR A GIVEN SEED. On odd seeds, a `rollback` of the witness that is also the orderer becomes a `wipe`, to avoid the open bug in `orderer-on-an-older-disk-overrules-its-undo.story`. The old fault, which kept the mementos, is now played only on even seeds, so it takes twice the seeds to meet it as often. Writing `keeps-mementos` in just those odd worlds would keep it. The confirmer's whole camp is now switched off and the undoer is elsewhere. That crosses more undos, but this scene no longer has a phone or second laptop of that camp bring the undo to the confirmer |
| `crates/lab/src/sim/mod.rs`, `crates/lab/src/settings.rs` and `crates/lab/src/story/parse.rs` | HARSHER by default: a `rollback` now also puts back older mementos. `keeps-mementos` gives the old fault |
| `crates/lab/src/engine/island.rs` and `crates/lab/src/device.rs` | STRICTER. They add the check that a cache keeps only what its hub watches, for its first 512 records |
| `crates/vault/src/lib.rs`: `a_password_that_is_replaced_or_removed_opens_nothing_but_the_last_one_stays` has gone | AS STRICT, for a changed rule. `a_password_that_is_replaced_or_withdrawn_opens_nothing_and_the_vault_stays_protected` keeps the checks on replaced and removed passwords. The last password can now go, and the test demands that the vault stays protected and that the fleet's key opens it. It checks that the last holder is unlisted, but does not try that password again |
| `crates/replica/src/erasure/destruction_tests.rs` | STRICTER. The expected failure keeps its assertions and message, and signs its edit as 0.3.0 did, since the API now refuses it. A new test demands that refusal |
| `crates/replica/src/client/unread.rs` | AS STRICT, as far as the diff shows. One assertion of an empty `replaced` is rewritten, and several tests are added |
| `crates/replica/src/extensions/tests.rs`, `crates/replica/src/tests/golden.rs` and `crates/replica/src/tests/signed_pasts.rs` | AS STRICT. They sign through `WellFormed::check`, and no assertion or golden byte changes |
| `crates/lab/src/sim/disk.rs`, `crates/replica/src/testbed.rs`, `crates/replica/src/repair/tests.rs`, `crates/replica/src/custody/lowered_bar_tests.rs`, `crates/replica/src/member/releases.rs`, and `early_pinning.rs`, `repair_wait.rs`, `derived.rs` and `mod.rs` in `crates/replica/src/storage/migrations` | AS STRICT. Only an import, an argument's type or a field's name changes |
| `scripts/planted-bugs` | AS STRICT. `show-an-erased-record` follows a renamed field |
| `packaging/prometheus/floodline.rules.test.yml` and nine stories | STRICTER. They are only added to. One story is an expected failure |

| change | verdict |
| --- | --- |
| `a_password_that_is_replaced_or_removed_opens_nothing_but_the_last_one_stays` has gone from `crates/vault/src/lib.rs` | AS STRICT. `a_password_that_is_replaced_or_withdrawn_opens_nothing_and_the_vault_stays_protected` keeps the checks of a replaced and a removed password. It adds that no name shows, and that a vault with no password left opens only to the fleet's key. The refusal to remove the last password has moved to the node. `crates/cli/tests/cli/locks.rs` still checks it at the desk, and that the password opens the folder beforehand |
| `an_account_from_before_there_were_roles_is_an_administrators` has gone from `crates/desk` | AS STRICT. It is in `crates/node/src/accounts.rs`, under the same name, and checks a missing and a null role |
| `crates/cli/tests/cli/locked_release.rs`, `assert_has_staff_and_tray` | WEAKER in one case, and stricter in another. The fixture's account has a separate accent, and the test now signs in only with the composed one. No test still signs in to an earlier release's account by its own spelling. To mend it, try both `Jose%CC%81` and `Jos%C3%A9` |
| `crates/cli/tests/cli/following.rs` | AS STRICT. The list is still exact, and has the record that a restore must now send again. A further page must be empty and not rewound |
| `crates/cli/tests/cli/locks.rs` | AS STRICT. Only the set-up changes: it names the roles, since a new account is now a volunteer's. Bo is a caseworker in the first test, which is the least role that unlocks |
| `crates/cli/tests/cli/roles.rs`, `PUBLIC` | AS STRICT. `POST /unlock` is a new route of an unlocked desk, and only redirects. No earlier route has changed lists |
| `a_role_changes_at_once_and_the_last_administrator_stays`, in `crates/cli/tests/cli/roles.rs` | AS STRICT. The new default role is checked from both sides. The reset no longer sends `role_if_new=admin`, but `crates/cli/tests/cli/accounts.rs` checks that such a form is refused for a name that is taken. No test sends `existing=yes` together with `role_if_new` |
| `crates/cli/tests/cli/store.rs`, `check_upgrade` | AS STRICT. The exact format is now 16 |
| `a_mark_that_is_held_back_counts_though_its_record_shows_none`, in `crates/desk/src/privacy.rs` | AS STRICT. The list of bearers is still exact. `bearers` no longer returns an agreement, so there is none to check |
| `a_request_not_to_disclose_counts_while_it_waits_and_outlasts_its_card`, in `crates/lab/tests/desk/visitors.rs` | STRICTER. The count is still exact, with the entry that keeps the discarded card's request. She must still be hidden, and the accepted record must now have the mark itself |
| `crates/cli/tests/cli/access_log.rs`, `crates/cli/tests/releases/camp.sh`, `crates/desk/src/exchange/sheets/tests.rs`, `crates/lab/tests/desk/erasing.rs`, `crates/lab/tests/desk/laptop.rs` and `crates/lab/tests/desk/random_casework.rs` | AS STRICT. Helpers become public or follow a changed signature, and the fixture's script ignores a failed `kill` at its exit. No assertion changes |

## A thirty-fourth review: full devices, carriers and bounded steps, up to `162f1240`

This review is model-made, by a model that wrote none of these changes. It covers `e25ab54a` to `162f1240`, by reading, and by playing single stories on a program from before these changes and on one from near their end. It ran no Rust test and no planted bug.

| change | verdict |
| --- | --- |
| `crates/check/src/judging/holders.rs` | WEAKER. `ThreeDisks` now counts a whole second copy as one of the disks. That fits the words "whole on 3 disks", but the excuse is wider than its reason: the comment speaks of a full phone, and the code accepts a second copy on any device. So a write with two roomy neighbours and no pledged copy now passes. No made-up history tests it. To mend it, count a second copy only where `has_room` is false, add a history for each side, and run the planted bug `one-keeper-too-few` |
| `crates/check/src/judging/carried.rs` | AS STRICT. A drop is excused only if the same device has another row of the same kind, not lost, with as much of the write. The old check was wrong to call that a drop, and the new row is judged when it goes. No made-up history tests it |
| `crates/check/src/judging/steps.rs`, `crates/check/src/judging/mod.rs`, `crates/check/src/recording/mod.rs`, `crates/check/src/history.rs`, `crates/check/tests/judge.rs` and the planted bug `tidy-for-too-long` | STRICTER. They only add the clause `Bounded`. Every step over a tenth of the bound is kept for the judge |
| `crates/replica/src/hub/watching.rs` | AS STRICT. The comparison is skipped only after it has passed against the same hub. Each change to `kept` or to a pinning clears the cache's mark, and each removal of a watch clears the hub's. A restart clears either, and a failure is never remembered as a pass |
| The story `full-phone-misses-one-small-edit`, moved to `mended` | WEAKER. Nothing was fixed: compression moved the edge, so an open bug has no expected failure. The edge is narrow. Six smaller capacities, and texts that hardly compress, pass on both programs. To mend it, trace the cause on the old program, where the story still fails, and hold it in a test that sets the free room directly. Until then the story does not belong in `mended` |
| `a_phone_whose_records_fit_in_no_report_catches_up_by_drive` has gone from `crates/lab/tests/lab/harsh_worlds.rs` | WEAKER. The same world passes with no fix, as `a_phone_that_is_full_of_its_own_texts_catches_up_by_drive`. The expected failure that is left, world 32100154, has another cause. To mend it, add one whose phone still has more records than a report can hold |
| The planted bug `posted-phone-keeps-quiet`, and the story `posted-phone-hands-in-again` | WEAKER until it is run. The story's steps are the same, and only its comment changed, but its author says that it no longer needs a resend. The planted bug now names `old-camp-is-lost-after-its-core-has-left`, and nobody has seen it caught there. `check.sh` runs only `planted-bugs --check`. To mend it, run that planted bug, and rename the old story for what it now shows |
| `a_sighting_is_shown_or_refused_whatever_the_size_of_its_subject`, in `crates/lab/tests/lab/fetching.rs` | WEAKER in one assertion, for a limit that is now enforced. It demanded that 25 edits be shown, and now demands only 19. In play, 21 are shown and 23 are not. Every old size must still end in an answer, and the next row holds the limit exactly. To mend it, demand that 21 are shown and 23 refused |
| `a_sighting_whose_subject_is_over_the_stated_size_is_refused`, in `crates/replica/src/bodies/fetch_tests.rs` | STRICTER. The old test was wrong, since its largest roster was under the limit. It keeps all six sizes, adds three, and demands a refusal exactly when the measured size is over the limit |
| The story `full-phone-has-no-room-for-what-it-edited` | AS STRICT. With 7 or 8 small fillers the new program takes one more of them and refuses the edit under test, so the old set-up tested nothing. It has taken ten more writes by then than the old program did. With 6, both programs pass. The last line still demands that the phone has no copy, so the premise is checked |
| The story `missing-writer-returns-with-its-text` | AS STRICT. With 96 rounds it fails only because the text arrives whole and early. With 100, the unchanged `expect s0 partial ana` checks the premise again, and the other expectations stand |
| The story `fourth-copies-leave-no-room-for-a-second`, moved to `mended` | WEAKER as cover for its bug, which is still open. The steps are the same, and compression is a real gain: 90 and 93 rounds now pass. But with 96 or 98 the text is still lost with its phone. To mend it, keep a copy with 105 rounds in `open` |
| The stories `full-hub-passes-nothing-to-a-walker`, `full-camp-passes-nothing-to-a-hurried-walker` and `phone-drops-a-foreign-summary-that-no-shelter-has` | STRICTER. The first keeps its steps and gains ten expectations, the second is new, and the third only loses its mark. Each fails on the old program and passes on the new |
| Other stories and worlds that fill a phone to a fixed size | Not judged one by one. Their text is the same, but compression gives their phones more room, so some may no longer reach a full disk. Where fullness is the premise, add an expectation that shows it |
| `a_full_phone_with_no_copy_builds_on_its_own_stocktake`, in `crates/lab/tests/lab/requests.rs` | AS STRICT. The filler has the same length, and is still written until the phone refuses. The edits, the wait and the assertion are the same |
| `a_writer_whose_lasting_report_is_lost_writes_it_again_and_goes_on_writing`, in `crates/lab/tests/lab/carrying_on.rs` | AS STRICT. The workload is the same, and the count is still exact. It is 12 for 11, which fits a phone that takes one more write before it is full |
| `crates/replica/src/tests/work.rs` | STRICTER, since it is new. Its author's first draft compared 300 writes with 3,000 and failed. That draft was wrong: the index stores nothing below 512 updates, so the small run left its cost unpaid. The factor of ten and the limit of 13 are the same. `assert_is_linear` bounds only the total, so those two tests do not check the file's claim that no step grows |
| `a_hub_that_lacks_unshown_news_ends_only_the_leases_that_it_changed` has gone from `crates/replica/src/client/past_tests.rs` | STRICTER. It expected the bug. `a_hub_that_lacks_unshown_news_ends_no_recent_lease` keeps its two right values and demands the third, after a fold of the journal. The case that is left has an expected failure. No test now plays the scene without the fold |
| `a_receipt_costs_only_the_lanes_that_it_changes_and_an_unknown_stream_costs_no_memory` has gone from `crates/custody/src/pledgers.rs` | STRICTER. `a_receipt_has_no_lane_indexed_again_and_a_stream_that_nobody_holds_costs_no_memory` keeps the bound of 100 tables. It allows no table to be built again, where two were, and checks the answers and that emptied tables are freed |
| `a_vehicle_keeps_a_fetched_text_until_it_is_custodied` has gone from `crates/replica/src/bodies/answers.rs` | STRICTER. The same steps and assertion now pass as `a_vehicle_that_has_room_keeps_a_fetched_text_until_it_is_custodied`. A vehicle that is short of room has a new expected failure |
| `crates/replica/src/sync/transit/eviction_tests.rs` | AS STRICT, for a changed rule. `a_segment_in_memory_stays_until_three_other_devices_have_it` is now `a_segment_beyond_its_share_stays_until_three_other_devices_have_it`, with the same assertions. `a_segment_that_is_larger_than_the_disks_room_outlasts_a_restart` is now two tests: an uncustodied segment is declined or is kept on the disk, and a custodied one is an expected failure |
| `a_held_back_write_crosses_each_link_once_though_every_member_joins_again`, in `crates/replica/src/hub/scaling_tests.rs` | STRICTER. Holders have the same bound. Every other device now has one too, and there must be three holders |
| `crates/lab/src/sim/mod.rs` and `crates/lab/tests/lab/mixed_versions.rs`: wire versions | WEAKER in one pairing, and harsher in another. Mixed fleets played the current version against the next. They now play 18 against 20, so none has a device of version 19, which is the one that ships. To mend it, give the devices that are not upgraded 18 or 19 by the seed |
| `crates/lab/src/sim/mod.rs`: a poll after every 128 requests | AS STRICT. A real node's turn holds at most 133 of the smallest writes, so the old burst was one that no node is given. No request is dropped or delayed |
| `crates/lab/src/sim/disk.rs`, `crates/lab/src/sim/values.rs`, `crates/lab/src/sim/computing.rs`, `crates/context/src/checks.rs` and `crates/replica/src/testbed.rs` | AS STRICT. They count work and share memory. The rates of computing are the same, and a replica is now charged for a check that it is spared |
| `crates/lab/src/outcome/short_passes.rs` and `crates/lab/src/lateness.rs` | AS STRICT. Waste is capped only where it passed the whole of the bytes, which fails the test of the useful share either way. The test of charges keeps its story and its values |
| `an_erasure_names_the_copy_of_a_row_that_changed_places`, `a_posted_phones_custodied_write_is_placed_only_once`, `crates/names/src/strangers.rs`, `crates/desk/src/mentions.rs`, `crates/desk/src/watches/task.rs`, `crates/replica/src/districts/routes.rs`, `crates/replica/src/custody/anchor.rs` and `crates/cli/tests/cli/enrolment.rs` | STRICTER. The two expected failures now pass with their old steps. The rest gain cases or assertions, and each kind of search must now pass over its own tenth of the strangers |
| `looks_beside_a_backlog`, `holders_take_different_turns`, `a_carried_write_that_a_core_shows_is_placed_again_only_if_its_camp_stays_silent`, `only_the_nodes_of_one_circle_share_a_component` and `writes_go_ahead_of_searches_and_cannot_starve_them` | AS STRICT. They follow moved or renamed code. The counts, the 48 hours, the components and the order are the same |
| `crates/replica/src/extensions/tests.rs`, `crates/store/tests/store.rs`, `crates/cli/tests/cli/store.rs`, and the other unit tests that call a changed signature | AS STRICT. They follow the next wire version, store format 17 or a new argument, and expect the same |
| `scripts/protocol-counts` | WEAKER by design. The limit on kinds of message rises from 139 to 142, for the three of a resumed rescue, and none was retired. To mend it, lower the limit again when one is |

The author of the changes then applied four of those remedies as they are written: `ThreeDisks` counts a second copy only on a device with no room, `fetching.rs` demands 21 edits shown and 23 refused, the story of 105 rounds is open as `full-camp-leaves-no-room-for-a-second-copy`, and an even seed plays wire 18 against 19. The made-up histories, the planted bugs and the two lost expected failures are still owed.
