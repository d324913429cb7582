# A camp's network that dropped large packets kept a write on one disk, and nothing said so

Status: fixed

**How it showed.** A mesh silently dropped packets of over 1,460 bytes. After three minutes a long sighting was still only saved, and no device listed a failing link. It was found by an independent tester, a model.

**Cause.** Small packets were used, and stalls were reported, only for listed peers. A link inside a camp opened, stalled, timed out and was dialled again in the same way.

**Fix.** After any link that it dialled has broken, a device dials that host with segments of 1,200 bytes for six hours. If a link that was opened after one stall stalls too, `status` lists the address.

**Cost.** The first large packet on such a network costs one timeout, of 10 to 50 seconds. Small segments add under 1% of headers, by arithmetic. Windows cannot set the size, and only reports.

**Test.** `a_long_sighting_crosses_a_camps_network_that_drops_large_packets`, on real processes, and `a_neighbour_whose_link_stalls_is_dialled_with_small_packets_and_reported_if_that_stalls_too`.
