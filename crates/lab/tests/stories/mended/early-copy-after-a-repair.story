# A repaired handheld gets a sighting's create back without its subject. It must not show its own edit alone, having shown more.
seed 97092350
ragged
latency 2114us
radio 250KB
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c1 h3
camp c1 h4
camp c1 h5
camp c1 h6
camp c2 s1
camp c2 h7
camp c2 h8
camp c2 h9
camp c2 h10
alone t0
alone d0
alone t1
capacity 742KB h0
capacity 1129KB h1
capacity 1050KB h2
capacity 1131KB h3
capacity 490KB h4
capacity 643KB h5
capacity 460KB h6
capacity 860KB h7
capacity 462KB h8
capacity 976KB h9
capacity 1148KB h10
capacity 1814KB d0
repeat 22
create h3 g4.$ sighting status=seen text=~30000
wait 2s
end
create h6 r1 person name=Ivana_Horvat status=missing
create h4 r2 supply quantity=1000 text=~4279
wait 2222974us
create h6 r4 sighting name=Omar_Haddad status=missing about=r1 text=~1525
wait 1s
edit h4 r4 status=seen_14
wait 69288us
flip h4 102523ms
wait 26468340us
lose h5
wait 403s
read h4 r4
heal
