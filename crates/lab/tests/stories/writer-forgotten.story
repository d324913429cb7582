# A phone is restored from so old a backup that no handheld remembers the run which wrote the two edits in its outbox.
# One was placed long ago and one never left. Each must count once, in a camp that has no laptop to ask.
camp north h0 h1 h2 h3
camp south s0
camp east s1
camp west s2
alone t0
capacity 2MB h0 h1 h2 h3
wait 1m
create h1 water supply name=Water quantity=0
wait 1m
edit h2 water quantity+=1000
wait 1m
edit h0 water quantity+=4000
wait 30s
move h0
wait 100ms
edit h0 water quantity+=1
wait 400ms
edit h0 water quantity+=20
wait 89500ms
# The disk as it was between the two.
rollback h0 89700ms
wait 1m
move h0 north
repeat 10
wait 2m
create h0 r$ sighting name=Ana_Ruiz status=alive
wait 1m
crash h0 10s
end
repeat 130
create s0 bulk$ sighting status=seen detail*200=~40
end
repeat 3
pass t0 north
pass t0 south
pass t0 east
pass t0 west
end
pass t0 north
wait 1h
# The disk as it was just after the second edit.
rollback h0 7109200ms
wait 1m
edit h2 water quantity+=300
heal
expect h0 whole water
expect h1 whole water
