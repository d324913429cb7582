# A pass is too short for the hub to get all that the truck has. Were the truck to bring a member's cache up to
# date all the same, the hub could not answer that member, nor place its writes, even once it had what the cache came with.
camp north h0 h1 h2
camp south s0 h3 h4 h5 h6
camp east s1 h7 h8
alone t0 t1
wait 1m
create h4 r0 sighting name=Ana_Ruiz status=alive
wait 10s
read h6 r0
wait 10s
move h6 north
wait 5m
pass t1 north
create h4 r1 sighting name=Bea_Soto status=alive
wait 10s
pass t1 south
repeat 40
create h7 bulk$ sighting status=seen detail*200=~30
wait 1s
pass t0 east
end
edit h7 r0 status=moved
wait 10s
pass t0 east
pass t0 south
wait 13h
meet t0 north 30s 120KB
wait 2m
read h6 r0
wait 10s
pass t1 north
expect h6 finds Bea Soto
heal
