# A shelter's write has a third holder that skipped the shelter's earlier writes. It must not be marked.
camp c0 s0 h0
camp c1 h1 h2
alone t0
capacity 400KB h0 h2
capacity 700KB h1
wait 1m
repeat 20
create s0 a$ sighting status=seen text=~30000
wait 2s
end
repeat 30
create s0 b$ sighting status=seen detail*200=~40
end
repeat 60
create s0 c$ sighting status=seen detail*200=~40
end
wait 1m
pass t0 c0
pass t0 c1
wait 1h
move h1 c0
wait 1h
create s0 w sighting status=seen
wait 1m
heal
