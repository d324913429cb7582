# A handheld that read segments without keeping them was counted as a holder of later writes, which two losses then stranded.
seed 1090  # Passing
careful
latency 393us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 616KB h0
capacity 418KB h1
wait 18855ms
submit h0 1
wait 161us
create h0 r0 roster guest/0=Mei_Lin text=~10859
wait 205us
submit h0 1
wait 242us
wait 1039650us
edit h1 r0 guest/2=Mei_Lin
wait 16021us
meet t0 c0 30000ms 7500000B
wait 997673us
wait 264us
pause h1 40182ms
wait 752887us
wait 166198us
submit s0 1
wait 185us
edit h1 r0 text=~27794 round=2
wait 308250us
wait 3s
submit h1 0
wait 30487us
wait 26983us
submit h0 1
wait 22630321us
read h0 r0
wait 522us
fetch s0 r0
wait 46978us
wait 14s
repeat 6
create h1 g3.$ sighting status=seen text=~30000
wait 2s
end
edit s0 r0 -guest/0
wait 357356us
list h1 sighting
wait 201us
wait 100288us
create h0 r1 person name=Kofi_Mensah status=missing
wait 72509us
create h1 r2 roster guest/0=Kofi_Mensah text=~4023
wait 614us
edit s0 r0 guest/0=Kofi_Mensah
wait 52392us
edit s0 r0 guest/0=Kofi_Mensah
wait 225us
wait 2825us
meet t0 c0 24929ms 96504B
wait 529117us
submit h0 0
wait 2049us
wait 8336s
repeat 35
create h1 g7.$ sighting status=seen text=~30000
wait 2s
end
read h0 r2
wait 25688us
edit s0 r0 -guest/2
wait 955995us
search h0 Ana Ruiz
wait 394us
meet t0 c0 8256ms 167332B
wait 377017us
edit h0 r2 guest/1=Tomas_Berg
wait 690357us
edit s0 r1 status=seen_10
wait 1824304us
search h1 Mei Lin
wait 10060us
create s0 r3 supply quantity=1000 text=~4755
wait 5797us
release h1 r2
wait 2554141us
submit s0 0
wait 239us
wait 59069us
wait 4703us
wait 7s
meet t0 c0 30000ms 7500000B
wait 311us
list s0 supply
wait 3386148us
edit h1 r2 guest/1=Ana_Ruiz
wait 41212us
edit h0 r3 quantity+=399
wait 338631us
meet t0 c0 30000ms 7500000B
wait 231055us
wait 1213s
repeat 37
create s0 g13.$ sighting status=seen detail*200=~40
wait 2s
end
wait 34804us
submit s0 1
wait 271us
read h1 r2
wait 29376114us
create s0 r4 person name=Ana_Ruiz status=missing
wait 7426us
edit h1 r1 -text
wait 14889377us
meet t0 c0 30000ms 7500000B
wait 891303us
read h0 r3
wait 23956644us
move h0 
wait 1456us
read s0 r3
wait 15654us
meet t0 c0 1619ms 9492B
wait 100408us
edit h1 r2 text=~9201 round=15
wait 264481us
read h1 r1
wait 8577us
edit s0 r0 text=~2098 round=16
wait 1180us
wait 3s
edit s0 r0 guest/2=Ana_Ruiz
wait 45513us
create h1 r5 person name=Ana_Ruiz status=missing text=~7025
wait 107us
edit h1 r2 guest/1=Ivana_Horvat
wait 1542us
submit s0 0
wait 303us
meet h0 t0 30000ms 7500000B
wait 1206us
read h1 r1
wait 274us
edit h1 r3 text=~20563 round=19
wait 5683751us
read s0 r1
wait 8867us
meet t0 c0 2681ms 13981B
wait 573us
search h1 Ana Ruiz
wait 135us
crash h1 10ms
wait 19779us
submit s0 0
wait 5395us
edit h1 r0 guest/1=Mei_Lin
wait 6995us
edit s0 r0 -guest/1
wait 9483us
edit h1 r0 text=~1600 round=22
wait 58788us
edit h1 r0 text=~2712 round=23
wait 26896us
list s0 sighting
wait 25384408us
wait 19850s
wait 4040us
meet t0 c0 30000ms 7500000B
wait 57815us
power t0 947ms
wait 34736us
edit s0 r0 guest/1=Omar_Haddad
wait 6551us
meet h0 t0 30000ms 7500000B
wait 935us
move h1 
wait 811us
read s0 r3
wait 23008us
pause s0 1551ms
wait 31852us
create s0 r6 person name=Ivana_Horvat status=missing text=~2296
wait 35286us
read s0 r0
wait 2928us
read s0 r3
wait 9309us
power h0 17616ms
wait 4563us
create h0 r7 supply quantity=1000 text=~7960
wait 101us
read h0 r2
wait 50618us
meet t0 c0 30000ms 7500000B
wait 971us
create s0 r8 person name=Mei_Lin status=missing text=~13146
wait 73129us
wait 5294us
edit s0 r1 status=seen_25
wait 10725us
wait 1s
wait 294us
edit s0 r2 guest/2=Ana_Ruiz
wait 27293239us
crash t0 50482ms
wait 333049us
edit s0 r0 text=~4001 round=27
wait 2361us
create h1 r9 person name=Kofi_Mensah status=missing text=~1592
wait 23283045us
create s0 r10 roster guest/0=Mei_Lin text=~2545
wait 2499us
create s0 r11 sighting name=Ana_Ruiz status=missing about=r5 text=~4747
wait 268us
search s0 Ivana Horvat
wait 797us
edit s0 r6 text=~1712 round=28
wait 122874us
meet t0 c0 313ms 3347B
wait 26737us
create s0 r12 supply quantity=1000 text=~12515
wait 996272us
wait 2348019us
create s0 r13 person name=Omar_Haddad status=missing text=~10155
wait 3073us
edit s0 r10 -guest/0
wait 219862us
crash h0 386ms
wait 136us
edit s0 r0 guest/0=Tomas_Berg
wait 2260us
edit s0 r0 -guest/0
wait 1509us
edit s0 r2 text=~15646 round=32
wait 866us
wait 2s
meet t0 c0 243ms 1458B
wait 11264us
meet h1 t0 30000ms 7500000B
wait 384633us
power h0 186ms
wait 202516us
fetch s0 r10
wait 58451us
edit s0 r0 text=~29409 round=33
wait 2298us
edit s0 r5 text=~21572 round=34
wait 4114us
edit s0 r0 guest/2=Mei_Lin
wait 3419us
meet t0 c0 30000ms 7500000B
wait 3515us
meet t0 c0 225ms 13681B
wait 4635us
wait 1s
repeat 34
create s0 g36.$ sighting status=seen detail*200=~40
wait 2s
end
create s0 r14 sighting name=Kofi_Mensah status=missing about=r0 text=~3306
wait 3182us
meet t0 c0 30000ms 7500000B
wait 4119us
edit s0 r6 status=seen_37
wait 238871us
edit s0 r3 text=~29455 round=38
wait 1803735us
meet t0 c0 30000ms 7500000B
wait 5200us
create s0 r15 person name=Ana_Ruiz status=missing text=~5044
wait 160884us
wait 2550588us
fetch s0 r1
wait 1345455us
wait 9s
wait 9h
heal
lose s0
lose t0
wait 1m
