# A lone writer is lost after its summary left, and before its body did. Reads stay honest, and nothing waits.
camp hill h0
camp south s0 h1 h2
camp east s1 h3 h4
alone t0
wait 1m
create h0 r0 sighting name=Ana_Ruiz status=alive text=~60000
wait 1m
meet t0 hill 30s 10KB
wait 1m
lose h0
pass t0 south
expect s0 finds Ana Ruiz
expect s0 partial r0
fetch s0 r0
edit h1 r0 status=reunited
create h1 r1 sighting about=r0 name=Omar_Haddad text=~900
heal
expect s1 partial r0
expect s1 whole r1
expect h1 lasting r1
