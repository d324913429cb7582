# A handheld edits, with no hub, a record that it showed three days ago. It has shown little since, so `OwnWrites` itself demands the answer.
camp north s0 h0 h1 h2
wait 1m
create s0 rice supply quantity=1000
wait 10s
read h2 rice
wait 3d
move h2
wait 1m
edit h2 rice quantity+=5
wait 10s
expect h2 whole rice
