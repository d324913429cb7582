# With one shelter and one truck, no phone may drop a summary, and the log outgrows both phones.
camp a s0 h0 h1
alone t0
capacity 500KB h0 h1
wait 1m
repeat 90
create s0 bulk$ sighting status=seen detail*200=~40
wait 2s
end
pass t0 a
create h0 ana sighting name=Ana_Ruiz text=~2000
heal
expect h0 lasting ana
