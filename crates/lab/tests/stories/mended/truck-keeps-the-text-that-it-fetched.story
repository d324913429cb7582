# A truck fetches a text that then comes in a bundle, which the truck drops once it has reached three shelters.
camp north s0
camp middle s1
camp south s2
alone t0
wait 1m
create s0 ana sighting name=Ana_Ruiz text=~2000
fetch t0 ana
repeat 2
pass t0 north
wait 1h
pass t0 middle
wait 1h
pass t0 south
wait 1h
end
expect t0 whole ana
