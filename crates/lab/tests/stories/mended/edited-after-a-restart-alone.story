# The copy that was shown has changed since, and the handheld has restarted and lost its hub. It still reads its edit.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
read h3 r0
wait 10s
edit h0 r0 place=bridge
wait 10s
create h0 r1 person name=Mei_Lin status=missing
wait 10s
read h3 r1
wait 10s
move h3
power h3 5s
wait 1m
edit h3 r0 status=alive
wait 10s
expect h3 whole r0
