# fails: "expect h2 partial ana"
# A small phone has let go of a report that it showed, and then logs a sighting about it with no hub in range.
camp north s0 h0 h1 h2
capacity 1MB h2
wait 1m
create s0 ana person name=Ana_Ruiz text=~900
repeat 100
create s0 r.$ roster guest/*20=~30
end
wait 1m
read h2 ana
repeat 100
wait 2s
read h2 r.$
end
wait 1m
move h2
wait 3m
create h2 seen sighting about=ana status=alive
wait 10s
expect h2 whole seen
expect h2 partial ana
