# A wiped handheld stops waiting for a copy after a day, even if it spends that day switched off.
camp north s0 h0 h1 h2 h3
wait 1m
create s0 r0 person name=Ana_Ruiz status=missing
wait 10s
read h3 r0
wait 10s
wipe h3 5s
wait 1m
search h3 Mei Lin
wait 10s
move h3
wait 3m
edit h3 r0 status=alive
wait 10s
expect h3 catching-up r0
power h3 25h
wait 26h
expect h3 own-edits r0
