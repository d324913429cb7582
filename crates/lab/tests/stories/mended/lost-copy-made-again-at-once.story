# A laptop comes back empty soon after its copy was made. The next round of passes makes the copy again.
camp north s0
camp east s1
camp south s2
alone t0
wait 1m
create s0 r0 sighting name=Ana_Ruiz status=alive text=~2000
wait 10s
repeat 3
pass t0 north
pass t0 east
pass t0 south
end
expect s0 lasting r0
wait 1h
wipe s0 10s
wait 1m
repeat 3
pass t0 south
pass t0 north
pass t0 east
end
expect s0 whole r0
