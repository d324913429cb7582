# A writer that was also a keeper was sent back every body, which took a third of a slow radio.
radio 30KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h5
camp c1 h7
camp c1 h10
camp c1 h11
alone t0
alone d0
capacity 473KB h0
capacity 493KB d0
create h0 r0 sighting name=Kofi_Mensah status=missing
move d0 c0
wait 153s
move h1 c1
meet t0 c1 30000ms 7500000B
create h10 r1 sighting name=Ana_Ruiz status=missing about=r0 text=~2653
create h7 r4 sighting name=Mei_Lin status=missing about=r0 text=~2367
wait 9350s
meet t0 c0 8631ms 25490B
create h5 r7 supply quantity=1000 text=~9834
repeat 38
create h2 g31.$ sighting status=seen text=~30000
wait 2s
end
