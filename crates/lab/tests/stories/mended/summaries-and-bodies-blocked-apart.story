# Keepers have some blocked summaries and their pasts. Only a damaged truck has the bodies, and it has no pasts.
seed 9200386  # ManyLosses
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
alone t0
alone d0
capacity 649KB h1
existing h0 r0 person name=Ana_Ruiz status=missing
existing h2 r1 sighting name=Mei_Lin status=missing text=~10840
repeat 6
create s0 g1.$ sighting status=seen text=~30000
end
create s0 r2 sighting name=Omar_Haddad status=missing about=r0 text=~21457
create h2 r3 sighting name=Ana_Ruiz status=missing about=r0 text=~11796
edit h0 r0 text=~12332 round=6
flip t0 181ms
create h0 r5 sighting name=Ana_Ruiz status=missing about=r0 text=~10701
wait 3905700us
edit h1 r2 notes=~18874 status=noted_10
create h1 r8 person name=Ana_Ruiz status=missing text=~23774
wait 2027us
create s0 r9 person name=Mei_Lin status=missing text=~3437
meet d0 c0 30000ms 7500000B
wait 492s
repeat 10
create s0 g12.$ sighting status=seen detail*200=~40
wait 2s
end
meet t0 c0 30000ms 7500000B
lose h2
rollback h0 12ms
edit h1 r3 text=~2657 round=27
wait 2589877us
wipe s0 1s
wipe h0 1s
declare-lost s0 d0
heal
