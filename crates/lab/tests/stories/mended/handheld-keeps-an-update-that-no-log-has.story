# From hostile world 93023010. The only log with the edit is a revoked laptop's, and a phone has shown it.
camp c0 s0
camp c0 h1
camp c0 h2
camp c1 s1
camp c2 h3
alone t0
capacity 1538KB h1
capacity 448KB h3
create h3 r1 supply quantity=1000 text=~6326
repeat 33
create h1 g3.$ sighting status=seen detail*200=~40
wait 2s
end
rollback s0 1017487ms
move h3 c1
wait 5436s
meet s1 c0 30000ms 7500000B
wait 123s
edit s1 r1 quantity=27000
revoke s0 s1
edit h3 r1 quantity=45000
heal
