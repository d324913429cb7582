# From hostile world 8701038. A phone lent the room that its own writes needed, and a full drone never took the copies back.
seed 1
ragged
latency 476us
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
alone t0
alone d0
capacity 466KB h0
capacity 750KB h1
capacity 421KB h2
capacity 1265KB h3
capacity 423KB h4
capacity 1602KB h5
capacity 601KB d0
wait 7439ms
repeat 5
create h0 g1.$ sighting status=seen detail*200=~40
wait 2s
end
create h2 r0 sighting name=Ana_Ruiz status=missing text=~4692
wait 860us
meet d0 c0 30000ms 7500000B
wait 9467us
wait 378us
create h4 r1 person name=Kofi_Mensah status=missing text=~14231
wait 630us
edit h1 r0 status=seen_2
wait 71216us
read h1 r1
wait 11955us
edit h2 r0 text=~10076 round=3
wait 3974us
edit h1 r0 status=seen_4
wait 143us
wait 638s
edit h2 r0 -text
wait 3968784us
read h2 r1
wait 1s

wait 1ms
read h2 r1
wait 381us
create h1 r2 person name=Ana_Ruiz status=missing text=~4515
wait 89594us
wait 163509us
edit s0 r1 text=~2120 round=6
wait 21998us
edit h3 r0 notes=~3615 status=noted_7
wait 48674us
fetch h2 r2
wait 323715us
search h4 Kofi Mensah
wait 6600144us
meet t0 c0 30000ms 7500000B
wait 4675842us
wait 1s
repeat 39
create s0 g8.$ sighting status=seen text=~30000
wait 2s
end
read h1 r1
wait 239262us
fetch h2 r2
wait 73536us
edit h1 r0 name=Tomas_Berg
wait 172137us
list s0 supply
wait 37592us
create s0 r3 sighting name=Omar_Haddad status=missing about=r0 text=~22560
wait 62882us
submit s0 0
wait 347us
list h2 person
wait 10710us
edit h0 r1 status=seen_10
wait 3670us
meet d0 c0 2472ms 3392B
wait 19818us
edit h5 r3 status=seen_11
wait 928us
read h1 r0
wait 2977us
wait 1322s
edit h3 r0 name=Mei_Lin
wait 854us
edit h1 r0 text=~2385 round=13
wait 117us
create h0 r4 person name=Omar_Haddad status=missing text=~6534
wait 608us
meet t0 c0 9671ms 532B
wait 144us
meet t0 c0 9282ms 170556B
wait 6357us
crash h0 1357ms
wait 339086us
meet t0 c0 30000ms 7500000B
wait 34669us
wait 879us
edit h5 r2 name=Ivana_Horvat
wait 6215us
wait 2s
move h2 
wait 944881us
edit h3 r0 status=seen_15
wait 301us
wait 780897us
edit s0 r2 name=Mei_Lin
wait 438548us
meet d0 c0 30000ms 7500000B
wait 1249848us
read d0 r4
wait 1s
wipe d0 632578ms
wait 1ms
read d0 r4
wait 170us
meet t0 c0 30000ms 7500000B
wait 19679203us
edit h1 r0 -text
wait 1794us
list s0 sighting
wait 646243us
create h0 r5 supply quantity=1000 text=~1826
wait 48787us
edit h3 r3 status=seen_18
wait 474us
edit s0 r2 status=seen_19
wait 3191us
edit h2 r1 notes=~10786 status=noted_20
wait 48864us
crash h1 26025ms
wait 2544606us
edit h4 r1 status=seen_21
wait 9631us
edit h4 r0 -text
wait 510us
edit h2 r5 quantity=23000
wait 31119us
read h1 r0
wait 573us
power h3 24ms
wait 472us
wait 17s
release h0 r2
wait 60209us
move h1 c0
wait 3114670us
edit s0 r2 status=seen_24
wait 17452us
edit h0 r3 status=seen_25
wait 6004us
power s0 236ms
wait 382us
edit h0 r5 text=~4158 round=26
wait 16028990us
edit h5 r2 name=Kofi_Mensah
wait 28073093us
wait 3391s
create h0 r6 sighting name=Tomas_Berg status=missing about=r0 text=~12033
wait 23491us
edit h0 r5 quantity=28000
wait 145us
wait 227353us
edit h0 r1 -text
wait 1218726us
edit h2 r5 quantity+=70
wait 14368us
meet d0 c0 30000ms 7500000B
wait 1332034us
edit h1 r0 status=seen_31
wait 152us
meet t0 c0 30000ms 7500000B
wait 702us
meet t0 c0 25220ms 579B
wait 77286us
edit h2 r4 notes=~2856 status=noted_32
wait 4913us
edit s0 r2 status=seen_33
wait 40052us
edit h5 r1 status=seen_34
wait 119us
create h1 r7 person name=Ivana_Horvat status=missing text=~2371
wait 241us
edit h0 r4 text=~14610 round=35
wait 904325us
wait 2s
repeat 25
create h1 g36.$ sighting status=seen detail*200=~40
wait 2s
end
edit h1 r1 status=seen_37
wait 2882us
meet d0 c0 30000ms 7500000B
wait 141421us
edit h3 r0 name=Kofi_Mensah
wait 1640us
read h3 r0
wait 1791us
edit h1 r0 status=seen_39
wait 89790us
wait 86s
submit s0 1
wait 1009us
move d0 c0
wait 71750us
meet t0 c0 1885ms 2801B
wait 5786us
create h0 r8 person name=Omar_Haddad status=missing text=~25971
wait 3239us
wait 255us
read h5 r2
wait 19461us
edit h1 r2 text=~16572 round=40
wait 22854us
wait 45394us
meet t0 c0 5732ms 1020B
wait 42360us
read h1 r6
wait 1s
read h1 r0
wait 269us
search h0 Mei Lin
wait 93675us
pause h3 1257ms
wait 2145us
create h0 r9 roster guest/0=Omar_Haddad text=~2207
wait 2114us
read h3 r4
wait 67493us
create h5 r10 person name=Kofi_Mensah status=missing text=~2785
wait 1882us
create h0 r11 person name=Tomas_Berg status=missing text=~9422
wait 29012us
create h5 r12 sighting name=Omar_Haddad status=missing about=r1 text=~14961
wait 36818us
meet t0 c0 3553ms 19368B
wait 1604us
wait 238s
edit h0 r2 notes=~9140 status=noted_41
wait 444003us
edit h4 r0 status=seen_42
wait 2263us
wait 294us
read h5 r11
wait 783913us
create h3 r13 person name=Omar_Haddad status=missing text=~9831
wait 1000048us
meet t0 c0 30000ms 7500000B
wait 254us
meet t0 c0 30000ms 7500000B
wait 26862us
edit h0 r1 -text
wait 28423us
move h0 c0
wait 4703352us
create h1 r14 roster guest/0=Ivana_Horvat
wait 113627us
wait 30s
edit h0 r0 name=Ivana_Horvat
wait 3536us
wait 162us
read h0 r14
wait 822us
crash t0 117677ms
wait 1401us
read h5 r1
wait 3684us
edit s0 r4 text=~22999 round=45
wait 1169us
search s0 Ivana Horvat
wait 23596us
list h3 roster
wait 312us
read h4 r0
wait 71156us
meet t0 c0 30000ms 7500000B
wait 6814us
edit h4 r1 status=seen_46
wait 165us
read s0 r1
wait 231us
edit h5 r0 status=seen_47
wait 2117us
meet t0 c0 28934ms 14123B
wait 2586us
read h5 r12
wait 1s
read h5 r1
wait 1640us
list h0 sighting
wait 3239us
meet t0 c0 2603ms 4614B
wait 1151us
create h5 r15 person name=Ivana_Horvat status=missing
wait 4145us
wait 1s
move d0 c0
wait 36217us
edit s0 r7 name=Kofi_Mensah
wait 4980us
edit h5 r7 text=~9594 round=49
wait 8387us
search h0 Kofi Mensah
wait 11906us
edit h4 r5 quantity=50000
wait 693us
wait 14s
skew s0 -23110s
wait 873548us
create h5 r16 person name=Kofi_Mensah status=missing text=~21270
wait 70620us
edit h4 r0 name=Omar_Haddad
wait 796us
edit h3 r10 status=seen_52
wait 137us
meet t0 c0 30000ms 7500000B
wait 9626us
edit h1 r15 status=seen_53
wait 130us
edit h0 r2 text=~13782 round=54
wait 121us
edit h4 r0 notes=~2539 status=noted_55
wait 213us
edit h4 r0 status=seen_56
wait 540927us
edit h1 r4 text=~4055 round=57
wait 98591us
edit s0 r0 notes=~3062 status=noted_58
wait 156621us
read s0 r5
wait 2142us
crash d0 272ms
wait 48770us
create h1 r17 roster guest/0=Omar_Haddad text=~29364
wait 3288us
create h5 r18 person name=Omar_Haddad status=missing text=~5316
wait 76647us
search s0 Omar Haddad
wait 12873us
submit h0 1
wait 75658us
skew h0 90s
wait 2169529us
wait 1112s
edit h1 r16 status=seen_59
wait 222us
edit h0 r3 text=~25850 round=60
wait 5797us
edit h3 r17 guest/0=Ana_Ruiz
wait 23127us
fetch h3 r5
wait 1039us
move h4 c0
wait 38451us
power t0 103ms
wait 8491us
create s0 r19 roster guest/0=Kofi_Mensah text=~13573
wait 4487us
edit h1 r11 status=seen_62
wait 48479us
wait 2s
wait 9h
heal
