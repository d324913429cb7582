# From hostile world 140001212. A wiped phone's earlier writes are below the floor of its new log, and a shelter's
# report on all their records is more than it can take at once.
camp c0 s1 h1
camp c1 s3 h3
alone d0
capacity 463KB h1
repeat 23
create h1 own$ sighting status=seen detail*200=~40
end
wait 8s
wipe h1 5h
move h1
repeat 38
create h3 other$ sighting status=seen detail*200=~40
end
heal
