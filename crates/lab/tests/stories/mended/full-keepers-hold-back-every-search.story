# A camp with no laptop. The hub has room, and has placed more than its full keepers can take. Every write is on its writer's
# disk and on the hub's, but the hub showed its members nothing until a vehicle came.
camp hill h0 h1 h2 h3
camp far s0
capacity 1MB h1 h2 h3
move h1
move h2
move h3
wait 2m
move h1 hill
move h2 hill
move h3 hill
wait 3m
create h1 ana sighting name=Ana_Ruiz
repeat 45
create h1 a$ sighting name=~14 detail*60=~40 text=~9000
create h2 b$ sighting name=~14 detail*60=~40 text=~9000
create h3 c$ sighting name=~14 detail*60=~40 text=~9000
wait 20s
end
create h1 bo sighting name=Bo_Chen
wait 5m
expect h2 finds Ana Ruiz
expect h3 finds Bo Chen
