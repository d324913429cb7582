# Clocks that are years off, or jump back, decide nothing, and are flagged.
camp north s0 h0 h1 h2
camp south s1 h3 h4
alone t0
skew h0 3000d
skew s1 -2000d
skew t0 900d
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~900
wait 1m
edit h1 r0 status=alive
wait 1m
skew h1 -4000d
edit h1 r0 status=reunited
create h1 r1 sighting name=Omar_Haddad text=~900
wait 1m
pass t0 north
skew t0 -900d
skew s0 -3h
pass t0 south
expect s1 finds Omar Haddad
edit h3 r0 place=south
heal
expect s0 whole r0
expect h1 lasting r1
