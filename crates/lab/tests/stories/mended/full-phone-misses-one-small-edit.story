# From a hostile world. A phone fills its disk with its own records, moves to a camp with no laptop, and once never showed another
# phone's edit of one of them. See journal/bugs/full-phone-misses-one-small-edit.md.
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 h2
alone t0
capacity 468KB h0
capacity 924KB h2
existing h0 r0 sighting name=Tomas_Berg status=missing text=~3257
existing h2 r1 supply quantity=1000 text=~8178
wait 1125ms
create s0 r2 person name=Tomas_Berg status=missing text=~5360
lose h1
wait 89254us
meet t0 c0 3533ms 152548B
edit h0 r2 notes=~2876 status=noted_1
edit h0 r1 quantity+=5
edit h0 r1 quantity+=319
wait 66s
edit h0 r0 -text
wait 5571875us
meet t0 c0 30000ms 7500000B
edit h0 r1 quantity+=42
wait 1418764us
edit h0 r0 status=seen_8
wait 11628302us
create h2 r3 person name=Ivana_Horvat status=missing text=~9435
edit s0 r2 status=seen_10
wait 77s
skew s0 -1756126s
meet t0 c0 953ms 247B
edit h0 r0 -text
edit s0 r0 status=seen_12
meet h2 c0 23723ms 41738B
wait 32700us
create s0 r4 sighting name=Tomas_Berg status=missing about=r2 text=~18119
wait 92772us
power s0 718ms
edit h0 r0 name=Ana_Ruiz
edit h0 r0 name=Tomas_Berg
edit h0 r4 name=Ivana_Horvat
wait 20683s
repeat 37
create h0 g19.$ sighting status=seen text=~30000
wait 2s
end
edit h0 r3 status=seen_20
create s0 r5 person name=Ivana_Horvat status=missing text=~10582
edit h2 r3 status=seen_21
repeat 15
create h2 g22.$ sighting status=seen detail*200=~40
end
create h0 r6 person name=Ana_Ruiz status=missing
wait 2426353us
move h2
move h0 c1
heal
