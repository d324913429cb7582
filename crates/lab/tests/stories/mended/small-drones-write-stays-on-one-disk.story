# From hostile world 130004103. A drone with a small disk writes a long sighting in a camp, after nine wide records.
seed 130004103  # TwoLosses
careful
latency 143000us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
alone t0
alone d0
capacity 442KB h0
capacity 806KB h1
capacity 907KB h2
capacity 1737KB h3
capacity 993KB d0
camp c0 h4
camp c1 h5
late h1
apart h2 h0
apart h2 h1
create h5 r0 supply quantity=1000 text=~2492
edit t0 r0 quantity+=-433
create s1 r1 sighting name=Tomas_Berg status=missing about=r0 text=~7032
wait 1089s
edit t0 r0 quantity+=153
edit h5 r0 quantity+=25
edit h3 r0 text=~14131 round=7
create h3 r2 supply quantity=1000 text=~8741
move h3 c0
wait 2802s
create h0 r3 roster guest/0=Ivana_Horvat text=~1577
edit h4 r2 text=~28903 round=13
wait 15661us
move d0 c1
wait 32892us
edit t0 r2 quantity+=310
edit h0 r2 text=~27798 round=24
edit t0 r2 quantity+=315
wait 1606353us
move h3 c1
create t0 r4 roster guest/0=Tomas_Berg text=~12668
wait 6649s
edit d0 r1 status=seen_30
flip t0 6469ms
create h3 r5 person name=Mei_Lin status=missing text=~3171
create h2 r6 roster guest/0=Kofi_Mensah text=~9420
wait 643s
repeat 10
create t0 g33.$ sighting status=seen text=~30000
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 1906447us
create h2 r8 person name=Tomas_Berg status=missing text=~2689
edit h3 r3 text=~14031 round=36
wait 18197035us
create h2 r9 supply quantity=1000 text=~3710
create h5 r10 person name=Kofi_Mensah status=missing text=~9298
meet t0 c1 862ms 107733B
create s1 r11 supply quantity=1000 text=~6644
repeat 9
create d0 g41.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c1 30000ms 7500000B
wait 39055us
wait 36835us
wait 8291us
wait 35590us
wait 29680us
wait 1s
create d0 r14 sighting name=Mei_Lin status=missing about=r4 text=~16990
wait 40m
