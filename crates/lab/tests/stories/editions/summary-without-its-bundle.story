# A thin link makes the laptop seal at once, and it loses its disk between the segment and its empty bundle. Every shelter
# shows the write, and three must get it with its writer's signature.
latency 3ms
camp a1 s0 h0 h1 h2 h3
camp a2 s1
camp a3 s2
camp port s3 h4 h5
alone t0 t1 t2
district north a1 a2 a3 t0
district delta port t1
border t2
route t0 a1 a2 a3
route t2 a1 port
route t1 port
uplink s3 s0 150B
wait 5m
create s3 r0 sighting name=Ana_Ruiz
wait 4ms
wipe s3 1s
wait 1m
heal 20d
