# What a USB drive is

**The problem.** A replacement laptop needs 2 million records, and a shelter needs a backup that is safe to restore.

| option | why not |
| --- | --- |
| A copy of the data folder | It restores one device to its past, and can carry nothing between two that are both in use |
| A truck's store on the drive, run by the command and linked in the ordinary way | Our first plan, since it needs no new protocol. But the drive must be enrolled before use, its key lies on it, it would count as a holder while in a drawer, and a truck takes only the bodies that are routed by it, which is no backup |
| **The pieces themselves** | Slices, parcels and notices already prove themselves. The replica needed only `load` and `unload` (`freight.rs`) |

The first two were rejected on those grounds, and not built.

A drive is a row of numbered, encrypted boxes, to which `fill` only ever adds pieces that are not there yet. We first meant to keep
one folder for each source, and replace it at each filling. But then a wiped shelter that is told to fill its drive, by
habit or by a timer, erases its own backup. Adding in the order of the log also keeps the whole drive in causal order,
however many shelters have added to it.

Restoring is nothing special: the device takes the drive in as it would a vehicle, under a new incarnation, and its
receipts say only what is then on its disk.

## Figures

One shelter was given the 2,000,000 starting records of `valley` (seed 1), by running the lab with `--keep` on that
scenario with every device but one shelter taken out. Then `floodline drive fill`, the store deleted, and
`floodline drive take`. The drive was a folder on the same disk, so a real one adds its own time to read 2.1 GB. The
machine was heavily loaded with other work (a load of about 70 on 32 cores), and this is one run.

| | |
| --- | --- |
| fill an empty drive (2.1 GB) | 29 s |
| fill it again, adding nothing | 14 s |
| take it in, until every summary is indexed | 35 s |
| take it in, with every body | 142 s |
| take it in again | 26 s |
| the shelter's peak memory | 107 MB |
| `floodline verify`, 3.0 GB | 3 s |

By radio, at 7.5 MB a pass with nothing else to carry, the 56.7 MB of summaries come to 8 passes, and the bodies to about 280.
That is arithmetic, and not a run. With one writer the summaries have fewer signatures than 4,000 writers' would.
