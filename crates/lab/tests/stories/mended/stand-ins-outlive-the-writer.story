# A hub passed round a write that an earlier hub had placed, and never asked for it back when its writer was wiped.
seed 9088
latency 134ms
radio 30KB
camp c0 s0 h1 h2 h3 h4
camp c1 s1 h10 h11
camp c2 s2
camp c3 s3
alone t0 d0
wait 30s
move h10 c0
wait 973ms
create h1 r2 sighting status=seen text=~4000
power s0 18957ms
wait 1625ms
create h1 r3 sighting status=seen text=~4000
wait 1625ms
create h1 r4 sighting status=seen text=~4000
wait 14190ms
create h1 r17 sighting status=seen text=~30000
wait 2960ms
create h1 r20 sighting status=seen text=~30000
wait 1480ms
create h2 r21 sighting status=seen text=~30000
wait 1480ms
create h3 r22 sighting status=seen text=~30000
wait 1480ms
create h1 r23 sighting status=seen text=~30000
wait 1480ms
create h2 r24 sighting status=seen text=~30000
wait 1480ms
create h3 r25 sighting status=seen text=~30000
wait 1480ms
create h1 r26 sighting status=seen text=~30000
wait 2960ms
create h1 r29 sighting status=seen text=~30000
wait 4440ms
create h1 r32 sighting status=seen text=~30000
wait 4440ms
create h1 r35 sighting status=seen text=~30000
wait 19240ms
wipe h1 15548ms
wait 1h
heal
