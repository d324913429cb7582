# From hostile world 120002119. After a repair, a full phone takes back one of its own texts, into the room that parity has.
seed 120002119  # TwoLosses
camp c0 s0
camp c0 h0
camp c0 h1
camp c3 h3
capacity 540KB h3
create s0 r0 supply quantity=1000 text=~3484
wait 488s
edit h3 r0 quantity+=3
wait 14382517us
power h3 4134261ms
wait 17811s
repeat 36
create h3 g7.$ sighting status=seen text=~30000
wait 2s
end
create h3 r5 supply quantity=1000 text=~1695
wait 1s
flip h3 1623193ms
wait 12230s
