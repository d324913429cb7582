# The headquarters is destroyed, and nobody says so. A standby that has never been dialled fills from two shelters.
camp a0 s0 h0
camp a1 s1
camp a2 s2
camp a3 h1 h2 h3
camp b0 s3
camp b1 s4
camp b2 s5
alone t0 t1
district hills a0 a1 a2 a3 t0
district coast b0 b1 b2 t1
headquarters base s9
headquarters standby s8
create s0 r0 sighting name=Ana_Ruiz text=~900
create s3 r1 sighting name=Grace_Achebe text=~900
wait 5m
meet a0 base 1m 2MB
wait 1h
meet b0 base 1m 2MB
wait 1h
lose s9
meet b0 standby 1m 2MB
wait 2m
expect s8 finds Ana Ruiz
expect s8 whole r1
meet a0 standby 1m 2MB
wait 2m
expect s8 whole r0
expect s0 finds Grace Achebe
