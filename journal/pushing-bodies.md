# Sending a body ahead to a waiting family

## The problem

A family found a sighting's name at the physical limit, and then waited as long again for an ask and its answer. The aim was to open the
whole record within 1.2 times the limit for finding it (`open_on_arrival`), or 1.5 across districts, with lasting at most 10% later.
These are also the first bodies with a destination, so they are a fair test of the delivery score.

**In the first version, the wait on seed 1 fell from about 2.0 to 1.17 at the median and 1.38 at p95. Seeds 2 and 3 were worse at p95.** The score opened 18 to 27% sooner at p95 than spraying and
random carriers, for about the same bytes. [A later trace](#where-the-rest-of-the-wait-goes) shows what limits it, and [results.md](../docs/results.md#waiting-families) has the current figures.

## The design

- **Every shelter that holds a sighting's body matches it**, since the report often reaches the sighting's camp too late. It keeps its latest 24,000 reports and
  24,000 sightings in two `Linker`s. Only the first shelter also searches the whole index, for older reports.
- **Only names are compared.** A wrong push costs only bytes. The benchmark also draws a sighting's age and sex independently of its report's, so it cannot show what those would gain.
- **A body gets a label for each waiting camp**, up to eight, for 96 hours, or 240 to another district. It is named by its update's id and stored as an answer, so it also answers asks.
- **Bodies cross in batches of up to 64**, since prose compresses better in bulk. A peer that already has the body takes only the label.
- **Pushes have two ranks.** Deliveries, a body's first two hand-overs, and hand-overs to a better carrier than any so far are *pressing*. They compete with parcels, and may take a tenth of the
  bytes while summaries are crossing. Other copies take only the room that parcels leave.
- **The score is an expected delay**: a distance vector over the district's camps and the districts. A hand-over costs 10 hours, an entry ages by 0.15 hours an hour,
  and the map gives the first guess. For 100 camps and 20 districts it takes under 500 bytes.

## How it was measured

Each figure is one run of `floodline-lab sim --push POLICY` on a **reduced** scenario.

- The light valley is `valley-1000 --waiting --handhelds 150 --records 4000 --updates-per-day 30000 --write-hours 72`, seed 1, cut at 140 hours. Only the creates of reports
  and sightings are kept, and passes run at 150 kbps, to leave bodies about the room that they have at full size. Pushes then fill over four passes in five from hour 40.
  It has fewer chance matches than the full valley, and ten times the share of asks.
- The light fork is `fork --waiting` with the same filter, 60 kbps and 240 hours. It is easier than `fork`.

| light valley | open p50 | open p95 | find p95 | told lasting, p95 | pushed | all bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `off`, a few commits earlier | 1.99 | 2.03 | 1.000 | 55.3 h | 0 | 304 MB |
| **`delay:30`** | **1.17** | **1.38** | 1.000 | 60.4 h | 258 MB | 518 MB |
| `prophet:20` | 1.18 | 1.43 | 1.000 | 62.0 h | 259 MB | 518 MB |
| `spray:128` | 1.27 | 1.86 | 1.000 | 63.1 h | 254 MB | 518 MB |
| `random:70` | 1.37 | 1.89 | 1.001 | 63.0 h | 260 MB | 526 MB |
| `flood` | 1.27 | 1.83 | 1.000 | 62.3 h | 276 MB | 541 MB |
| `delay:8`, before answers were demoted | 1.25 | 1.58 | 1.000 | 64.2 h | 127 MB | 389 MB |
| `spray:48`, the same | 1.31 | 1.70 | 1.001 | 63.2 h | 210 MB | 474 MB |
| **`delay:30`**, `--reroute` | 1.23 | 1.45 | 1.000 | 60.0 h | 259 MB | 530 MB |
| `spray:128`, `--reroute` | 1.26 | 1.78 | 1.000 | 64.2 h | 258 MB | 527 MB |

At `8bd03e6`, seed 2 opens at 1.21 and 1.58, and seed 3 at 1.13 and 1.44. Both find at 1.000. Of about 600 probes, 22 and 7 were still unopened when the runs were cut. Neither was run with another policy.

| light fork | open p50 | open p95 | find p95 | told lasting, p95 | pushed | all bytes |
| --- | --- | --- | --- | --- | --- | --- |
| `delay:30`, bodies without proofs | 1.23 | 1.41 | 1.146 | 77.5 h | 63 MB | 183 MB |
| `spray:32`, the same | 1.37 | 1.84 | 1.148 | 77.3 h | 56 MB | 177 MB |
| **`delay:30`** at `8bd03e6` | 1.17 | 1.55 | 1.035 | 68.4 h | 97 MB | 190 MB |
| `off` at `8bd03e6` | 1.55 | 1.95 | 1.031 | 56.9 h | 0 | 96 MB |

By `8bd03e6` summaries were smaller, and every body in a divided fleet carried its writer's proof. We suspect the proofs of the worse p95, since `fork`'s prose is a tenth of the usual length, but did not
measure them apart. **There, lasting is 20% later, which is over the aim.** A body that stays in its district could travel without the proof.

## What was tried

A throwaway model of the passes, with summaries and parcels taking their share, was used to choose the rule. It is good only for comparisons. These are its p95 ratios:

| question | result |
| --- | --- |
| Flooding with unlimited bytes | 1.06 to 1.09. The rest of the miss is bandwidth |
| Vehicles match too | 0.01 to 0.02 better, so it was not built |
| A hand-over costs the device's measured gap, and not 10 hours | The same, or up to 0.03 worse |
| A first guess from the map | 0.02 to 0.03 better in the first days, and nothing later |
| The true mean delays are known from the start | 1.22 for 1.28, at 45 copies |
| Rank by the carrier's delay and the body's hand-overs, as well as the gain | About 0.03 better. **In the simulator it gained nothing**: 1.375 for 1.377 |
| The oldest body first | Seemed to gain, but the probes are the oldest bodies. Over a longer window it gained about 0.01 at p95 and lost as much at p50 |
| A bonus for a carrier that has visited the camp | Nothing |

We expected PRoPHET and expected delay to differ widely. In logarithms, PRoPHET's transitivity is a cost for each hop and its ageing is linear, so they are nearly one rule. What matters is having a
score, and giving slack: a carrier that is somewhat worse than the best is often the first to arrive.

We also guessed that flooded answers were crowding pushes out, and demoted an answer whose body is already being pushed to its asker. That changed nothing for families (1.381 for 1.375). It
brought a body to three shelters in 33.8 hours instead of 37.2 at p95, so it stays. Other answers still flood: routing them by the score was not tried.

## Later changes

A body now crosses without its proof if the peer has the segment. The receiver rebuilds the proof from that segment, so every stored copy can still go abroad or answer an ask.
Storing bodies without proofs was rejected, because a carrier with such a copy would decline the proved one that a foreign asker needs.
On `fork`, seed 2, pushed bytes fell from about 115 MB to 93 MB. Pushes fill whatever room is spare, so that understates the saving on each body.

A corrected name, a new alias and a reopened report now set off matching too.

## Where the rest of the wait goes

We logged every label that a device took, and replayed the contacts backwards for each probe. Each hour by which its earliest possible delivery slipped was charged to the pass that did not carry it.
All figures in this section are single runs of seed 1.

### The roofline

A body cannot be addressed until it and its report are at the same shelter. These are the ratios with unlimited bytes, when a matched body floods:

| who matches the body | `valley-1000 --waiting`, p50 and p95 | `fork --waiting` |
| --- | --- | --- |
| The first shelter that it could reach | 1.16, 1.54 | 1.26, 1.30 |
| **The first three, which is about what custody gives** | **1.10, 1.18** | **1.02, 1.08** |
| Those and the district's trunk town | | 1.02, 1.05 |
| Every shelter of its district | 1.00, 1.00 | 1.00, 1.00 |

So the valley's aim of 1.2 leaves about 2% for every full pass. To go lower, unmatched bodies would have to flood too. They are as many again as the matched ones, which already fill the passes.

### Reports that were not treated as open

On `fork`, 34 of 274 probes never got a label. With no edits in the scenario, only 2 failed, both on a misspelt Hebrew name. The other reports had been edited to say "alive" or "injured".
The desk goes on searching for such a report until it says "reunited", but the matcher dropped it. The light scenarios had hidden this, because they kept only creates. The matcher now keeps it open too.

After that fix we ran the valley at its full daily load, as `valley-1000 --waiting --handhelds 150 --records 50000 --write-hours 48 --hours 110`. Only 4 of 586 probes had no label.
The p95 limit was 55 hours. Flooding from the moments at which the labels were really made would have taken 61, and the run took 68.6, a ratio of 1.24. Full passes were charged with 92% of the hours lost after matching.

The whole `valley-1000 --waiting` takes about as many hours at p95, but its probes' limit is 47 hours, so its ratio is worse. That run was not traced.

### The score, with every kind of write

These are for `valley-1000 --waiting --handhelds 150 --records 8000 --updates-per-day 30000 --pass-kbps 200 --write-hours 72 --hours 150`, in a development build with that fix.

| `--push` | open p50 | open p95 | find p95 | told lasting, p95 | pushed | all bytes |
| --- | --- | --- | --- | --- | --- | --- |
| **`delay:30`** | **1.09** | **1.25** | 1.006 | 54.6 h | 291 MB | 631 MB |
| `spray:128` | 1.17 | 1.58 | 1.010 | 59.0 h | 277 MB | 624 MB |
| `random:70` | 1.28 | 1.61 | 1.010 | 58.5 h | 318 MB | 668 MB |
| `off` | 2.05 | 1.99 | 1.005 | 51.5 h | 0 | 386 MB |

The score opens 21% sooner than spraying for 1% more bytes in all, and 22% sooner than random carriers for 5% fewer. Pushing makes lasting 6% later.

### A larger share of `fork`'s full passes, which was not kept

With only the probes and the reports left in it, `fork` opens at 1.00 and 1.20, against 1.40 and 1.85 under its whole load. So bytes limit it, and neither the score nor the matching does.
The time is lost on the few passes that join two stretches of a district, which summaries alone overfill. Most of the worst carried 4 to 9 pushed bodies, for four reasons:

- The share was charged each body's size on disk, which is larger than in a batch.
- Asks and answers took the ration first.
- A pass at 0.1 Mbps has time for about six offers, and those mostly named bodies that the peer had.
- Newer bodies overtook older ones, whose labels then expired.

We changed all four together, and did not measure them apart. The same passes then carried 20 to 60 bodies each way.

| `fork --waiting --hours 260` | open p50 | open p95 | find p95 | hours late, p95 | told lasting, p95 |
| --- | --- | --- | --- | --- | --- |
| Before, at `587432a` | 1.40 | 1.85 | 1.034 | 24.9 | 72.7 h |
| With those changes, in a later build | 1.39 | 1.80 | 1.037 | 26.2 | 78.2 h |

We had expected about 1.55. But a pushed body cost 300 to 400 bytes there, which is as much as 50 summaries, probably because a body that is ahead of its segment must carry its writer's proof.
We estimate that over 150 bodies wait for such a pass in each direction, which would take about 30% of it. [The model of full passes](full-passes.md#the-roofline) says that such a share adds 0.08 to 0.18 to everybody's ratio for finding a name.
Finding comes first, and the small gain already cost it something, so the changes were dropped.

## Limits

- A report's camp is that of the hub that placed it, or else the one in which its writer was enrolled. A report from a vehicle on the road draws bodies to at most 8 of its district's shelters.
- Only the body of a create, or of a check-in of up to 16 guests, is pushed. A check-in is matched only at its first shelter.
- A restart forgets the recent sightings, so a report that comes afterwards finds them only at their other shelters.
- A responder who walks between camps carries pushes only [from their second round](walkers-as-vehicles.md).

In each case the family's ask is answered as before.
