# A half-empty handheld holds the start of a bundle that is too large for it, and has room for more of it.
seed 7600252  # ManyLosses
latency 6862us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 509KB h0
capacity 677KB h1
capacity 737KB d0
wait 14901ms
meet d0 c0 30000ms 7500000B
wait 939us
create s0 r0 roster guest/0=Mei_Lin text=~18231
wait 78973us
meet t0 c0 428ms 53024B
wait 1688us
edit s0 r0 text=~3284 round=1
wait 295us
fetch h1 r0
wait 19594us
create h0 r1 roster guest/0=Ivana_Horvat text=~2155
wait 217334us
wait 705us
submit s0 1
wait 486215us
wait 738219us
edit s0 r1 guest/1=Kofi_Mensah
wait 5651us
meet t0 c0 3599ms 59430B
wait 281us
move d0 c0
wait 95048us
wait 24s
create s0 r2 supply quantity=1000
wait 4535us
meet t0 c0 30000ms 7500000B
wait 142us
meet t0 c0 30000ms 7500000B
wait 16206us
meet t0 c0 10449ms 37898B
wait 1613719us
create h1 r3 supply quantity=1000 text=~2169
wait 1131us
read h1 r2
wait 3177us
search s0 Ana Ruiz
wait 175128us
create h1 r4 person name=Tomas_Berg status=missing
wait 3113us
create h0 r5 person name=Ivana_Horvat status=missing text=~5148
wait 18034us
create s0 r6 supply quantity=1000 text=~3356
wait 687638us
edit h1 r1 guest/0=Tomas_Berg
wait 88067us
wait 34564us
read t0 r3
wait 1s
rollback t0 173ms
wait 1ms
read t0 r3
wait 51006us
create h1 r7 roster guest/0=Ivana_Horvat text=~5508
wait 2520us
wait 361s
edit s0 r3 quantity=4000
wait 4502us
wait 235us
meet t0 c0 30000ms 7500000B
wait 1468us
edit h1 r3 quantity+=-340
wait 9679us
edit h1 r0 text=~1969 round=6
wait 1095us
revoke s0 h1
wait 38974us
edit h0 r5 text=~11900 round=7
wait 96400us
edit h0 r0 guest/2=Omar_Haddad
wait 52277us
read s0 r1
wait 1086us
list h0 roster
wait 16519us
edit h0 r1 guest/2=Kofi_Mensah
wait 943us
meet t0 c0 13779ms 76740B
wait 291us
read h0 r0
wait 1s
rollback h0 2928ms
wait 1ms
read h0 r0
wait 7785us
create s0 r8 supply quantity=1000 text=~5287
wait 78550us
meet t0 c0 30000ms 7500000B
wait 835us
edit h0 r3 quantity+=425
wait 4676us
wait 185us
wait 843s
search s0 Tomas Berg
wait 914us
create s0 r9 sighting name=Ivana_Horvat status=missing about=r7 text=~1743
wait 175us
edit s0 r4 status=seen_11
wait 472us
wait 33222us
edit s0 r9 status=seen_12
wait 1118us
edit h0 r7 -guest/1
wait 30420us
search h0 Omar Haddad
wait 248us
read s0 r0
wait 1s
rollback s0 11383ms
wait 1ms
read s0 r0
wait 8089us
read s0 r3
wait 1s
flip s0 9173ms
wait 1ms
read s0 r3
wait 56253us
edit h0 r6 quantity+=499
wait 21232us
meet t0 c0 30000ms 7500000B
wait 13579us
move h0 
wait 30622us
release s0 r3
wait 186us
release s0 r0
wait 31065us
wait 165s
read s0 r0
wait 29970us
create s0 r10 person name=Mei_Lin status=missing text=~2995
wait 56671us
edit s0 r0 guest/2=Ana_Ruiz
wait 23594us
edit s0 r6 quantity+=-430
wait 363us
meet t0 c0 3480ms 34009B
wait 8045us
wait 1s
edit s0 r2 quantity+=18
wait 789404us
edit s0 r7 guest/2=Omar_Haddad
wait 14878us
edit s0 r0 guest/1=Ivana_Horvat
wait 15837us
edit s0 r3 quantity+=-137
wait 14982us
submit s0 0
wait 1111us
edit s0 r3 text=~23438 round=21
wait 1047566us
read s0 r2
wait 1s
wipe s0 4587ms
wait 1ms
read s0 r2
wait 37786us
wait 10791s
wait 417us
meet t0 c0 30000ms 7500000B
wait 21951us
read s0 r0
wait 141322us
create s0 r11 person name=Omar_Haddad status=missing text=~1629
wait 120us
fetch s0 r0
wait 171us
edit s0 r3 quantity+=114
wait 274us
power t0 156894ms
wait 40929us
create s0 r12 person name=Omar_Haddad status=missing
wait 349935us
release s0 r2
wait 13212us
meet t0 c0 17577ms 169065B
wait 2799134us
edit s0 r0 text=~3080 round=23
wait 5064us
edit s0 r0 guest/2=Mei_Lin
wait 561us
meet t0 c0 1925ms 168B
wait 2079371us
edit s0 r7 text=~2670 round=25
wait 738672us
fetch s0 r7
wait 5001us
read h0 r7
wait 193893us
wait 1064us
wait 91s
repeat 38
create s0 g26.$ sighting status=seen text=~30000
wait 2s
end
edit s0 r1 -guest/2
wait 266992us
move h0 c0
wait 626676us
create h0 r13 roster guest/0=Omar_Haddad text=~20451
wait 93423us
release s0 r6
wait 102us
wait 916us
read h0 r3
wait 313019us
edit s0 r5 status=seen_28
wait 114us
release s0 r4
wait 400us
edit s0 r4 status=seen_29
wait 2608us
meet t0 c0 30000ms 7500000B
wait 716us
search h0 Tomas Berg
wait 52594us
fetch h0 r2
wait 798us
wait 1s
create s0 r14 person name=Tomas_Berg status=missing text=~5881
wait 25901us
meet t0 c0 30000ms 7500000B
wait 1050us
release s0 r14
wait 93838us
submit s0 1
wait 22246us
edit h0 r6 quantity+=-258
wait 12470us
search h0 Ana Ruiz
wait 3617us
wait 74672us
create h0 r15 supply quantity=1000 text=~19916
wait 797us
edit s0 r14 status=seen_31
wait 1139us
crash d0 24717ms
wait 4636us
wait 5031us
read s0 r0
wait 36365us
create s0 r16 supply quantity=1000 text=~3281
wait 174us
wait 21770us
meet t0 c0 30000ms 7500000B
wait 741us
wait 477us
move h0 
wait 220us
power d0 162320ms
wait 139us
wait 49487us
wait 13s
wait 9h
heal
