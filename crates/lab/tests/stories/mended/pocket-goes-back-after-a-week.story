# A laptop's edit is shown by a full handheld, and lost with the laptop. A week later the laptop gave up on it, and sent
# the handheld an older version.
camp c0 s0
camp c0 h0
camp c1 s1
alone t0
capacity 474KB h0
create h0 r0 person name=Ana_Ruiz status=missing
repeat 31
create h0 g1.$ sighting status=seen detail*200=~40
wait 2s
end
pass t0 c0
edit s0 r0 status=found
wait 5s
read h0 r0
wait 1s
wipe s0 1s
repeat 7
heal
end
read h0 r0
wait 5s
