# A lasting write loses a laptop, when the trucks that carried it have let go. The next truck makes its third copy.
camp north s0
camp south s1
camp east s2
alone t0 t1
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~600
wait 10s
pass t1 north
repeat 2
pass t0 north
pass t0 south
pass t0 east
end
pass t0 north
expect s0 lasting r0
wait 1h
lose s2
lose t1
declare-lost s0 s2
declare-lost s0 t1
repeat 2
pass t0 north
pass t0 south
end
# Only that copy can bring it back now.
wipe s0 10s
wipe s1 10s
wait 1m
pass t0 north
expect s0 whole r0
