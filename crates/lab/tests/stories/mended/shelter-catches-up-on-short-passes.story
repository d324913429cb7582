# A shelter is behind its truck's floor, and passes are little larger than a tour's news. The old segments must go first.
camp a0 s0
camp a1 s1
camp a2 s2
camp b0 s3
alone t0
capacity 700KB t0
seed 290
wait 1m
create s0 first sighting name=First
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 b0
pass t0 a0
pass t0 a1
pass t0 a2
pass t0 b0
create s0 r1 sighting detail*200=~40
create s0 r2 sighting detail*200=~40
create s0 r3 sighting detail*200=~40
create s0 r4 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r5 sighting detail*200=~40
create s0 r6 sighting detail*200=~40
create s0 r7 sighting detail*200=~40
create s0 r8 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r9 sighting detail*200=~40
create s0 r10 sighting detail*200=~40
create s0 r11 sighting detail*200=~40
create s0 r12 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r13 sighting detail*200=~40
create s0 r14 sighting detail*200=~40
create s0 r15 sighting detail*200=~40
create s0 r16 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r17 sighting detail*200=~40
create s0 r18 sighting detail*200=~40
create s0 r19 sighting detail*200=~40
create s0 r20 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r21 sighting detail*200=~40
create s0 r22 sighting detail*200=~40
create s0 r23 sighting detail*200=~40
create s0 r24 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r25 sighting detail*200=~40
create s0 r26 sighting detail*200=~40
create s0 r27 sighting detail*200=~40
create s0 r28 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r29 sighting detail*200=~40
create s0 r30 sighting detail*200=~40
create s0 r31 sighting detail*200=~40
create s0 r32 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r33 sighting detail*200=~40
create s0 r34 sighting detail*200=~40
create s0 r35 sighting detail*200=~40
create s0 r36 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r37 sighting detail*200=~40
create s0 r38 sighting detail*200=~40
create s0 r39 sighting detail*200=~40
create s0 r40 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r41 sighting detail*200=~40
create s0 r42 sighting detail*200=~40
create s0 r43 sighting detail*200=~40
create s0 r44 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r45 sighting detail*200=~40
create s0 r46 sighting detail*200=~40
create s0 r47 sighting detail*200=~40
create s0 r48 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r49 sighting detail*200=~40
create s0 r50 sighting detail*200=~40
create s0 r51 sighting detail*200=~40
create s0 r52 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r53 sighting detail*200=~40
create s0 r54 sighting detail*200=~40
create s0 r55 sighting detail*200=~40
create s0 r56 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r57 sighting detail*200=~40
create s0 r58 sighting detail*200=~40
create s0 r59 sighting detail*200=~40
create s0 r60 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r61 sighting detail*200=~40
create s0 r62 sighting detail*200=~40
create s0 r63 sighting detail*200=~40
create s0 r64 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r65 sighting detail*200=~40
create s0 r66 sighting detail*200=~40
create s0 r67 sighting detail*200=~40
create s0 r68 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r69 sighting detail*200=~40
create s0 r70 sighting detail*200=~40
create s0 r71 sighting detail*200=~40
create s0 r72 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r73 sighting detail*200=~40
create s0 r74 sighting detail*200=~40
create s0 r75 sighting detail*200=~40
create s0 r76 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r77 sighting detail*200=~40
create s0 r78 sighting detail*200=~40
create s0 r79 sighting detail*200=~40
create s0 r80 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r81 sighting detail*200=~40
create s0 r82 sighting detail*200=~40
create s0 r83 sighting detail*200=~40
create s0 r84 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r85 sighting detail*200=~40
create s0 r86 sighting detail*200=~40
create s0 r87 sighting detail*200=~40
create s0 r88 sighting detail*200=~40
pass t0 a0
pass t0 a1
pass t0 a2
create s0 r89 sighting detail*200=~40
create s0 r90 sighting detail*200=~40
create s0 r91 sighting detail*200=~40
create s0 r92 sighting detail*200=~40
create s0 r93 sighting detail*200=~40
create s0 r94 sighting detail*200=~40
create s0 r95 sighting detail*200=~40
create s0 r96 sighting detail*200=~40
create s0 n0 sighting name=N0x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r97 sighting detail*200=~40
create s0 r98 sighting detail*200=~40
create s0 r99 sighting detail*200=~40
create s0 r100 sighting detail*200=~40
create s0 r101 sighting detail*200=~40
create s0 r102 sighting detail*200=~40
create s0 r103 sighting detail*200=~40
create s0 r104 sighting detail*200=~40
create s0 n1 sighting name=N1x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r105 sighting detail*200=~40
create s0 r106 sighting detail*200=~40
create s0 r107 sighting detail*200=~40
create s0 r108 sighting detail*200=~40
create s0 r109 sighting detail*200=~40
create s0 r110 sighting detail*200=~40
create s0 r111 sighting detail*200=~40
create s0 r112 sighting detail*200=~40
create s0 n2 sighting name=N2x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r113 sighting detail*200=~40
create s0 r114 sighting detail*200=~40
create s0 r115 sighting detail*200=~40
create s0 r116 sighting detail*200=~40
create s0 r117 sighting detail*200=~40
create s0 r118 sighting detail*200=~40
create s0 r119 sighting detail*200=~40
create s0 r120 sighting detail*200=~40
create s0 n3 sighting name=N3x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r121 sighting detail*200=~40
create s0 r122 sighting detail*200=~40
create s0 r123 sighting detail*200=~40
create s0 r124 sighting detail*200=~40
create s0 r125 sighting detail*200=~40
create s0 r126 sighting detail*200=~40
create s0 r127 sighting detail*200=~40
create s0 r128 sighting detail*200=~40
create s0 n4 sighting name=N4x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r129 sighting detail*200=~40
create s0 r130 sighting detail*200=~40
create s0 r131 sighting detail*200=~40
create s0 r132 sighting detail*200=~40
create s0 r133 sighting detail*200=~40
create s0 r134 sighting detail*200=~40
create s0 r135 sighting detail*200=~40
create s0 r136 sighting detail*200=~40
create s0 n5 sighting name=N5x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r137 sighting detail*200=~40
create s0 r138 sighting detail*200=~40
create s0 r139 sighting detail*200=~40
create s0 r140 sighting detail*200=~40
create s0 r141 sighting detail*200=~40
create s0 r142 sighting detail*200=~40
create s0 r143 sighting detail*200=~40
create s0 r144 sighting detail*200=~40
create s0 n6 sighting name=N6x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r145 sighting detail*200=~40
create s0 r146 sighting detail*200=~40
create s0 r147 sighting detail*200=~40
create s0 r148 sighting detail*200=~40
create s0 r149 sighting detail*200=~40
create s0 r150 sighting detail*200=~40
create s0 r151 sighting detail*200=~40
create s0 r152 sighting detail*200=~40
create s0 n7 sighting name=N7x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r153 sighting detail*200=~40
create s0 r154 sighting detail*200=~40
create s0 r155 sighting detail*200=~40
create s0 r156 sighting detail*200=~40
create s0 r157 sighting detail*200=~40
create s0 r158 sighting detail*200=~40
create s0 r159 sighting detail*200=~40
create s0 r160 sighting detail*200=~40
create s0 n8 sighting name=N8x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r161 sighting detail*200=~40
create s0 r162 sighting detail*200=~40
create s0 r163 sighting detail*200=~40
create s0 r164 sighting detail*200=~40
create s0 r165 sighting detail*200=~40
create s0 r166 sighting detail*200=~40
create s0 r167 sighting detail*200=~40
create s0 r168 sighting detail*200=~40
create s0 n9 sighting name=N9x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r169 sighting detail*200=~40
create s0 r170 sighting detail*200=~40
create s0 r171 sighting detail*200=~40
create s0 r172 sighting detail*200=~40
create s0 r173 sighting detail*200=~40
create s0 r174 sighting detail*200=~40
create s0 r175 sighting detail*200=~40
create s0 r176 sighting detail*200=~40
create s0 n10 sighting name=N10x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r177 sighting detail*200=~40
create s0 r178 sighting detail*200=~40
create s0 r179 sighting detail*200=~40
create s0 r180 sighting detail*200=~40
create s0 r181 sighting detail*200=~40
create s0 r182 sighting detail*200=~40
create s0 r183 sighting detail*200=~40
create s0 r184 sighting detail*200=~40
create s0 n11 sighting name=N11x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r185 sighting detail*200=~40
create s0 r186 sighting detail*200=~40
create s0 r187 sighting detail*200=~40
create s0 r188 sighting detail*200=~40
create s0 r189 sighting detail*200=~40
create s0 r190 sighting detail*200=~40
create s0 r191 sighting detail*200=~40
create s0 r192 sighting detail*200=~40
create s0 n12 sighting name=N12x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r193 sighting detail*200=~40
create s0 r194 sighting detail*200=~40
create s0 r195 sighting detail*200=~40
create s0 r196 sighting detail*200=~40
create s0 r197 sighting detail*200=~40
create s0 r198 sighting detail*200=~40
create s0 r199 sighting detail*200=~40
create s0 r200 sighting detail*200=~40
create s0 n13 sighting name=N13x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
create s0 r201 sighting detail*200=~40
create s0 r202 sighting detail*200=~40
create s0 r203 sighting detail*200=~40
create s0 r204 sighting detail*200=~40
create s0 r205 sighting detail*200=~40
create s0 r206 sighting detail*200=~40
create s0 r207 sighting detail*200=~40
create s0 r208 sighting detail*200=~40
create s0 n14 sighting name=N14x
wait 5s
meet t0 a0 3s 100KB
wait 2m
meet t0 a1 3s 100KB
wait 2m
meet t0 a2 3s 100KB
wait 2m
meet t0 b0 3s 100KB
wait 2m
wait 2m
wait 2m
wait 2m
wait 2m
wait 6h
expect s3 finds N14x
