# The keepers have megabytes of another camp's news to take first. Fresh writes must not wait behind it.
radio 30KB
camp c0 h0 h1 h2 s3
camp c1 s0
alone t0 d0
repeat 206
create s0 f1.$ sighting detail*200=~40
end
pass t0 c1
meet t0 c0 30s 7.5MB
wait 10s
create s3 r1.0 sighting text=~2000
create h1 r1.1 sighting text=~2000
repeat 18
create h0 g2.$ sighting status=seen text=~30000
wait 5s
end
