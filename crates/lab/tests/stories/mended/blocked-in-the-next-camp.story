# A lone laptop's segment reaches another camp by truck, and is blocked there once both laptops and the truck have lost it.
seed 90082943
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c1 h2
alone t0
capacity 480KB h0
capacity 775KB h1
create s1 g1 sighting status=seen detail*200=~40
create h1 r0 sighting name=Omar_Haddad status=missing text=~26225
edit s0 r0 notes=~1628 status=noted_2
wait 6837441us
crash t0 92ms
meet t0 c0 4135ms 18283B
wait 1s
flip s0 13514ms
repeat 37
create s0 g3.$ sighting status=seen detail*200=~40
wait 2s
end
move h0
meet t0 c1 30000ms 7500000B
fetch s1 r0
lose h2
edit s1 r0 notes=~7791 status=noted_5
edit h0 r0 -text
wait 24s
edit h1 r0 status=seen_7
wait 3724792us
wait 1226120us
edit h1 r0 notes=~2071 status=noted_10
create s0 r1 sighting name=Ana_Ruiz status=missing about=r0 text=~3000
wait 1176381us
meet h0 t0 30000ms 7500000B
wait 8448124us
meet t0 c1 292ms 261B
wait 24238574us
edit s1 r0 notes=~4907 status=noted_13
meet t0 c1 30000ms 7500000B
edit h1 r0 status=seen_17
wait 13411826us
read h1 r0
create s0 r2 supply quantity=1000 text=~5631
meet t0 c0 6623ms 176622B
create h1 r3 roster guest/0=Ivana_Horvat text=~4072
lose s1
move h0 c1
wait 9s
read h1 r0
wait 2884415us
truncate h1 17ms
wipe s0 1s
truncate t0 30ms
heal
