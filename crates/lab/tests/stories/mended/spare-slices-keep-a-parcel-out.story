# A handheld is not full, but has room for a bundle only if it lets go of segments that are safe elsewhere.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
capacity 430KB h0
capacity 758KB h1
capacity 773KB d0
move h1 
meet d0 c0 30000ms 7500000B
create h0 r0 supply quantity=1000 text=~18377
create h0 r1 sighting name=Mei_Lin status=missing about=r0 text=~2640
wait 2022s
create h0 r2 supply quantity=1000
meet t0 c0 30000ms 7500000B
create s0 r3 person name=Tomas_Berg status=missing
create h0 r4 roster guest/0=Tomas_Berg text=~14511
edit h0 r4 text=~2935 round=8
edit h0 r3 text=~3347 round=11
meet d0 c0 14955ms 158B
create h0 r5 supply quantity=1000 text=~8012
create h0 r6 supply quantity=1000 text=~23288
edit h0 r6 text=~4583 round=12
create s0 r8 supply quantity=1000 text=~2608
submit s0 1
create s0 r11 sighting name=Tomas_Berg status=missing about=r8 text=~16752
edit s0 r1 notes=~5643 status=noted_17
meet d0 c0 30000ms 7500000B
wait 1796s
repeat 21
create s0 g19.$ sighting status=seen detail*200=~40
wait 2s
end
move h0 
create s0 r13 roster guest/0=Tomas_Berg text=~26585
edit s0 r2 quantity+=-199
create s0 r14 supply quantity=1000 text=~28556
wait 1s
truncate s0 288794ms
wait 965s
create s0 r15 person name=Ivana_Horvat status=missing text=~27062
create s0 r17 supply quantity=1000 text=~27100
repeat 6
create s0 g24.$ sighting status=seen text=~30000
end
wait 9h
heal
