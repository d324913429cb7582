# A southern shelter hears of a record and its edit by a thin link. Ten days later it becomes a holder of the record's first
# body, which has been stranded in the north, and it must then ask for the other.
camp a1 s0 h0 h1
camp a2 s1
camp a3 s5
camp b1 s2
camp b2 s3
camp b3 s4
alone t0
district north a1 a2 a3
district south b1 b2 b3
border t0
uplink s0 s2 1200B
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~2000
wait 3d
edit s0 r0 notes=~2000
wait 8d
pass t0 b1
pass t0 a1
pass t0 b1
wait 6d
expect s2 whole r0
