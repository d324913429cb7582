# News that three shelters are not yet known to have fills every phone of a camp. The camp must recover once they have it.
camp a s0
camp b s1
camp c s2
camp island h0 h1 h2 h3
alone t0
capacity 500KB h0 h1 h2 h3
wait 1m
repeat 100
create s0 bulk$ sighting status=seen detail*200=~40
end
repeat 3
pass t0 a
pass t0 island
wait 3h
end
expect someone refused-carries
create h3 ana sighting name=Ana_Ruiz text=~2000
heal
expect h3 lasting ana
expect s2 whole ana
