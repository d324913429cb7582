# Hostile world 22007668, not shrunk.
seed 22007668  # ManyLosses
ragged
careful
latency 3291us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
alone t1
capacity 1901KB h0
capacity 1210KB h1
capacity 1308KB d0
wait 1105ms
rollback t0 529279ms
wait 1769us
wait 118us
meet t1 c0 30000ms 7500000B
wait 11603us
create h0 r0 roster guest/0=Mei_Lin text=~15402
wait 10286us
edit h1 r0 text=~5588 round=1
wait 30054us
read h0 r0
wait 48412us
edit h1 r0 -guest/0
wait 23900us
move h1 c0
wait 235us
edit s0 r0 text=~2199 round=3
wait 41555us
lose t1
wait 4460us
create h1 r1 person name=Mei_Lin status=missing text=~14852
wait 917us
edit h0 r1 status=seen_4
wait 3872us
fetch s0 r1
wait 362us
wait 290s
repeat 34
create h0 g5.$ sighting status=seen detail*200=~40
wait 2s
end
release h0 r0
wait 703us
meet d0 t0 30000ms 7500000B
wait 4122us
edit s0 r0 text=~7788 round=6
wait 69178us
create s0 r2 person name=Omar_Haddad status=missing text=~7766
wait 823us
edit h1 r2 status=seen_7
wait 2842us
edit s0 r0 -guest/2
wait 38159us
meet d0 c0 30000ms 7500000B
wait 6115us
read h0 r1
wait 1707us
edit h1 r0 guest/1=Kofi_Mensah
wait 2385us
wait 6980s
meet d0 c0 30000ms 7500000B
wait 271us
read h1 r2
wait 91657us
power d0 342589ms
wait 8594us
fetch s0 r2
wait 190us
read h0 r0
wait 9374us
edit s0 r0 guest/2=Ivana_Horvat
wait 255us
meet d0 c0 30000ms 7500000B
wait 6269us
create s0 r3 roster guest/0=Ana_Ruiz text=~21722
wait 683us
create h1 r4 sighting name=Tomas_Berg status=missing about=r2 text=~8121
wait 151501us
meet t0 c0 2423ms 1038B
wait 685us
list h1 supply
wait 65499us
power s0 3237762ms
wait 1618us
search h1 Ana Ruiz
wait 110602us
list s0 sighting
wait 199us
submit h0 0
wait 71350us
edit s0 r2 -text
wait 620265us
edit s0 r1 status=seen_12
wait 433us
wait 78s
search s0 Kofi Mensah
wait 160us
edit s0 r0 guest/2=Mei_Lin
wait 2782us
edit s0 r1 notes=~1645 status=noted_14
wait 8985us
edit h1 r0 guest/2=Kofi_Mensah
wait 2749us
wait 1s
meet t0 c0 415ms 1602B
wait 162518us
list s0 person
wait 141772us
create h0 r5 supply quantity=1000 text=~29780
wait 125811us
fetch h0 r1
wait 4654us
read h1 r2
wait 537us
wipe s0 1s
wait 3789us
read s0 r1
wait 1731us
crash t0 340ms
wait 1317us
edit s0 r3 guest/0=Ivana_Horvat
wait 921us
read d0 r0
wait 1s
wipe d0 5813045ms
wait 1ms
read d0 r0
wait 2024730us
create h1 r6 person name=Tomas_Berg status=missing text=~4193
wait 124603us
wait 1731s
repeat 34
create h1 g17.$ sighting status=seen text=~30000
wait 2s
end
read h1 r1
wait 1891us
meet d0 c0 30000ms 7500000B
wait 2735us
edit h0 r0 guest/0=Omar_Haddad
wait 446415us
wipe t0 1s
wait 874596us
read s0 r6
wait 5751us
search h1 Tomas Berg
wait 8976us
meet t0 c0 237ms 736B
wait 613552us
wait 7310us
move h1 c0
wait 11481us
submit h1 0
wait 428178us
power s0 488ms
wait 527409us
move h0 c0
wait 1061us
meet d0 c0 9645ms 1693B
wait 670us
wait 152us
read h0 r2
wait 251us
edit s0 r0 guest/2=Ivana_Horvat
wait 168us
read t0 r2
wait 1s
wipe t0 19202858ms
wait 1ms
read t0 r2
wait 743113us
wait 52s
read h1 r5
wait 110us
meet t0 c0 315ms 3119B
wait 33128us
edit s0 r0 -guest/2
wait 538us
skew d0 215s
wait 39126us
edit h0 r0 guest/2=Ivana_Horvat
wait 36704us
edit h1 r0 guest/2=Mei_Lin
wait 4682us
wait 28s
pause h0 1081ms
wait 456245us
meet t0 c0 1649ms 11322B
wait 13712513us
create h0 r7 person name=Mei_Lin status=missing text=~11880
wait 313us
read h1 r1
wait 266us
edit h1 r1 status=seen_23
wait 3433us
fetch h0 r2
wait 549441us
edit s0 r2 -text
wait 558us
release h1 r1
wait 11903977us
meet d0 c0 363ms 40230B
wait 875us
read h1 r1
wait 23301359us
declare-lost s0 t1
wait 281us
meet t0 c0 30000ms 7500000B
wait 559us
move h0 
wait 445208us
meet d0 c0 30000ms 7500000B
wait 1695987us
read h1 r6
wait 134346us
edit h1 r3 guest/2=Kofi_Mensah
wait 2806us
submit s0 1
wait 34839us
wait 3465066us
edit h1 r0 guest/1=Ivana_Horvat
wait 461681us
wait 101s
search h1 Mei Lin
wait 60635us
edit h0 r6 notes=~11034 status=noted_27
wait 59379us
read s0 r1
wait 1788us
edit h1 r1 name=Omar_Haddad
wait 2890us
meet d0 c0 4046ms 172B
wait 9827us
edit h1 r0 text=~19188 round=29
wait 6322us
wait 148us
edit h1 r1 name=Kofi_Mensah
wait 1286us
wait 769us
create h1 r8 supply quantity=1000 text=~1611
wait 1728us
create h1 r9 sighting name=Ivana_Horvat status=missing about=r1 text=~27129
wait 1640us
wait 56594us
list h0 roster
wait 149us
edit h1 r7 name=Ana_Ruiz
wait 20076us
wait 5s
meet h0 d0 1411ms 280B
wait 2966us
read h1 r1
wait 996092us
submit s0 1
wait 25476us
skew d0 -144s
wait 424135us
create s0 r10 roster guest/0=Mei_Lin
wait 105310us
submit h1 1
wait 261us
read s0 r2
wait 3786476us
edit s0 r4 status=seen_32
wait 1690822us
edit s0 r4 status=seen_33
wait 5187us
meet d0 c0 30000ms 7500000B
wait 412109us
wait 1470s
create h1 r11 supply quantity=1000 text=~13842
wait 85512us
edit h1 r0 guest/1=Tomas_Berg
wait 40633us
meet t0 c0 14506ms 77051B
wait 137us
edit h1 r2 status=seen_35
wait 75035us
edit s0 r3 text=~1815 round=36
wait 2893us
wait 2554s
create s0 r12 sighting name=Ana_Ruiz status=missing about=r7 text=~4653
wait 2198us
edit h1 r2 status=seen_37
wait 449us
search h1 Ivana Horvat
wait 22611us
edit s0 r8 quantity+=-329
wait 155us
edit s0 r6 status=seen_39
wait 63312us
skew s0 181314s
wait 6235699us
edit s0 r0 guest/0=Tomas_Berg
wait 2499us
submit h1 1
wait 86019us
edit h1 r9 -text
wait 1934us
fetch h1 r5
wait 1651us
create h1 r13 roster guest/0=Omar_Haddad text=~1585
wait 871008us
edit h1 r5 quantity+=-50
wait 31349us
edit h1 r1 status=seen_43
wait 8873us
move h1 c0
wait 622us
list h1 supply
wait 26625459us
meet h0 c0 2231ms 402245B
wait 70313us
edit s0 r4 status=seen_44
wait 7946918us
edit h1 r1 status=seen_45
wait 162us
edit s0 r11 quantity+=474
wait 1272us
wait 10837s
wait 9h
heal
