# h2 was enrolled late. Its only link is cut among its writes, and the laptop then starts again.
camp north s0 h0 h1
camp south s1
alone t0 h2
late h2
repeat 12
  create h2 n$ sighting name=Mei_Lin text=~3000
end
wait 1s
meet h2 s0 4s 20KB
wait 5s
lose h2
crash s0 1s
wait 1m
create s0 r0 sighting name=Ana_Ruiz text=~500
wait 10s
expect s0 custodied r0
pass t0 north
pass t0 south
expect s1 finds Ana Ruiz
expect s1 finds Mei Lin
