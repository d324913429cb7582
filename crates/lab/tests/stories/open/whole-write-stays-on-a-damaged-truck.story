# fails: Broken (Remade)
# A camp of two drowns, and the one truck that has its laptop's last write is damaged twice, but keeps that write whole.
seed 7  # ManyLosses
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 h3
camp c2 s2
camp c3 s3
camp c3 s4
camp c3 h4
camp c3 h5
camp c3 h6
camp c3 h7
camp c3 h8
camp c3 h9
alone t0
alone d0
existing s0 r0 roster guest/0=Ivana_Horvat text=~20072
existing h1 r1 sighting name=Tomas_Berg status=missing
existing s1 r2 person name=Ana_Ruiz status=missing text=~9874
existing s2 r3 sighting name=Kofi_Mensah status=missing
wait 31432ms
edit s2 r0 guest/1=Tomas_Berg
wipe t0 1s
meet c0 c2 30000ms 7500000B
wait 113103us
edit s2 r1 status=seen_3
wait 16412360us
edit s2 r2 status=seen_5
meet t0 c2 30000ms 7500000B
wait 1669s
repeat 11
create h3 g6.$ sighting status=seen detail*200=~40
end
wait 7165718us
meet t0 c1 30000ms 7500000B
wait 27277430us
edit s1 r1 -text
lose h3
read t0 r0
wait 1s
flip t0 319ms
lose s1
wait 7402071us
read t0 r2
wait 1s
truncate t0 265ms
heal
