# A burst silences the hub for a second. Handing the same writes to the parked drone would make them late.
seed 21055
latency 98ms
radio 30KB
camp c0 s0 h1 h2 h3
camp c1 s1 h10 h11
camp c2 s2
camp c3 s3
alone t0 d0
wait 30s
move d0 c0
wait 55602ms
wait 1669ms
create h1 r1 sighting status=seen text=~30000
wait 1669ms
create h2 r2 sighting status=seen text=~30000
wait 1669ms
create h1 r3 sighting status=seen text=~30000
wait 1669ms
create h2 r4 sighting status=seen text=~30000
wait 1669ms
create h1 r5 sighting status=seen text=~30000
wait 1669ms
create h2 r6 sighting status=seen text=~30000
wait 1669ms
create h1 r7 sighting status=seen text=~30000
wait 1669ms
create h2 r8 sighting status=seen text=~30000
wait 1669ms
create h1 r9 sighting status=seen text=~30000
wait 1669ms
create h2 r10 sighting status=seen text=~30000
wait 1669ms
create h1 r11 sighting status=seen text=~30000
power s0 11903ms
wait 1669ms
create h2 r12 sighting status=seen text=~30000
wait 1669ms
create h1 r13 sighting status=seen text=~30000
wait 1669ms
create h2 r14 sighting status=seen text=~30000
wait 1669ms
create h1 r15 sighting status=seen text=~30000
wait 1669ms
create h2 r16 sighting status=seen text=~30000
wait 1669ms
create h1 r17 sighting status=seen text=~30000
wait 1669ms
create h2 r18 sighting status=seen text=~30000
wait 1669ms
create h1 r19 sighting status=seen text=~30000
wait 1669ms
create h2 r20 sighting status=seen text=~30000
wait 1669ms
create h1 r21 sighting status=seen text=~30000
wait 1669ms
create h2 r22 sighting status=seen text=~30000
wait 1669ms
create h1 r23 sighting status=seen text=~30000
wait 1669ms
create h2 r24 sighting status=seen text=~30000
wait 1669ms
create h1 r25 sighting status=seen text=~30000
wait 1669ms
create h2 r26 sighting status=seen text=~30000
wait 1669ms
create h1 r27 sighting status=seen text=~30000
wait 1669ms
create h2 r28 sighting status=seen text=~30000
wait 1669ms
create h1 r29 sighting status=seen text=~30000
wait 1669ms
create h2 r30 sighting status=seen text=~30000
wait 1669ms
create h1 r31 sighting status=seen text=~30000
wait 1948ms
create h2 r32 sighting status=seen text=~4000
wait 1948ms
create s0 r33 sighting status=seen text=~4000
wait 1948ms
create h1 r34 sighting status=seen text=~4000
wait 1948ms
create h2 r35 sighting status=seen text=~4000
wait 1948ms
create s0 r36 sighting status=seen text=~4000
wait 1948ms
create h1 r37 sighting status=seen text=~4000
wait 1948ms
create h2 r38 sighting status=seen text=~4000
wait 1948ms
create s0 r39 sighting status=seen text=~4000
wait 1948ms
create h1 r40 sighting status=seen text=~4000
wait 1948ms
create h2 r41 sighting status=seen text=~4000
crash h2 32576ms
wait 1948ms
create s0 r42 sighting status=seen text=~4000
wait 1948ms
create h1 r43 sighting status=seen text=~4000
wait 1948ms
create h2 r44 sighting status=seen text=~4000
wait 1948ms
create s0 r45 sighting status=seen text=~4000
pause h1 5743ms
wait 1948ms
create h1 r46 sighting status=seen text=~4000
wait 1948ms
create h2 r47 sighting status=seen text=~4000
wait 1948ms
create s0 r48 sighting status=seen text=~4000
wait 1948ms
create h1 r49 sighting status=seen text=~4000
wait 1948ms
create h2 r50 sighting status=seen text=~4000
wait 1948ms
create s0 r51 sighting status=seen text=~4000
wait 1948ms
create h1 r52 sighting status=seen text=~4000
wait 1948ms
create h2 r53 sighting status=seen text=~4000
wait 1948ms
create s0 r54 sighting status=seen text=~4000
wait 1948ms
create h1 r55 sighting status=seen text=~4000
wait 1948ms
create h2 r56 sighting status=seen text=~4000
wait 1948ms
create s0 r57 sighting status=seen text=~4000
wait 1948ms
create h1 r58 sighting status=seen text=~4000
wait 1948ms
create h2 r59 sighting status=seen text=~4000
wait 1948ms
create s0 r60 sighting status=seen text=~4000
wait 1948ms
create h1 r61 sighting status=seen text=~4000
wait 1948ms
create h2 r62 sighting status=seen text=~4000
wait 1948ms
create s0 r63 sighting status=seen text=~4000
wait 1948ms
create h1 r64 sighting status=seen text=~4000
wait 1948ms
create h2 r65 sighting status=seen text=~4000
wait 1948ms
create s0 r66 sighting status=seen text=~4000
wait 1948ms
create h1 r67 sighting status=seen text=~4000
wait 1948ms
create h2 r68 sighting status=seen text=~4000
wait 1948ms
create s0 r69 sighting status=seen text=~4000
wait 1948ms
create h1 r70 sighting status=seen text=~4000
wait 1948ms
create h2 r71 sighting status=seen text=~4000
wait 1948ms
create s0 r72 sighting status=seen text=~4000
wait 1948ms
create h1 r73 sighting status=seen text=~4000
wait 1948ms
create h2 r74 sighting status=seen text=~4000
wait 1948ms
create s0 r75 sighting status=seen text=~4000
wait 1948ms
create h1 r76 sighting status=seen text=~4000
wait 1h
heal
