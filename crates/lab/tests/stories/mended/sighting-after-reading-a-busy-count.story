# The sighting depends on the count, and not on what else the drowned laptop had.
camp north s0 h0 h1 h2
camp south s1 h3
alone t0
wait 1m
create h3 water supply quantity=1020
repeat 20
wait 1m
edit h3 water quantity+=-1
wait 5s
crash h3 1s
end
wait 1m
pass t0 south
pass t0 north
create s0 omar sighting name=Omar_Haddad
wait 10s
read h2 water
wait 10s
lose s0
lose h0
lose h1
create h2 ana sighting name=Ana_Ruiz
wait 5m
pass t0 north
pass t0 south
expect s1 finds Ana Ruiz
