# The answer to a search was of use only to the hub that had sent it out, so a camp whose hub changed between passes never had one.
# The hub is h3.
camp north h0 h1 h2 h3
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 1MB h0 h1 h2 h3
wait 1m
create s0 ana sighting name=Ana_Ruiz status=alive
heal
wait 3h
repeat 2500
create s0 other$ sighting name=~20 status=alive
end
heal
expect h0 unavailable ana
send-out h0 Ana Ruiz
wait 1m
pass t0 north
pass t0 south
lose h3
wait 5m
pass t0 north
expect h0 finds Ana Ruiz
