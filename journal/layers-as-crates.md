# The replica's lower layers as crates

**The problem.** The replica had 63,314 lines, and 24 of its 31 modules formed one cycle. Nothing stopped the log from calling a link, so no part could be read or tested alone.

**What was done.** A script listed each file's paths into other modules. The lower modules turned out to be held in the cycle by a few small items each, and not by their design.

| crate | lines, with tests | what had held it in the cycle |
| --- | --- | --- |
| `context` | 1,898 | `Options` named a push policy, and `Fault` lived under `link` |
| `membership` | 607 | Rulings shared a file with the requests that make them |
| `log` | 3,959 | `Seen` lived under `client` and `Lane` under `custody`. A segment asked the index how much room it needs |
| `index` | 2,085 | It read the client's notes, and raised a doubt about marks by itself |
| `custody` | 2,916 | Each kind of notice was declared beside the code that publishes it. One method took a whole `Peer` for two of its fields |

All 640 digests of the stories and hostile worlds were the same before and after.

**Choices.**

- `IndexedLog` stays in the replica. It needs custody's `Release` to drop a segment, and custody needs the log. Giving the log a trait for permits would have let any crate make one.
- Tests that need whole devices moved to `crates/replica/src/tests`. A cyclic dev-dependency would have kept them in place, but unit tests then see two copies of each type. Five tests of deltas need private fields, so they now seal their three segments directly.
- A cargo feature for test helpers would have built every layer twice. `Context::in_memory`, `Write::sign` and `Manifest::native` are simply public. `Release` lost its test-only constructor, and tests call `permit`.

**What is left.** The replica still has 52,010 lines, against an aim of 30,000. The next layers are `sync` and `camp`, whose code is mostly methods of `Replica`, and `link/message.rs` names types from eleven modules. They can move once they own their state.
The cost of calls across crates in a release build has not been measured.
