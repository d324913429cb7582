# A laptop holds a posted phone's backlog, which it cannot place. Carrying that would fill the pass, and show nobody anything.
camp a1 s0 h0 h1 h2  # The last is no keeper.
camp a2 s1
camp a3 s2
camp b1 s3 h3 h4
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
route t0 a1 a2 a3
route t1 b1 b2 b3
route t2 a1 b1
wait 1m
create s0 first sighting name=Kofi_Mensah
wait 1m
read h2 first
wait 1m
move h2 b1
wait 5m
repeat 2000
create h2 w$ sighting status=alive
wait 50ms
end
repeat 3000
create s3 r$ sighting place=~40
end
create s3 last sighting name=Grace_Achebe
wait 5m
expect s3 holds-back
meet t1 b1 30s 100KB
wait 2m
pass t1 b2
expect s4 finds Grace Achebe
# The vehicles still take the backlog out of the camp, before the camp drowns with its writer.
pass t1 b1
pass t1 b2
lose s3
lose h2
lose h3
lose h4
route t2 a1 b2
heal
expect s0 whole w1999
