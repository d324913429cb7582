# With two shelters, the truck's copy of each summary is the third for good. They come to more than its disk.
camp c0 s0
camp c1 s1
alone t0
capacity 700KB t0
wait 1m
repeat 90
create s0 r$ sighting detail*200=~40
pass t0 c0
pass t0 c1
end
create s0 last sighting name=Ana_Ruiz
repeat 10
pass t0 c0
pass t0 c1
wait 6h
end
expect s1 finds Ana Ruiz
