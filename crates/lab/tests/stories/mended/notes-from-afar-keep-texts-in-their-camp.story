# The south adds many notes to northern records. Asks for those notes, and their answers, must not fill a village's short
# passes while the text of a sighting waits there for its lasting copies.
camp a1 s0
camp a2 s1 h0 h1
camp a3 s2
camp b1 s3
camp b2 s4
camp b3 s5
alone t0 t1 t2
district north a1 a2 a3 t0
district south b1 b2 b3 t1
border t2
repeat 200
existing s0 r$ person name=Person_$ status=missing text=~300
end
wait 1m
repeat 200
edit s3 r$ note=~600
end
wait 1m
pass t1 b1
pass t2 b1
pass t2 a1
pass t0 a1
meet t0 a2 30s 30KB
wait 2h
meet t0 a2 30s 30KB
repeat 3
pass t2 b1
pass t2 a1
pass t0 a1
wait 2h
end
create s1 sighting sighting name=Ana_Ruiz status=alive text=~2000
wait 1m
meet t0 a2 30s 60KB
wait 1h
pass t0 a1
expect s0 whole sighting
