# A small drone serves a camp of phones, and at each tour briefly meets a truck that never catches up.
camp a0 s0
camp a1 s1
camp a2 s2
camp m h0 h1
camp b0 s3
alone d0 t1
capacity 1000KB h0 h1
capacity 700KB d0
seed 60
wait 1m
create s0 first sighting name=First
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 m
pass t1 d0
pass t1 b0
pass d0 a0
pass d0 a1
pass d0 a2
pass d0 m
pass t1 d0
pass t1 b0
create s0 r1 sighting detail*200=~40
create s0 r2 sighting detail*200=~40
create s0 r3 sighting detail*200=~40
create s0 r4 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r5 sighting detail*200=~40
create s0 r6 sighting detail*200=~40
create s0 r7 sighting detail*200=~40
create s0 r8 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r9 sighting detail*200=~40
create s0 r10 sighting detail*200=~40
create s0 r11 sighting detail*200=~40
create s0 r12 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r13 sighting detail*200=~40
create s0 r14 sighting detail*200=~40
create s0 r15 sighting detail*200=~40
create s0 r16 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r17 sighting detail*200=~40
create s0 r18 sighting detail*200=~40
create s0 r19 sighting detail*200=~40
create s0 r20 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r21 sighting detail*200=~40
create s0 r22 sighting detail*200=~40
create s0 r23 sighting detail*200=~40
create s0 r24 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r25 sighting detail*200=~40
create s0 r26 sighting detail*200=~40
create s0 r27 sighting detail*200=~40
create s0 r28 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r29 sighting detail*200=~40
create s0 r30 sighting detail*200=~40
create s0 r31 sighting detail*200=~40
create s0 r32 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r33 sighting detail*200=~40
create s0 r34 sighting detail*200=~40
create s0 r35 sighting detail*200=~40
create s0 r36 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r37 sighting detail*200=~40
create s0 r38 sighting detail*200=~40
create s0 r39 sighting detail*200=~40
create s0 r40 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r41 sighting detail*200=~40
create s0 r42 sighting detail*200=~40
create s0 r43 sighting detail*200=~40
create s0 r44 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r45 sighting detail*200=~40
create s0 r46 sighting detail*200=~40
create s0 r47 sighting detail*200=~40
create s0 r48 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r49 sighting detail*200=~40
create s0 r50 sighting detail*200=~40
create s0 r51 sighting detail*200=~40
create s0 r52 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r53 sighting detail*200=~40
create s0 r54 sighting detail*200=~40
create s0 r55 sighting detail*200=~40
create s0 r56 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r57 sighting detail*200=~40
create s0 r58 sighting detail*200=~40
create s0 r59 sighting detail*200=~40
create s0 r60 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r61 sighting detail*200=~40
create s0 r62 sighting detail*200=~40
create s0 r63 sighting detail*200=~40
create s0 r64 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r65 sighting detail*200=~40
create s0 r66 sighting detail*200=~40
create s0 r67 sighting detail*200=~40
create s0 r68 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r69 sighting detail*200=~40
create s0 r70 sighting detail*200=~40
create s0 r71 sighting detail*200=~40
create s0 r72 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r73 sighting detail*200=~40
create s0 r74 sighting detail*200=~40
create s0 r75 sighting detail*200=~40
create s0 r76 sighting detail*200=~40
pass d0 a0
pass d0 a1
pass d0 a2
create s0 r77 sighting detail*200=~40
create s0 r78 sighting detail*200=~40
create s0 n0 sighting name=N0x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r79 sighting detail*200=~40
create s0 r80 sighting detail*200=~40
create s0 n1 sighting name=N1x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r81 sighting detail*200=~40
create s0 r82 sighting detail*200=~40
create s0 n2 sighting name=N2x
create s3 o2 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r83 sighting detail*200=~40
create s0 r84 sighting detail*200=~40
create s0 n3 sighting name=N3x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r85 sighting detail*200=~40
create s0 r86 sighting detail*200=~40
create s0 n4 sighting name=N4x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r87 sighting detail*200=~40
create s0 r88 sighting detail*200=~40
create s0 n5 sighting name=N5x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r89 sighting detail*200=~40
create s0 r90 sighting detail*200=~40
create s0 n6 sighting name=N6x
create h1 o6 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r91 sighting detail*200=~40
create s0 r92 sighting detail*200=~40
create s0 n7 sighting name=N7x
create s3 o7 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r93 sighting detail*200=~40
create s0 r94 sighting detail*200=~40
create s0 n8 sighting name=N8x
create h0 o8 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r95 sighting detail*200=~40
create s0 r96 sighting detail*200=~40
create s0 n9 sighting name=N9x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r97 sighting detail*200=~40
create s0 r98 sighting detail*200=~40
create s0 n10 sighting name=N10x
create h0 o10 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r99 sighting detail*200=~40
create s0 r100 sighting detail*200=~40
create s0 n11 sighting name=N11x
create h1 o11 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r101 sighting detail*200=~40
create s0 r102 sighting detail*200=~40
create s0 n12 sighting name=N12x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r103 sighting detail*200=~40
create s0 r104 sighting detail*200=~40
create s0 n13 sighting name=N13x
create h0 o13 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r105 sighting detail*200=~40
create s0 r106 sighting detail*200=~40
create s0 n14 sighting name=N14x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r107 sighting detail*200=~40
create s0 r108 sighting detail*200=~40
create s0 n15 sighting name=N15x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r109 sighting detail*200=~40
create s0 r110 sighting detail*200=~40
create s0 n16 sighting name=N16x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r111 sighting detail*200=~40
create s0 r112 sighting detail*200=~40
create s0 n17 sighting name=N17x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r113 sighting detail*200=~40
create s0 r114 sighting detail*200=~40
create s0 n18 sighting name=N18x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r115 sighting detail*200=~40
create s0 r116 sighting detail*200=~40
create s0 n19 sighting name=N19x
create s3 o19 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r117 sighting detail*200=~40
create s0 r118 sighting detail*200=~40
create s0 n20 sighting name=N20x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r119 sighting detail*200=~40
create s0 r120 sighting detail*200=~40
create s0 n21 sighting name=N21x
create s3 o21 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r121 sighting detail*200=~40
create s0 r122 sighting detail*200=~40
create s0 n22 sighting name=N22x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r123 sighting detail*200=~40
create s0 r124 sighting detail*200=~40
create s0 n23 sighting name=N23x
create h1 o23 sighting text=~500
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r125 sighting detail*200=~40
create s0 r126 sighting detail*200=~40
create s0 n24 sighting name=N24x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r127 sighting detail*200=~40
create s0 r128 sighting detail*200=~40
create s0 n25 sighting name=N25x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r129 sighting detail*200=~40
create s0 r130 sighting detail*200=~40
create s0 n26 sighting name=N26x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r131 sighting detail*200=~40
create s0 r132 sighting detail*200=~40
create s0 n27 sighting name=N27x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r133 sighting detail*200=~40
create s0 r134 sighting detail*200=~40
create s0 n28 sighting name=N28x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r135 sighting detail*200=~40
create s0 r136 sighting detail*200=~40
create s0 n29 sighting name=N29x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
create s0 r135y30 sighting detail*200=~40
create s0 r136y30 sighting detail*200=~40
create s0 n30 sighting name=N30x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
expect h0 finds N30x
create s0 r135y31 sighting detail*200=~40
create s0 r136y31 sighting detail*200=~40
create s0 n31 sighting name=N31x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
expect h0 finds N31x
create s0 r135y32 sighting detail*200=~40
create s0 r136y32 sighting detail*200=~40
create s0 n32 sighting name=N32x
wait 5s
pass d0 a0
pass d0 a1
pass d0 a2
meet d0 m 3s 100KB
wait 2m
meet t1 d0 3s 15KB
wait 2m
pass t1 b0
wait 6h
expect h0 finds N32x
