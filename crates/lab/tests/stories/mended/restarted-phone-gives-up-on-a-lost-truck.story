# A full phone's last write is placed on a truck, which is lost. The phone restarts between passes, and must still hand it over again.
camp a s0
camp b s1
camp c s2
camp island h0
alone t0 t1
capacity 1MB h0
wait 1m
repeat 110
create h0 g$ sighting status=seen text=~3000
wait 2s
end
create h0 ana sighting name=Ana_Ruiz text=~3000
wait 1m
pass t0 island
lose t0
repeat 5
crash h0 1s
wait 10h
pass t1 island
pass t1 a
pass t1 b
pass t1 c
end
expect s0 whole ana
