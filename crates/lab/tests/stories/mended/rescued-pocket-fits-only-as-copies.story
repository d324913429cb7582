# The same handheld under a hub that cannot serve it: each vehicle sent updates for which it had no room.
seed 5000264
latency 8077us
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
camp c0 h4
camp c0 h5
camp c1 h6
camp c1 h7
camp c1 h8
camp c1 h9
alone t0
alone d0
capacity 869KB h0
capacity 856KB h1
capacity 541KB h2
capacity 648KB h3
capacity 803KB h4
capacity 610KB h5
capacity 887KB h6
capacity 835KB h7
capacity 523KB h8
capacity 418KB h9
existing h6 r0 roster guest/0=Ana_Ruiz text=~5706
existing h1 r1 roster guest/0=Omar_Haddad text=~18914
repeat 33
create h5 g1.$ sighting status=seen detail*200=~40
end
repeat 27
create h7 g5.$ sighting status=seen detail*200=~40
wait 2s
end
create h9 r2 supply quantity=1000 text=~5050
flip h7 2340ms
declare-lost s0 d0
create h4 r5 sighting name=Ana_Ruiz status=missing about=r2 text=~24022
create s0 r6 roster guest/0=Mei_Lin text=~29000
heal
