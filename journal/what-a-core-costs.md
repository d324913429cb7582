# What a core costs on a starved pass, and why `basin` stays late

## The problem

`basin` finds names at 1.10 to 1.13 times the limit, and 30 to 34 hours late. The targets are 1.06 and 20. [The model of full passes](full-passes.md#the-roofline) reached those only when summaries were 28% smaller.
We measured how much smaller they can be while every core stays one that 0.3.0 can verify and forward. **Nothing here was built.**

## The trace

The scenario has half of `basin`'s load and radio over 120 camps, so its cores are of about the same size:
`basin --districts 6 --updates-per-day 50000 --pass-kbps 100 --handhelds 69 --records 3000 --write-hours 120 --hours 230 --probe-hours 24 100`, with pooled indexes, stopped at hour 150.
Of its 3,366 passes, 108 ended before their summaries did. They are spread over many pairs, and none had more than three.

| share of those passes | |
| --- | --- |
| Cores | 93.1% |
| Pushes | 2.0% |
| Whole segments | 1.0% |
| Encounters, `Join` and `Have` | 2.5% |

We replayed a quarter of them through the coder, each after what its pair had exchanged before. The mean core had 89 updates, and took 634 bytes.

| part | bytes | can it shrink? |
| --- | --- | --- |
| Coded updates | 422 | By 6%, below |
| Two signatures | 128 | No. Every holder must be able to hand the core to a 0.3.0 with both, and an aggregate cannot be taken apart again |
| The head of the stream's chain | 16 | No. It is signed, and hashes digests that a core lacks |
| Span, needs, past, vouchers' numbers and framing | 68 | By about 27 bytes, by our count of the fields |

Of the 38 bits of a coded update, its time takes 9.0 and names take 8.3. The vouchers sign the time to the second.

## Options

Each figure is bytes of coded summary an update, in that replay.

| the link's model has first learnt | | |
| --- | --- | --- |
| Nothing | 5.19 | |
| What this pair has sent in this direction, as now | 4.74 | |
| Both directions | 4.66 | It saves 1% of a core |
| The last 30,000 updates that the receiver took from anybody | 4.76 | It saves nothing |
| The last 100,000 | 4.44 | It saves 4% of a core, for 4.5 times the coding |

A phone's model is limited to 2 MB. In a replay of a sixth of the passes, that took 5.15 bytes against 4.85 with 4 MB, which is 4% of a core at a border with no laptop. A phone's memory is over its budget already.

A hub seals one segment for a pass in 96% of the passes at which it seals any. Cores of under 16 updates are 4.6% of the bytes. So there are few needless cores to remove.

## What stands in the way

The shorter framing, the longest priming and the removal of all other traffic would together save about 15% of a starved pass, which is half of what the target needs.
By the earlier model, 15% gives about 1.07 and 24 hours. The framing alone saves 4%, and would be a second layout of deltas that every later release must keep, so we left it.

Signatures are 20% of a core. Removing them takes a signed format in which one pair of signatures covers many cores, which 0.3.0 could not forward. That must wait until no fleet has to keep 0.3.0.

**A wrong guess.** We expected the models of starved passes to be cold, since those are the rare passes. Their pairs had exchanged about as much before as they did then, and a model gains little after its first 30,000 updates.
