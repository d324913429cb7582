# A thin link's budget left out the transport's overhead

Status: fixed

**How it showed.** It was a known limit, from a review of the promises. Headers add over a quarter to full packets by IPv6, and more to short ones.

**Cause.** The replica paced its own bytes, and cannot see what the transport adds.

**Fix.** Each end also has a meter at the transport, and takes nothing from its replica until its last send is paid for. A serial link counts every byte on the line. A TCP link counts 144 bytes for each packet with its acknowledgement, and counts keepalives and connections.

**Cost and limits.** A budget carries at least 22% fewer of the replica's bytes by TCP, by calculation. The TCP greeting has 8 more bytes, for the budget. TCP's own retransmissions are still not counted, and a restart forgets the debt.

**Test.** `the_headers_of_both_directions_count_against_the_budget` in `crates/node/src/field/thin/tcp.rs`.
