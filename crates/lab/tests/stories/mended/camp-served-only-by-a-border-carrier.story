# The truck serves two camps on each side, so it belongs to neither district. The news of a4 once waited ten days.
camp a1 s0 h0
camp a2 s1
camp a3 s2
camp a4 s3 h1 h2 h3
camp b1 s4 h4
camp b2 s5
camp b3 s6
alone t0
district north a1 a2 a3 a4
district south b1 b2 b3
border t0
wait 1m
pass t0 b1
pass t0 a1
pass t0 b2
pass t0 a1
create h3 r0 sighting name=Ana_Ruiz text=~900
repeat 5
pass t0 a1
pass t0 a4
pass t0 b1
pass t0 b2
wait 12h
end
expect s4 finds Ana Ruiz
expect h3 lasting r0
