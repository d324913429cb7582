# The laptop has shown only what South still has, so it catches up though the phone's sighting is gone for good.
camp north s0 h0
camp south s1
alone t0
wait 1m
create s1 ana sighting name=Ana_Ruiz
wait 1m
pass t0 south
pass t0 north
create h0 omar sighting name=Omar_Haddad
wait 1m
read s0 ana
wait 1s
power s0 1s
wait 1m
read s0 ana
wait 1m
lose h0
wipe s0 5s
wait 1m
declare-lost s1 h0
pass t0 north
pass t0 north
expect s0 whole ana
