# A writer that was too full to keep its bundles has room again. Its laptop drowns, and damage takes the truck's copies.
camp c0 s0
camp c0 h1
camp c1 s1
camp c1 h2
camp c1 h3
camp c2 s2
camp c2 h4
camp c2 h5
alone t0
alone d0
alone t1
capacity 964KB h3
meet t1 c1 30000ms 7500000B
move h2 c2
repeat 30
create h3 g15.$ sighting status=seen text=~30000
wait 2s
end
meet t1 c1 30000ms 7500000B
wait 1s
lose s1
truncate t1 198322ms
heal
