# What an idle handheld hears

**The problem.** An idle handheld got about 340 packets and woke about 340 times a minute. Three hundred of those were its hub's beacon, sent every 400 ms by both IPv4 and IPv6.
The rest were mostly memberships, which grow with the camp. The target was under 60 of each, with the first useful byte of a pass still within a second, and a failed hub replaced within ten.

## The rule

As in Trickle (RFC 6206), a beacon is quick only after something has happened: it has changed, a device has appeared or asked, a vehicle is in range, or the links are busy. Otherwise the device rests.
A pass loses nothing, because vehicles never rest, and a hub answers the first one that it hears.

One lost beacon must not cost an election. So a member whose hub is overdue asks it directly, six times in 2.4 seconds. It probes only devices that it has dialled, since 200 hubs that probed each other would jam the radio.
Busy links end a rest because a crowded radio delays a probe's answer, where a steady stream of beacons is only shifted.

## What each step gained

The figures are from `scripts/idle-trial`, for the worst of 19 handhelds, each minute. A wake is a voluntary context switch of any thread. Each row is one run, on a machine with a load of about 100.

| step | under a shelter: packets, wakes | under a handheld, from its third minute |
| --- | --- | --- |
| Before | 350, 339 | not measured |
| Rest for 4 s. A member keeps silent if it has heard 10 memberships in the last minute | 56, 66, and in a second run 63, 62 | 56, 66, and 53, 64 |
| A kernel timer for the overdue beacon | 48, 57 | 67, 73 |
| Rest for 3 s, use IPv6 for every third beacon, and allow 8 memberships | **43, 53** | 75, 82 |

From the third row on, the trial lasts five minutes instead of three, and the hosts send no router solicitations, which a real network card would filter out. That, and not the timer, is why the packets fell.
The old program gave 340 and 342 in that trial.

We had expected one wake for each packet. `strace` showed that Tokio's timing wheel also woke once on the way to each deadline, which was 15 times a minute. About a dozen wakes remain from the desk's two 20-second timers.

The last step was for failover: with a 4-second rest, a hub was given up after as much as 7 seconds, and an election takes up to 4 more. It is now given up after 2.6 to 5.7 seconds.
`tools/hub-failover.py` had searches back after 9.3 seconds in one run.

| the final program | packets (of which UDP or TCP) | wakes | a passing truck's sighting is found, in five passes |
| --- | --- | --- | --- |
| A shelter and 19 handhelds | 43 (38) | 53 | 0.14 to 0.24 s |
| A shelter and 199 | 61 (38) | 57 | 0.13 to 0.34 s |
| 20 handhelds, after 15 minutes | 42 (37) | 55 | 0.07 to 0.13 s |
| 200 handhelds, after 15 minutes | 57 (39) | 59 | 0.19 to 0.31 s, and once 1.17 s, at a load of 180 |

## What it costs, and what is left

- Under a handheld hub, each member acts as a [repeater](repeaters.md) for 3 seconds at growing intervals, which is why that camp misses the target in its first quarter of an hour.
  They come again after about an hour, and then every two. We reckon that adds 4 packets a minute in a camp of 20, and 40 in a camp of 200. It has not been measured.
- A handheld beside a parked vehicle still gets the old rate. A vehicle that rested whenever nothing changed would begin a pass late if it drove in convoy, or with its driver's phone aboard.
- A fade of 2.6 seconds at the wrong moment now makes a member dial its hub again, where it took 4.
- In a camp of more than a few phones, each announces its membership less often than once a minute. Two large groups that touch at only two phones therefore meet later, which the simulator does not model. A small group is heard as soon as before.

## Thin links

Resting was not enough for a radio of a few hundred bit/s. A shelter now sends nothing on the IPv4 subnet of a thin link's peer, until it hears some other device there.
`scripts/thin-link-trial` at 1,200 bit/s, with no `interfaces` setting, carried the first sighting in 29 seconds and later ones in 14 to 16, and idled at 5.5 bit/s.
