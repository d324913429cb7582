# The phone has shown the work of 257 writers. Its sighting must not wait for a lost one that it never showed.
camp north s0 h0 h1 h2
camp south s1 h3
alone t0
repeat 257
wait 1m
create h3 r.$ person status=missing
wait 5s
crash h3 1s
end
wait 1m
pass t0 south
pass t0 north
create s0 omar sighting name=Omar_Haddad
wait 10s
repeat 257
read h2 r.$
wait 100ms
end
wait 10s
lose s0
lose h0
lose h1
create h2 ana sighting name=Ana_Ruiz
wait 5m
pass t0 north
pass t0 south
expect s1 finds Ana Ruiz
