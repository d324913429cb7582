# Summaries must leave room for the device's own writes, which are stored twice at first.
camp c0 s0
camp c0 h1
camp c1 h4
capacity 618KB h1
repeat 19
create s0 g14.$ sighting status=seen text=~30000
create h4 g19.$ sighting status=seen detail*200=~40
wait 2s
end
meet c0 c1 14340ms 80719B
wait 4663s
repeat 21
create h1 g29.$ sighting status=seen detail*200=~40
end
