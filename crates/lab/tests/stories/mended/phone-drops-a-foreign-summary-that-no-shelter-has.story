# The start of the world of `hostile --districts --headquarters --from 77090117`. h4 drops a summary in transit that no shelter has.
seed 77090117  # ManyLosses
# [FewShelters, Nothing, BusyCamp, Migration]
ragged
latency 130674us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
alone t0
district v0 c0 c1 
camp c2 h4
camp c3 h5
camp c4 h6
alone t1
district v1 c2 c3 c4 t1
camp c5 s2
camp c5 h7
camp c6 s3
camp c6 h8
camp c6 h9
camp c7 h10
camp c7 h11
camp c7 h12
alone t2
district v2 c5 c6 c7 
camp c8 s4
camp c8 h13
camp c8 h14
alone t3
district v3 c8 
alone t4
alone t5
border t5
alone t6
capacity 545KB h0
capacity 921KB h1
capacity 1449KB h2
capacity 948KB h3
capacity 427KB h4
capacity 402KB h5
capacity 1453KB h6
capacity 549KB h7
capacity 782KB h8
capacity 476KB h9
capacity 1366KB h10
capacity 1604KB h11
capacity 421KB h12
capacity 830KB h13
capacity 530KB h14
existing s0 r0 roster guest/0=Ivana_Horvat text=~3071
existing h1 r1 supply quantity=1000 text=~2415
wait 1050ms
route t0 c0 c1
route t1 c2 c3 c4
route t4 c3 c1
route t2 c5 c6 c7
route t5 c6 c3
route t3 c8
route t6 c8 c6
headquarters base s98
headquarters standby s99
create h4 r2 person name=Ivana_Horvat status=missing text=~6610
edit h4 r2 -text
wait 1651ms
create h4 r3 person name=Ivana_Horvat status=missing text=~5596
edit h4 r2 text=~25103 round=2
wait 154ms
create h4 r4 person name=Mei_Lin status=missing
edit h4 r0 -guest/0
wait 71ms
create h4 r5 sighting name=Ana_Ruiz status=missing about=r1 text=~1609
edit h4 r1 quantity+=233
wait 45ms
create h0 r6 person name=Tomas_Berg status=missing
edit h4 r5 status=seen_5
wait 68ms
create h4 r7 sighting name=Mei_Lin status=missing about=r5 text=~6413
edit h3 r1 quantity+=142
wait 26ms
create h4 r8 supply quantity=1000 text=~18676
edit h4 r1 quantity+=13
wait 345ms
create h4 r9 person name=Ivana_Horvat status=missing text=~3898
edit h4 r1 quantity+=-497
wait 11ms
create h4 r10 person name=Ivana_Horvat status=missing text=~2492
edit h4 r3 notes=~15482 status=noted_9
wait 50ms
meet c4 s98 723ms 1084B
meet c0 s98 122860ms 3685800B
meet c5 s98 1044348ms 1566522B
meet c6 s98 390ms 7B
meet c6 s98 448992ms 673488B
meet h1 s98 195ms 292B
meet t3 t2 30000ms 7500000B
wait 645us
edit s2 r2 status=seen_10
wait 45848us
read s2 r10
wait 78459us
edit s2 r2 status=seen_11
wait 1383us
edit h7 r0 guest/1=Ana_Ruiz
wait 139us
create h7 r11 person name=Mei_Lin status=missing text=~18295
wait 134330us
wait 17178s
round
wait 191m
round
wait 356m
round
wait 185m
round
wait 72m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create h4 r12 supply quantity=1000 text=~2475
edit h4 r0 -guest/2
wait 11ms
create h4 r13 person name=Kofi_Mensah status=missing text=~5713
edit h4 r5 text=~9612 round=14
wait 1081ms
create h4 r14 sighting name=Kofi_Mensah status=missing about=r1 text=~2492
edit h4 r13 status=seen_15
wait 79ms
create h4 r15 roster guest/0=Kofi_Mensah text=~4371
edit h9 r0 guest/0=Ivana_Horvat
wait 1769ms
create h4 r16 sighting name=Ivana_Horvat status=missing about=r0 text=~3244
edit h4 r4 status=seen_17
wait 242ms
create h4 r17 person name=Omar_Haddad status=missing text=~15748
edit h4 r0 -guest/1
wait 389ms
create h4 r18 roster guest/0=Kofi_Mensah text=~3683
edit h4 r8 text=~4632 round=19
wait 2995ms
create h4 r19 roster guest/0=Mei_Lin text=~21652
edit h4 r2 status=seen_20
wait 455ms
meet t0 s98 820254ms 1230381B
wait 69ms
meet t0 s98 132113ms 3963390B
wait 52ms
meet c2 s98 979305ms 1468957B
wait 8124ms
release h12 r13
wait 81840us
submit h12 1
wait 261us
move h11 
wait 793us
power t6 116ms
wait 33265us
edit h10 r4 text=~3464 round=21
wait 1511us
release h10 r1
wait 22369us
fetch h4 r12
wait 1126us
meet t2 c7 30000ms 7500000B
wait 87538us
meet t2 c7 30000ms 7500000B
wait 39575us
meet t2 c7 30000ms 7500000B
wait 429us
read h10 r11
wait 37041us
submit s4 0
wait 63856us
edit h12 r8 quantity+=417
wait 384us
wait 1284s
round
wait 22m
round
wait 24m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create h4 r20 person name=Tomas_Berg status=missing text=~14961
edit h4 r8 text=~15326 round=23
wait 8899ms
create h4 r21 supply quantity=1000 text=~3034
edit h4 r10 name=Kofi_Mensah
wait 63ms
create s4 r22 supply quantity=1000
edit h4 r9 status=seen_25
wait 225ms
create h4 r23 supply quantity=1000 text=~8655
edit h4 r15 text=~16523 round=26
wait 28ms
create h4 r24 sighting name=Omar_Haddad status=missing about=r11 text=~4041
edit h4 r1 quantity+=85
wait 84ms
create h4 r25 supply quantity=1000 text=~1547
edit h7 r23 quantity=28000
wait 4882ms
create h9 r26 roster guest/0=Ivana_Horvat text=~1767
edit h4 r0 guest/2=Omar_Haddad
wait 351ms
create h4 r27 supply quantity=1000 text=~4277
edit h4 r12 quantity+=9
wait 938ms
meet h10 s98 1357678ms 27153B
wait 98ms
meet c5 s98 763070ms 15261B
wait 49377ms
meet c6 s98 129741ms 3892230B
wait 35466ms
meet c7 s98 63ms 94B
wait 14871ms
meet h10 s98 3660ms 109800B
wait 112847ms
meet h6 s98 1298903ms 38967090B
wait 17228ms
list h1 sighting
wait 821us
create h0 r28 sighting name=Omar_Haddad status=missing about=r0 text=~15115
wait 69718us
lose t6
wait 8698us
edit s0 r11 status=seen_31
wait 1164680us
edit s0 r0 guest/0=Tomas_Berg
wait 45468us
edit h0 r10 status=seen_33
wait 224747us
fetch h0 r4
wait 3357us
meet t5 t0 30000ms 7500000B
wait 47885us
edit s0 r14 -text
wait 1994us
meet h11 c0 3211ms 229806B
wait 1622us
read t5 r3
wait 1s
rollback t5 15893100ms
wait 1ms
read t5 r3
wait 41479us
fetch h0 r15
wait 192us
crash h1 49970ms
wait 76316us
search h0 Ana Ruiz
wait 236us
meet h13 c0 459ms 28017B
wait 1841us
move h11 c1
wait 153275us
read t2 r23
wait 1s
rollback t2 58217ms
wait 1ms
read t2 r23
wait 169838us
wait 5350s
round
wait 25m
round
wait 713m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create h4 r29 sighting name=Kofi_Mensah status=missing about=r7 text=~9813
edit h4 r6 status=seen_35
wait 2702ms
create h4 r30 roster guest/0=Omar_Haddad
edit h5 r12 quantity=36000
wait 11ms
create h8 r31 roster guest/0=Kofi_Mensah text=~8117
edit h4 r20 status=seen_37
wait 1203ms
create h4 r32 person name=Mei_Lin status=missing text=~10674
edit h4 r9 notes=~26519 status=noted_38
wait 306ms
create h4 r33 person name=Tomas_Berg status=missing text=~2250
edit h4 r4 text=~20742 round=39
wait 1137ms
create h4 r34 roster guest/0=Omar_Haddad text=~9080
edit h4 r0 -guest/2
wait 151ms
create h4 r35 sighting name=Ana_Ruiz status=missing about=r12 text=~3560
edit h4 r25 quantity+=32
wait 219ms
create h2 r36 sighting name=Tomas_Berg status=missing about=r2 text=~12662
edit h4 r0 guest/0=Ivana_Horvat
wait 1177ms
create h4 r37 roster guest/0=Ana_Ruiz text=~7270
edit h4 r17 -text
wait 113ms
create h4 r38 sighting name=Mei_Lin status=missing about=r2 text=~11133
edit h1 r23 quantity+=488
wait 66ms
meet c4 s98 783ms 15B
meet t4 s98 2695145ms 53902B
meet c2 s98 805ms 24150B
meet h8 s98 3353ms 67B
meet t4 s98 78312ms 1566B
meet t5 s98 43451ms 869B
wait 16289ms
lose s98
release h4 r23
wait 39405us
declare-lost s0 t6
wait 205us
move h4 
wait 2117162us
edit s0 r5 status=seen_45
wait 8889364us
wait 3406607us
wait 1s
round
wait 613m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r39 roster guest/0=Mei_Lin
edit s3 r3 status=seen_46
wait 20ms
create s0 r40 sighting name=Ana_Ruiz status=missing about=r35 text=~17628
edit s0 r12 quantity=47000
wait 2607ms
create s0 r41 supply quantity=1000 text=~14857
edit h13 r0 guest/1=Ana_Ruiz
wait 300ms
meet t3 s99 3541ms 5311B
wait 142ms
meet c8 s99 34512ms 1035360B
wait 48ms
meet t0 s99 398ms 7B
wait 18404ms
meet c6 s99 397427ms 7948B
wait 10897ms
meet t2 s99 5871ms 117B
wait 11887ms
meet c7 s99 23359ms 35038B
wait 3146ms
wait 1302ms
crash s98 126ms
meet t0 c1 30000ms 7500000B
wait 1555us
edit s1 r36 status=seen_49
wait 29139us
meet t0 c1 30000ms 7500000B
wait 155282us
read h3 r0
wait 149365us
meet t0 c1 30000ms 7500000B
wait 223us
revoke s0 s1
wait 216807us
wait 1s
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r42 person name=Kofi_Mensah status=missing text=~8302
edit s0 r5 status=seen_50
wait 27ms
create s0 r43 roster guest/0=Ana_Ruiz text=~1802
edit s0 r0 guest/0=Ana_Ruiz
wait 9567ms
create s0 r44 sighting name=Ivana_Horvat status=missing about=r1 text=~11778
edit s0 r6 notes=~2696 status=noted_52
wait 3458ms
create s0 r45 person name=Ana_Ruiz status=missing text=~17549
edit s0 r0 -guest/2
wait 2776ms
create s0 r46 roster guest/0=Tomas_Berg text=~20446
edit h8 r19 guest/2=Tomas_Berg
wait 40ms
create s0 r47 person name=Tomas_Berg status=missing
edit s0 r0 text=~1811 round=55
wait 29ms
create h10 r48 roster guest/0=Mei_Lin text=~3754
edit s0 r4 status=seen_56
wait 172ms
create s0 r49 supply quantity=1000 text=~4273
edit s0 r1 text=~10622 round=57
wait 12ms
meet c7 s99 28966ms 43449B
wait 1972ms
meet h13 s99 2906000ms 58120B
wait 88455ms
meet t4 s99 711042ms 14220B
wait 16579ms
meet h12 s99 353182ms 7063B
wait 65813ms
meet t5 s99 218ms 327B
wait 87ms
meet t2 s99 80627ms 2418810B
wait 18ms
meet c1 s99 53ms 1B
wait 11ms
meet h4 s99 107586ms 3227580B
wait 183ms
meet c5 s99 750774ms 22523220B
wait 1100ms
meet t5 s99 3803ms 114090B
wait 5110ms
wait 583ms
crash s98 16059ms
edit s2 r1 quantity+=264
wait 15012us
wait 4801us
create h14 r50 person name=Kofi_Mensah status=missing
wait 67318us
create h14 r51 sighting name=Omar_Haddad status=missing about=r1
wait 61412us
read s4 r44
wait 1s
read s4 r1
wait 1499us
read t5 r3
wait 1s
flip t5 53ms
wait 1ms
read t5 r3
wait 15238us
create s4 r52 roster guest/0=Omar_Haddad text=~13955
wait 721us
search h13 Ana Ruiz
wait 6397us
wait 52s
round
wait 722m
round
wait 110m
round
wait 28m
round
wait 97m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r53 roster guest/0=Ivana_Horvat text=~23666
edit h6 r2 text=~7717 round=59
wait 75ms
create s0 r54 roster guest/0=Ivana_Horvat
edit h3 r2 name=Kofi_Mensah
wait 624ms
create s0 r55 sighting name=Kofi_Mensah status=missing about=r0 text=~5863
edit s0 r4 status=seen_61
wait 352ms
create s0 r56 person name=Kofi_Mensah status=missing text=~3418
edit s0 r18 guest/2=Ana_Ruiz
wait 7030ms
create s0 r57 supply quantity=1000 text=~9643
edit s0 r0 guest/2=Tomas_Berg
wait 242ms
create s0 r58 roster guest/0=Mei_Lin text=~23586
edit s0 r11 status=seen_64
wait 9731ms
create s0 r59 sighting name=Ana_Ruiz status=missing about=r1
edit s0 r48 guest/2=Omar_Haddad
wait 7064ms
create s0 r60 roster guest/0=Kofi_Mensah text=~18078
edit s0 r40 text=~9638 round=66
wait 265ms
create s0 r61 roster guest/0=Ivana_Horvat text=~10746
edit s0 r39 guest/1=Kofi_Mensah
wait 89ms
meet c1 s99 322608ms 6452B
meet c1 s99 26702ms 801060B
meet c5 s99 455231ms 13656930B
search h1 Kofi Mensah
wait 452us
edit h11 r1 text=~25032 round=68
wait 83206us
read s0 r6
wait 23723us
wait 9754us
fetch s0 r4
wait 322us
read s0 r51
wait 1s
read s0 r1
wait 595us
read s2 r30
wait 257us
read h0 r11
wait 489us
edit s0 r1 text=~26317 round=69
wait 86182us
wait 19138s
round
wait 10m
round
wait 207m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r62 roster guest/0=Tomas_Berg
edit s0 r28 status=seen_70
wait 443ms
create s0 r63 sighting name=Mei_Lin status=missing about=r3 text=~2200
edit s0 r18 -guest/0
wait 44ms
create s0 r64 roster guest/0=Kofi_Mensah text=~27722
edit s0 r59 -text
wait 5902ms
create s0 r65 person name=Omar_Haddad status=missing
edit h8 r7 status=seen_73
wait 188ms
create s0 r66 supply quantity=1000 text=~13361
edit s0 r9 status=seen_74
wait 231ms
create s0 r67 supply quantity=1000 text=~20788
edit s0 r0 guest/2=Mei_Lin
wait 115ms
create s0 r68 supply quantity=1000 text=~8239
edit s0 r0 -guest/2
wait 22ms
create s0 r69 sighting name=Kofi_Mensah status=missing about=r3 text=~4200
edit s0 r52 guest/0=Omar_Haddad
wait 81ms
create s0 r70 person name=Ivana_Horvat status=missing text=~15542
edit s0 r2 -text
wait 146ms
create s0 r71 person name=Mei_Lin status=missing text=~29292
edit s0 r44 text=~6465 round=79
wait 378ms
create s0 r72 roster guest/0=Ana_Ruiz text=~3009
edit s3 r0 text=~6509 round=80
wait 8594ms
meet c6 s99 28950ms 43425B
wait 2698ms
repeat 10
create h6 g81.$ sighting status=seen detail*200=~40
wait 2s
end
search h6 Kofi Mensah
wait 31098us
read h4 r17
wait 28945us
wait 45246us
read h6 r4
wait 1060us
power h6 65774ms
wait 28033us
wait 3440us
crash t3 12595ms
wait 1847us
meet t4 c1 30000ms 7500000B
wait 289us
edit h11 r1 quantity+=340
wait 82233us
wait 3530us
wait 1s
round
wait 173m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r73 supply quantity=1000 text=~6382
edit s0 r32 name=Kofi_Mensah
wait 7676ms
create s0 r74 supply quantity=1000
edit s3 r0 guest/2=Tomas_Berg
wait 30ms
create h2 r75 person name=Kofi_Mensah status=missing text=~5336
edit s0 r57 quantity+=14
wait 1047ms
meet c0 s99 8753ms 262590B
meet t2 s99 2232ms 44B
meet c0 s99 219ms 4B
meet c6 s99 361201ms 541801B
meet t5 s99 14497ms 434910B
meet h5 s99 1078ms 21B
list h9 roster
wait 835us
edit h8 r49 quantity=86000
wait 529us
search s3 Mei Lin
wait 4313us
read s3 r70
wait 3285us
read h1 r22
wait 10298us
wait 590s
round
wait 713m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r76 sighting name=Ivana_Horvat status=missing about=r0
edit s0 r0 text=~1953 round=87
wait 72ms
create h11 r77 sighting name=Omar_Haddad status=missing about=r7 text=~7130
edit s0 r10 notes=~13393 status=noted_88
wait 12ms
create s0 r78 person name=Ivana_Horvat status=missing text=~1920
edit s0 r6 status=seen_89
wait 11ms
create s0 r79 sighting name=Ivana_Horvat status=missing about=r1 text=~10007
edit s0 r8 quantity=90000
wait 147ms
create s0 r80 person name=Omar_Haddad status=missing text=~29951
edit h0 r7 status=seen_91
wait 90ms
meet c0 s99 17934ms 26901B
meet c1 s99 40658ms 60987B
meet t5 s99 73ms 1B
meet c3 s99 164814ms 3296B
meet h5 s99 251ms 7530B
meet c6 s99 12852ms 19278B
meet c1 s99 165ms 3B
meet t0 s99 233032ms 349548B
meet t4 s99 2171213ms 3256819B
meet t3 s99 28649ms 42973B
wait 94ms
power s98 31581ms
meet t2 c7 370ms 128973B
wait 1073us
power t0 23ms
wait 4093us
pause h12 16020ms
wait 205us
meet t2 c7 30000ms 7500000B
wait 27667us
submit h10 1
wait 14463484us
create h7 r81 roster guest/0=Ivana_Horvat text=~11514
wait 12499165us
wait 2513s
round
wait 141m
round
wait 90m
round
wait 677m
round
wait 15m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r82 sighting name=Mei_Lin status=missing about=r13 text=~27538
edit s0 r2 text=~1581 round=92
wait 392ms
create s0 r83 person name=Ivana_Horvat status=missing text=~5155
edit s0 r74 text=~1640 round=93
wait 653ms
create s0 r84 sighting name=Tomas_Berg status=missing about=r0
edit h9 r13 name=Kofi_Mensah
wait 113ms
create s0 r85 roster guest/0=Ivana_Horvat
edit h3 r8 quantity+=-162
wait 920ms
meet h10 s99 542115ms 16263450B
wait 10ms
meet c0 s99 21915ms 657450B
wait 26ms
meet c5 s99 31795ms 635B
wait 95111ms
meet t4 s99 1336ms 40080B
wait 75ms
meet c5 s99 903ms 27090B
wait 64ms
meet c6 s99 436ms 654B
wait 631ms
list h9 supply
wait 2756us
create h14 r86 roster guest/0=Tomas_Berg
wait 15607us
edit h14 r35 status=seen_96
wait 695us
edit h14 r11 text=~10960 round=97
wait 65862us
edit h13 r0 text=~8209 round=98
wait 139us
edit s4 r3 text=~1758 round=99
wait 126us
meet t3 c8 30000ms 7500000B
wait 2246us
wait 39s
round
wait 65m
round
wait 13m
round
wait 239m
round
wait 547m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r87 person name=Tomas_Berg status=missing text=~4361
edit s0 r0 text=~4344 round=100
wait 35ms
create s0 r88 supply quantity=1000
edit s0 r9 notes=~19636 status=noted_101
wait 551ms
create s0 r89 person name=Tomas_Berg status=missing text=~10028
edit h8 r2 status=seen_102
wait 157ms
create s0 r90 sighting name=Kofi_Mensah status=missing about=r3 text=~3388
edit s3 r2 text=~1510 round=103
wait 7731ms
meet t1 s99 9857ms 14785B
wait 1033ms
meet t5 s99 175410ms 3508B
wait 33ms
meet c0 s99 8655ms 259650B
wait 5814ms
repeat 16
create h1 g104.$ sighting status=seen text=~30000
wait 2s
end
edit s4 r15 text=~1834 round=105
wait 235us
edit h14 r69 status=seen_106
wait 25633290us
move h14 c5
wait 11831us
read s4 r74
wait 1288us
edit s4 r12 quantity+=64
wait 19383786us
create s4 r91 roster guest/0=Ana_Ruiz text=~10411
wait 55308us
edit h13 r11 name=Kofi_Mensah
wait 712us
submit h13 1
wait 9525us
create s4 r92 supply quantity=1000 text=~1882
wait 155949us
edit s4 r83 status=seen_109
wait 111189us
move h13 c7
wait 7870us
edit s4 r5 status=seen_110
wait 38136us
wait 10600us
create h5 r93 roster guest/0=Mei_Lin text=~23553
wait 93034us
pause h5 37ms
wait 21163us
edit h5 r10 name=Mei_Lin
wait 29642987us
read h5 r26
wait 12156944us
edit h5 r8 text=~12479 round=112
wait 669us
create h5 r94 supply quantity=1000 text=~27714
wait 106us
wait 19s
round
wait 849m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r95 person name=Tomas_Berg status=missing
edit s0 r1 quantity+=-135
wait 39ms
create h11 r96 supply quantity=1000 text=~19393
edit s0 r1 quantity+=33
wait 2104ms
create s0 r97 supply quantity=1000 text=~2229
edit s0 r7 status=seen_115
wait 585ms
create s0 r98 roster guest/0=Kofi_Mensah text=~18615
edit s0 r0 guest/2=Omar_Haddad
wait 78ms
create s0 r99 roster guest/0=Tomas_Berg text=~14228
edit s0 r25 quantity+=-425
wait 6515ms
create s0 r100 sighting name=Ana_Ruiz status=missing about=r2 text=~20350
edit s0 r0 text=~2166 round=118
wait 60ms
create s0 r101 sighting name=Ivana_Horvat status=missing about=r10 text=~6498
edit s0 r6 status=seen_119
wait 9600ms
meet c3 s99 253447ms 7603410B
wait 12052ms
meet t5 c6 30000ms 7500000B
wait 6712us
read h8 r12
wait 316us
create s3 r102 sighting name=Ana_Ruiz status=missing about=r6
wait 805616us
edit h9 r0 guest/2=Mei_Lin
wait 372583us
crash t4 54ms
wait 28239us
wait 2156us
read h7 r1
wait 4567us
create s2 r103 sighting name=Tomas_Berg status=missing about=r8 text=~8608
wait 606559us
create s2 r104 supply quantity=1000 text=~21966
wait 2618us
wait 23s
round
wait 235m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r105 supply quantity=1000 text=~3567
edit s0 r52 guest/0=Kofi_Mensah
wait 79ms
create s0 r106 person name=Ana_Ruiz status=missing text=~9354
edit s0 r7 text=~3174 round=122
wait 52ms
create s0 r107 person name=Omar_Haddad status=missing text=~22547
edit s0 r1 quantity+=385
wait 318ms
meet c1 s99 50156ms 1003B
meet c6 s99 169500ms 5085000B
meet c1 s99 143ms 4290B
meet h4 s99 115574ms 173361B
meet c7 s99 326ms 9780B
meet c7 s99 240ms 7200B
wait 44ms
power s98 355926ms
crash h4 30930ms
wait 6932063us
edit h0 r42 notes=~3580 status=noted_124
wait 1172us
meet t0 c0 450ms 6922B
wait 848us
move h4 c3
wait 122us
edit s0 r11 status=seen_125
wait 629483us
wait 5002us
fetch h0 r47
wait 28479us
search h0 Ana Ruiz
wait 2177074us
read h1 r44
wait 1s
read h1 r1
wait 4145562us
read h0 r58
wait 5504us
create s0 r108 sighting name=Ivana_Horvat status=missing about=r3 text=~3100
wait 241us
create h10 r109 person name=Ivana_Horvat status=missing
wait 11161us
edit h1 r81 guest/0=Kofi_Mensah
wait 3838253us
wait 354s
round
wait 19m
round
wait 32m
status h0
status h1
status h2
status h3
status h4
status h5
status h6
status h7
status h8
status h9
status h10
status h11
status h12
status h13
status h14
create s0 r110 sighting name=Kofi_Mensah status=missing about=r104 text=~9018
edit s0 r1 quantity=127000
wait 128ms
create s0 r111 supply quantity=1000 text=~3822
edit s0 r30 text=~4973 round=128
wait 1048ms
create s0 r112 roster guest/0=Ivana_Horvat text=~2381
edit s0 r51 text=~8269 round=129
wait 1333ms
create s0 r113 sighting name=Ivana_Horvat status=missing about=r21 text=~13860
edit s0 r0 guest/0=Kofi_Mensah
wait 1809ms
wait 801ms
power s98 991270ms
read s0 r79
wait 1s
read s0 r1
wait 912us
edit h1 r4 status=seen_131
wait 67192us
edit h1 r13 name=Omar_Haddad
wait 575us
submit s0 0
wait 1562us
edit h0 r1 quantity+=-288
wait 2363us
create h0 r114 person name=Ivana_Horvat status=missing text=~4951
wait 5238us
pause t0 1013ms
wait 173us
power t1 296ms
wait 30317us
wait 120us
search h1 Ana Ruiz
wait 88928us
fetch h0 r3
