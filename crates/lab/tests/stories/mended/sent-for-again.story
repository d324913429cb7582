# A phone gave up a fetch 14 days after it was first made, though its person had made it again since.
camp north h0 h1 h2 h3
camp south s0
camp east s1
camp west s2
alone t0 t1
capacity 1MB h0 h1 h2 h3
wait 1m
create s0 ana sighting name=Ana_Ruiz status=alive
heal
wait 3h
repeat 2500
create s0 other$ sighting name=~20 status=alive
end
heal
expect h3 unavailable ana
move h3
wait 5m
fetch h3 ana
wait 13d
fetch h3 ana
wait 2d
crash h3 5s
wait 5m
move h3 north
wait 5m
heal
expect h3 whole ana
