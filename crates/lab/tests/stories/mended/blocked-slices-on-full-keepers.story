# The same, with keepers that are full, and that were sent segments only.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
alone d0
alone t1
capacity 418KB h0
capacity 854KB h1
existing h1 r1 supply quantity=1000 text=~6984
wipe t0 55935ms
repeat 30
create s0 g6.$ sighting status=seen text=~30000
wait 2s
end
wipe s0 1s
revoke s0 d0
wipe t1 1s
heal
