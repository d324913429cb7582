# Keepers gave a wiped laptop only the first 2 MB of the writes that they held for it, so it never heard of the rest.
camp north s0 h0 h1
camp south s1 h3 h4 h2
alone t0
wait 1m
create s1 report person name=Ana_Ruiz
wait 5s
read h2 report
wait 5s
move h2 north
wait 1m
repeat 100
create h2 r$ sighting status=seen text=~30000
wait 1s
end
wait 3m
lose h2
wipe s0 1s
wait 5m
pass t0 south
pass t0 north
wait 5m
expect s0 whole r99
