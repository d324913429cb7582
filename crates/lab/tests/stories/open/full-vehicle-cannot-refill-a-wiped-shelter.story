# fails: "expect s2 finds Ana Ruiz"
# The truck fills with news that the wiped shelter cannot take yet, and then has no room to fetch what comes before it.
camp c0 s0
camp c1 s1
camp c2 s2
alone t0
capacity 700KB t0
wait 1m
repeat 90
create s0 early$ sighting detail*200=~40
pass t0 c0
pass t0 c1
pass t0 c2
end
wipe s2 1m
repeat 90
create s0 late$ sighting detail*200=~40
pass t0 c0
pass t0 c1
end
create s0 last sighting name=Ana_Ruiz
repeat 30
pass t0 c0
pass t0 c1
pass t0 c2
wait 6h
end
expect s2 finds Ana Ruiz
