# The only vehicle loses its copy of a report's text, and must be given it again on its next tour.
camp north s0 h0 h1
camp south s1
camp base s2
alone t0
wait 1m
repeat 4
wait 3h
pass t0 north
pass t0 south
pass t0 base
end
create h0 r0 sighting name=Ana_Ruiz text=~2000
wait 10s
pass t0 north
wipe t0 1s
wait 10s
repeat 3
pass t0 north
pass t0 south
pass t0 base
end
expect s2 whole r0
expect h0 lasting r0
