# A shelter restored from an old disk reuses no id, gives no old answer, and catches up.
camp north s0 h0 h1 h2
camp south s1 h3 h4
camp east s2 h5 h6
alone t0
wait 1m
create h3 r0 person name=Ana_Ruiz status=missing text=~2000
wait 1m
pass t0 south
pass t0 north
wait 1h
edit h3 r0 status=alive
create s0 r1 supply quantity=100
edit h0 r1 quantity+=5
wait 1m
pass t0 south
pass t0 north
read s0 r0
wait 1m
# Its camp is asleep, so only the client's token can tell it that it is behind.
repeat 3
  pause h$ 1m
end
rollback s0 30m
wait 1s
expect s0 catching-up r0
wait 5m
edit h1 r1 quantity+=7
create s0 r2 sighting name=Mei_Lin text=~900
heal
expect s0 whole r0
expect s2 whole r1
