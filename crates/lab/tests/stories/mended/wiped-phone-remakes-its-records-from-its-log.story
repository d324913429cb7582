# The same phone as in wiped-small-phone-walks-off. Its index has no room for its own records, but its log has them.
camp c0 s0
camp c0 h0
camp c0 h1
alone t0
capacity 1012KB h0
capacity 1258KB h1
existing h0 r0 roster guest/0=Mei_Lin text=~6086
move h0
repeat 27
create h1 g13.$ sighting status=seen detail*200=~40
end
create s0 r3 roster guest/0=Tomas_Berg text=~28650
create s0 r6 roster guest/0=Tomas_Berg text=~7700
repeat 19
create s0 g21.$ sighting status=seen text=~30000
wait 2s
end
wipe h1 1s
wait 6458685us
move h1
wait 1m
pass t0 c0
pass t0 h1
expect h1 whole g13.0
expect h1 whole g13.26
