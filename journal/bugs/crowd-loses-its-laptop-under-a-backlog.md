# A camp of 200 that loses its laptop under a backlog takes minutes to recover

Status: open, partly fixed

**How it showed.** Two hundred phones that all hear each other came back with 15,000 sightings. The laptop was wiped when it had half of them, and started again 20 seconds
later. The writes were all custodied 246 seconds after the return, and every answer was right. That was before [the work on backlogs](../camps-under-a-backlog.md) was finished.

`tools/crowd-failover.py` now plays that case on real processes. At `f9cbe280` it took 113 seconds, in one run at a load of about 100. A story with `charged` took 110, so we looked for the
causes in the simulator, by printing each hub's holders of every write that had no mark.

| 200 phones, and what happens | all custodied after, at `f9cbe280` | with the fix below | and with [the relay's patch](../attempts/relay-spares-the-log.md) |
| --- | --- | --- | --- |
| 15,000 writes at 2 Mbps | 90 s | | |
| The laptop is wiped at 45 s, and away for 20 s | 110 s | | |
| It is wiped at 40 s, and away for 60 s | 160 s | 120 s | |
| It is wiped at 20 s, and away for 100 s | 180 s | | |
| It hangs at 45 s, for 40 s | 120 s | | |
| 40,000 writes. It is wiped at 45 s, and away for 20 s | 200 s | 170 s | 130 s |
| 15,000 writes at 480 kbps | 270 s | | |
| The same, wiped at 45 s and away for 20 s | 260 s | | |

Each is one seed, read every 10 seconds. The empty cells were not run.

**The cause that is fixed.** For 48 seconds the laptop and two keepers held every write, the radio was idle, and no writer was told. A hub reviewed its awaited writes when a member's
receipt came, or when it published its own, and a crowd's hub puts its own off by 250 ms for each member. Normally the keepers get a bundle after the hub, so their receipts hid that.
A laptop that comes back is the last holder. A hub that puts off its receipt now reviews the bundle's writes at once (`Hub::put_off_receipt`). A camp with up to eight logs behaves as before.

**What is left.**

- With 1 to 4 MB of fresh writes, the relay takes them all as urgent, and pauses the log for them. In the row of 40,000, the returned laptop was a keeper for 50 seconds before it was sent an entry.
- [The queue for joining](../phones-that-return-together.md) takes up to 75 seconds, even on a fast radio. It is the floor of every row.

**Test.** `a_crowd_hears_at_once_that_a_laptop_which_has_come_back_holds_its_writes` covers the fix. The relay's part has no test that is expected to fail, since its story takes about a CPU minute.
