# A wiped phone's new hub lacks its text until a later pass. The phone takes it soon after, without being asked.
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
pass t0 hill
move h4
wait 3m
expect h4 whole ana
