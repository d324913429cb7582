# Build and test times

## The problem

A clean release build took about 4 to 6 minutes, and the checks in CI took 932 s. For much of that time, most cores were idle.

## What changed

- **The `release` profile no longer uses one code generation unit.** With one, the replica crate took 265 of a build's 324 seconds. The `handheld` profile keeps one unit, for devices that are short of memory.
- **The lab's tests are linked as one program**, and not as one for each file.
- **The stages of `check.sh` run side by side.** The lints run beside the build, with a target folder of their own, and the test programs run beside each other, longest first.
- **The tests no longer build the program a second time.** They built it with other features, which recompiled most crates and held Cargo's lock against the other test programs for about 5 minutes.

## What it gained

Each figure is from one run, on 32 idle AMD EPYC cores, with the dependencies fetched and nothing built. The last three changes were not timed separately.

| | `d0c3401` | `7277fd5` |
| --- | --- | --- |
| `cargo build --release` | 214 s | 87 s |
| `CI=true ./check.sh` | not timed on this machine | 418 s |

The earlier 932 s was measured elsewhere, so it is only a rough comparison. The run at `7277fd5` failed one test, `records::a_shelter_keeps_people_rosters_and_supplies_across_a_kill` in `cli`, and ran every stage to its end.

| Stage | Time |
| --- | --- |
| Script lints, and Rust lints, both beside the build | 27 s and 134 s |
| Build of all targets | 151 s |
| Unit tests | 240 s |
| The lab's tests | 221 s |
| The desk's tests | 64 s |
| Each other test program | 39 s or less |

The build and then the unit tests account for 391 of the 418 seconds.

## What it may have cost

More code generation units can make a program slower, and that was not measured by itself. The simulator is [slower on `valley-1000`](earlier-results.md#one-valley) at `7277fd5`, which also has many other changes.
