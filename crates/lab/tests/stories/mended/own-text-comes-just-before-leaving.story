# A wiped phone leaves just after its hub has been brought its text, and before it asks again.
camp north s0 h0 h1 h4
camp south s1
camp east s2
camp hill h2 h3
alone t0
wait 1m
create h4 ana person name=Ana_Ruiz text=~60000
heal
wipe h4 5s
move h4 hill
wait 1m
pass t0 hill
pass t0 north
meet t0 hill 30s 7.5MB
wait 3s
move h4
wait 3m
expect h4 whole ana
