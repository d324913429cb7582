# The world of `hostile --harsh --from 77030227`, without its healing. h10 once dropped a segment in transit that no shelter had.
seed 77030227  # TwoLosses
# [Nights, FewShelters]
nights 16h 8h
careful
latency 2490us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 h6
camp c1 h7
camp c1 h8
camp c1 h9
camp c2 h10
camp c2 h11
alone t0
alone d0
alone t1
capacity 562KB h0
capacity 909KB h1
capacity 1333KB h2
capacity 577KB h3
capacity 735KB h4
capacity 1810KB h5
capacity 1470KB h6
capacity 1203KB h7
capacity 1647KB h8
capacity 952KB h9
capacity 495KB h10
capacity 1095KB h11
capacity 587KB d0
existing h8 r0 supply quantity=1000 text=~6501
existing h1 r1 sighting name=Ivana_Horvat status=missing text=~12062
wait 7649ms
create h4 r2 roster guest/0=Omar_Haddad text=~1584
wait 361us
read h0 r0
wait 524us
wait 17767us
edit h0 r2 guest/0=Kofi_Mensah
wait 2198us
search h0 Omar Haddad
wait 73532us
skew h3 -30s
wait 297us
create h4 r3 roster guest/0=Omar_Haddad text=~22113
wait 4450us
edit h5 r0 quantity=2000
wait 501334us
move h0 
wait 25976us
read h1 r3
wait 272us
search h3 Kofi Mensah
wait 772us
meet t0 c0 1862ms 2650B
wait 546us
search s0 Kofi Mensah
wait 20121us
edit h4 r0 quantity+=-109
wait 60235us
meet t0 c0 459ms 2204B
wait 183us
edit h2 r3 guest/1=Tomas_Berg
wait 215954us
edit h11 r3 text=~2666 round=5
wait 303us
wait 9094s
fetch h6 r3
wait 22606us
crash h6 1819ms
wait 11167us
edit h9 r0 quantity+=-174
wait 2659us
lose h8
wait 9275us
wait 11776s
repeat 32
create h11 g7.$ sighting status=seen text=~30000
wait 2s
end
meet s0 c2 1577ms 16133B
wait 11754us
read h10 r2
wait 418252us
meet h0 t1 1102ms 2188B
wait 2048us
edit h11 r1 status=seen_8
wait 107066us
read h11 r1
wait 53087us
edit h10 r1 text=~4198 round=9
wait 408us
meet t1 c2 12980ms 6348B
wait 271us
create h10 r4 supply quantity=1000 text=~7055
wait 14947231us
pause t0 144ms
wait 645us
edit h11 r2 guest/0=Omar_Haddad
wait 14209678us
edit h11 r4 quantity+=217
wait 374094us
meet d0 c2 30000ms 7500000B
wait 5257626us
power h0 20ms
wait 240950us
edit h10 r4 text=~10291 round=12
wait 3070383us
read h10 r1
wait 1s
truncate h10 2601086ms
wait 1ms
read h10 r1
wait 3291356us
create h10 r5 person name=Ana_Ruiz status=missing text=~1765
wait 67359us
power h10 51217ms
wait 703731us
edit h11 r1 text=~12480 round=13
wait 996294us
create h10 r6 sighting name=Omar_Haddad status=missing about=r0 text=~2963
wait 13336063us
wait 29s
create h6 r7 sighting name=Tomas_Berg status=missing about=r0 text=~1964
wait 687us
edit h6 r2 text=~5624 round=14
wait 7759337us
move d0 c1
wait 854us
read h9 r7
wait 1s
read h9 r0
wait 7085319us
read h6 r7
wait 1s
read h6 r0
wait 6979170us
edit s0 r2 guest/2=Mei_Lin
wait 3678us
edit h6 r1 -text
wait 419us
fetch h7 r5
wait 268908us
fetch h7 r1
wait 2279us
edit h6 r2 guest/2=Omar_Haddad
wait 3054us
meet t1 c1 30000ms 7500000B
wait 89309us
power h7 793883ms
wait 9158544us
wait 23912521us
wait 1326s
repeat 11
create s0 g18.$ sighting status=seen detail*200=~40
wait 2s
end
edit h5 r2 guest/0=Ana_Ruiz
wait 1429738us
edit h3 r2 guest/0=Omar_Haddad
wait 393303us
create h4 r8 supply quantity=1000 text=~2739
wait 321445us
search h4 Tomas Berg
wait 2650142us
move h1 c0
wait 271703us
create h3 r9 sighting name=Kofi_Mensah status=missing about=r0 text=~28721
wait 1412us
submit s0 0
wait 894789us
edit h5 r3 text=~14110 round=21
wait 204us
read h4 r4
wait 210us
read h3 r0
wait 2718715us
edit h1 r0 quantity+=-247
wait 149us
wait 9491s
repeat 19
create h10 g23.$ sighting status=seen text=~30000
wait 2s
end
fetch h10 r0
wait 776us
edit h11 r2 guest/1=Mei_Lin
wait 602us
create h11 r10 sighting name=Mei_Lin status=missing about=r6 text=~4747
wait 14733us
create h11 r11 roster guest/0=Ana_Ruiz text=~15182
wait 271us
fetch h11 r0
wait 1241us
power t0 1695ms
wait 16221us
wait 16s
read h10 r5
wait 16583us
declare-lost s0 h8
wait 403us
move h11 c1
wait 27686us
list h10 person
wait 7645us
wait 11s
create h6 r12 sighting name=Tomas_Berg status=missing about=r1 text=~27660
wait 5206us
meet t1 c1 2039ms 954B
wait 13899us
meet t0 c1 30000ms 7500000B
wait 987us
create h7 r13 sighting name=Ana_Ruiz status=missing about=r1 text=~5438
wait 4727us
edit h9 r2 guest/0=Omar_Haddad
wait 670us
create h11 r14 roster guest/0=Ivana_Horvat text=~7699
wait 5668us
create h6 r15 roster guest/0=Mei_Lin
wait 2097us
meet t1 c1 30000ms 7500000B
wait 5577us
read h6 r2
wait 8937us
read h11 r14
wait 4908us
wait 682s
repeat 33
create h3 g26.$ sighting status=seen text=~30000
wait 2s
end
list h10 supply
wait 254403us
meet h1 c2 17436ms 4203B
wait 26767us
wait 22064848us
meet t1 c0 5929ms 10312B
wait 103us
read h11 r2
wait 201002us
read h10 r4
wait 636098us
edit h2 r15 guest/1=Ana_Ruiz
wait 7415272us
wait 1085s
create h11 r16 person name=Ana_Ruiz status=missing text=~14714
wait 1788399us
edit h7 r1 status=seen_28
wait 1540us
wait 4527us
submit h1 0
wait 446us
wait 4536us
move h4 c2
wait 174us
move h1 c2
wait 252482us
power s0 5606ms
wait 807us
move h5 c1
wait 187us
create s0 r17 roster guest/0=Tomas_Berg text=~7751
wait 444us
edit h2 r1 text=~26416 round=29
wait 116496us
submit h2 0
wait 230609us
meet t1 c0 7374ms 284035B
wait 90649us
edit s0 r12 status=seen_30
wait 3574us
meet t1 c0 30000ms 7500000B
wait 17218338us
wait 6s
meet h4 c1 7535ms 4458B
wait 147us
edit h5 r15 -guest/2
wait 503594us
move h0 c1
wait 321us
create h7 r18 supply quantity=1000 text=~15802
wait 9791us
list h11 person
wait 7292us
edit h7 r9 text=~1793 round=32
wait 8441us
submit h5 0
wait 2729us
edit h7 r0 quantity+=-426
wait 915921us
wait 425348us
edit h9 r0 text=~14054 round=34
wait 19982us
meet h10 c1 30000ms 7500000B
wait 16886us
edit h6 r18 quantity+=162
wait 1560us
meet t0 c1 30000ms 7500000B
wait 111149us
meet c2 c1 10823ms 1033B
wait 543us
wait 275us
search h11 Tomas Berg
wait 227us
meet t0 c1 30000ms 7500000B
wait 3558us
search h5 Ivana Horvat
wait 13669us
edit h5 r0 quantity+=-224
wait 109us
wait 1306s
edit h1 r1 text=~3175 round=37
wait 961912us
meet t1 c2 30000ms 7500000B
wait 116us
edit h10 r1 status=seen_38
wait 324362us
wait 31s
edit h4 r7 name=Tomas_Berg
wait 27814146us
create h10 r19 person name=Ivana_Horvat status=missing text=~2744
wait 7216us
meet t1 c2 30000ms 7500000B
wait 110591us
wait 14283182us
meet t0 c2 20284ms 4051B
wait 45795us
create h10 r20 person name=Mei_Lin status=missing text=~4397
wait 16766166us
wait 855028us
meet t0 c1 1021ms 2000B
wait 400us
meet t1 c1 30000ms 7500000B
wait 45347us
meet t1 c1 30000ms 7500000B
wait 111us
search h0 Ana Ruiz
wait 3059us
move h0 c2
wait 447275us
create h7 r21 roster guest/0=Ivana_Horvat text=~5963
wait 422us
move h7 c2
wait 269us
crash d0 334324ms
wait 876us
wait 5090s
move h10 c1
wait 7778675us
edit h7 r9 notes=~8907 status=noted_40
wait 88155us
create h1 r22 sighting name=Kofi_Mensah status=missing about=r0 text=~5347
wait 315us
read h7 r10
wait 1s
read h7 r6
wait 13616us
edit h4 r2 guest/0=Kofi_Mensah
wait 56674us
wait 2s
wait 9h
