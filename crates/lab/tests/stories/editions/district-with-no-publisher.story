# No edition will ever cover these segments, so they cross the border themselves.
camp a1 h0 h1 h2
camp b1 s0 h3 h4
alone t0
district north a1
district south b1
border t0
wait 1m
create h0 first sighting name=Ana_Ruiz text=~900
wait 1m
pass t0 a1
pass t0 b1
expect s0 finds Ana Ruiz
heal
