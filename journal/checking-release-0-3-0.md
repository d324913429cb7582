# Checking release 0.3.0 from outside

A model that wrote none of the product ran these checks. Each is one run unless it says otherwise, on a 32-core machine whose load was 75 to 180.

## The promises, on real processes

`tools/promise-check` ran on a release build of `11d7417a`, which has the final protocol. [Its method](promises-in-three-districts.md#method) is unchanged, but for the layouts and the upgrades.

| scene | layout | seed | acknowledged writes | kills and power cuts | lost disks | settled by | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `attrition` | One district | 10306 | 1,600 | 73 | 8 | 35 h | Every check held |
| `publisher` | Three districts | 10301 | 1,175 | 51 | 2 | 2 h | Every check held |
| `flood` | Three districts | 10304 | 1,370 | 86 | 19 | 27 h | Every check held. Of the writes, 64 went with their disks before they had a mark that covers such a loss |
| `rollback` | A headquarters | 10303 | 1,156 | 64 | 2 | 2 h | **P58 and P59 were broken**, by a signal from outside the run |
| The same again | A headquarters | 10303 | 1,259 | 68 | 2 | 19 h | Every check held |
| `publisher`, with 12 of the 24 devices upgraded under load | A headquarters | 10305 | 1,572 | 72 | 2 | 2 h | Every check held |

The hours include those that a scene skips under load. In the first run of `rollback`, a truck died of `SIGHUP` while it was paused, and its clients were refused until its next restart. Nothing else was broken.
The shell that had started the run in the background ended during that pause. A paused `sleep` that was started in the same way died in the same way, so start a long run with `setsid`.

In `flood`, four checks of P93 were still unmet at 10 hours. All four were at a shelter that had been wiped, and it had those texts by 27 hours.

**Checked,** some only in part: P1 to P4, P6, P9 to P12, P16, P28 to P36, P38 to P44, P46 to P53, P58 to P60, P66, P71, P75, P84, P87, P88, P92 to P94, P188 and P191. The sections below cover P96, P97, P174, P184 to P186, P192 and P193 to P196.

**Not checked by this tool in these runs:** every other promise. That includes P5, P17, P45 and P69, whose scenes were not played, and all that [the tool never covers](promises-in-three-districts.md#what-was-not-covered).
Nothing on real processes checked P189, P190 or P197. The stand-in for the next release writes no concealing extension. `doctor` was not run again.

## After the last three fixes

Another model that wrote none of the product repeated the check after three later fixes: `Anchor::holds` in divided fleets, duplicates in transit, and a wiped device's old receipt on a drive. No run was repeated.

The first program that it was given, a release build of `a68de874`, turned out to have only the first fix. The lab that was built with it fails the story `wiped-vehicles-receipts-are-ignored-by-drive`.
So the check was also run on a release build of `bb0a07e5`, which has all three, and whose lab passes that story. Both commits were read from the build folder's history.

| program | scene | layout | seed | acknowledged writes | kills and power cuts | lost disks | settled by | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bb0a07e5` | `attrition` | One district | 11404 | 1,615 | 68 | 8 | 33 h | Every check held |
| `bb0a07e5` | `publisher` | Three districts | 11405 | 1,556 | 54 | 2 | 2 h | Every check held. One write went with its disk before it had a mark that covers such a loss |
| `bb0a07e5` | `rollback` | A headquarters | 11406 | 1,275 | 64 | 2 | 2 h | Every check held |
| `a68de874` | `attrition` | One district | 11401 | 1,704 | 77 | 8 | 19 h | Every check held |
| `a68de874` | `flood` | Three districts | 11402 | 1,628 | 81 | 19 | **107 h** | Every check held. Of the writes, 117 went with their disks before they had such a mark |
| `a68de874` | `rollback` | A headquarters | 11403 | 1,346 | 63 | 2 | 19 h | Every check held |

In `flood`, one record was whole at only one shelter at 10 and at 27 hours (P40), and at three by 107 hours. It was filed with a long text in one district, and given another in a second, just after the wipes.
That fits the known issue of [an edit's text that is asked for only after two days](bugs/same-edits-fill-a-hub-at-every-pass.md), but it was not traced. `flood` was not played on `bb0a07e5`.

| program | outside cases | held | broken | did not finish |
| --- | --- | --- | --- | --- |
| `bb0a07e5` | The quick cases of `carry` and `store` | 47 | 0 | 0 |
| `a68de874` | The same, until they were stopped to make room for the later program | 34 | 0 | 13 |
| `a68de874` | The two adapted cases of `ops` | 2 | 0 | 0 |

These runs look for regressions, and do not show that the fixes work. The promise check's layouts have six shelters, and the first fix matters only with fewer than three. Its scenes carry no drive.

## The upgrade

| check, from `c3f2551` to `11d7417a` | result |
| --- | --- |
| `tools/promise-check upgrade`, seed 10307 | No answer differed at 650 points of interruption, and all 570 writes were whole in the end |
| [`upgrade-two-districts`](attempts/outside-cases-release-0-3-0.md): ten devices with texts, photos, marks, counts, notes across the border, staff, a revocation and drives. Each district is upgraded in turn, with seven starts of each device that are set to be killed, while both releases write | It held, as it had for `f9cbe280` |
| `upgrade-documented-commands`: 53 commands from the older documents, with the API, the metrics and every option in the help | None of 4,461 exit codes, keys, columns and options has gone. Values and the lab's commands were not compared |

The older program was built with little optimisation. The photos had no metadata.

## New capabilities, where they meet older ones

| what | result |
| --- | --- |
| A volunteer against marks that came from afar, by an import, or before a rename, and against an alias, a departed guest and an erasure | No page or reply had a protected place or any free text |
| A volunteer against an imported note that nobody had read | **A leak.** The kiosk kept the guest's place back, but a volunteer was shown it, and could not see the note. [It is fixed](staff-roles.md), and the case now holds |
| Roles and the access log through an upgrade, a kill, a repair, a wipe, and three drives in either order | No role was raised, no removed account came back, and the log kept the three events that were looked for |
| Twenty paired browsers through eight kills | Each of 107 forms was saved once, though 29 were sent again. A browser that was signed out stayed out after a kill and an earlier drive |
| 47 outside cases in a fleet of wire versions 18 and 19, at `9971f158`: drives, enrolment, rulings, thin links, a headquarters and erasure | 45 held. Two ran out of time, and held in a mixed fleet at `11d7417a`. Some cases have devices of only one version |

## The outside cases

They ran with [the patches](attempts/outside-cases-release-0-3-0.md). A case that could not be run is no pass.

| program | groups | held | broken | could not be run |
| --- | --- | --- | --- | --- |
| `f9cbe280` | The quick cases of `admin`, `carry`, `core`, `files`, `grow`, `known`, `link`, `net`, `radio`, `record`, `sheets`, `size`, `stress` and `trace`, and the two adapted cases of `ops` | 246 | 0 | 9 |
| `f9cbe280` | The five long cases of `stress` | 3 | 1 | 1 |
| `11d7417a` | The quick cases of `border`, `carry`, `claims`, `core`, `erasure`, `headquarters`, `known`, `mend`, `ops`, `security`, `store` and `trace` | 193 | 1 | 3 |
| A development build with paired browsers and the fix for volunteers | The quick cases of `api`, `client`, `desk`, `family`, `open` and `use` | 180 | 0 | 3 |

No regression was confirmed. The load may explain most of what follows, but that was not shown on a quiet machine.

| case | what happened |
| --- | --- |
| `border-far-roster-freezes-the-laptop` | **Broken once** at `11d7417a`: 621 of 2,000 guests' notes had not come in the time allowed. It held in three more runs, each about 100 seconds shorter. The failure was not traced |
| `stress-late-news-and-a-short-hang` | **Broken,** as at `c3f2551`. The writes were custodied after 256 seconds, and the limit is 180. It is a known issue |
| `stress-posted-phones-wait-for-nothing` | It stopped twice, with 4,444 and 2,077 writes held back where none should be. In the second run, most of the phones had left the laptop and come back. A third run had none. `c3f2551`, beside it, held back up to 13,301 |
| `api-search-is-never-sent-out` and `api-sent-out-search-is-crowded-out` | Each stopped twice, and once more with `f9cbe280`. In those last runs, a write of 100 guests in the set-up took over 20 seconds. Side by side, the slowest such write took 7.0 seconds at `11d7417a` and 13.8 at `c3f2551` |
| `ops-restore-refuses-what-fitted` and `ops-interrupted-fill-and-take-restore-all` | Both ran out of time at `11d7417a`, and held in the mixed fleet. The first then took 230 seconds with `f9cbe280`, and 237 with the development build |
| `store-killed-during-a-repair` | Its phone of 4 MB was full during the set-up. It held in a second run |
| `link-second-laptop-behind-nat` | Its set-up stopped in 4 of 21 runs, since it assumes that the first laptop stays the hub. In 16 runs of that set-up alone with `c3f2551`, the second laptop once became the hub |
| `admin-restored-shelter-gives-a-number-twice` | It ran out of time, as it did twice before. It makes 3,800 joins. A join took 114 ms and 39 ms of CPU, against 70 and 14 at `c3f2551`, so **joining has become slower** |
| Six cases of `admin` that need older programs | Two held with an unoptimised 0.1.0 and a build from before the last protocol changes, and one ran out of time. The three that need `0d8df1a` were not run |
| `carry-backup-skips-text-behind-edition` | It stopped at `f9cbe280`, and held at `11d7417a` |
| `open-lab-takes-a-drive-for-ever` | The lab was not beside the program. It held once that was there |

The groups `field`, `load` and `valley` were not run.

## Open bugs with no expected failure

Every open bug is in [the known issues](../docs/known-issues.md). Three more now have an expected failure, and two open stories have a bug's file. These have none:

| bug | why not |
| --- | --- |
| [A camp of 200 loses its laptop under a backlog](bugs/crowd-loses-its-laptop-under-a-backlog.md) | It needs 200 real processes, and its verdict is a time |
| [Writes of moving crews stay unmarked](bugs/busy-camps-writes-stay-unmarked.md), [the same edits fill a hub](bugs/same-edits-fill-a-hub-at-every-pass.md), and [notes in an untidy province](bugs/texts-stay-put-in-an-untidy-province.md) | What is left of each shows only in a full-size run |
| [An import delays other writes](bugs/import-delays-other-writes.md) | It was found by a benchmark, and its verdict is a time |
| [A subject is unavailable at the end](bugs/subject-is-unavailable-at-the-end-of-a-valley.md), [a forger delays a write](bugs/forger-delays-a-write.md), [phones stay with a hung hub](bugs/phones-stay-with-a-hung-hub.md), and [a record is days late](bugs/record-is-days-late-to-three-shelters.md) | They have no test. The first comes from a full-size run, whose seed is in its file, and nobody can reproduce the others |

The known issues also list what is left of five bugs that are marked as fixed, and no test shows those remainders: [a deleted folder](bugs/displaced-files-lose-answered-writes.md), [earlier imports](bugs/earlier-imports-are-not-screened.md), [a very long trail](bugs/end-of-a-long-trail-is-unreadable-alone.md), [renaming a twin roster](bugs/twin-rosters-are-two-lists.md) and [an edit with no `seen`](bugs/unseen-record-delays-a-sighting.md).
