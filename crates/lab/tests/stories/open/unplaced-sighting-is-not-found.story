# fails: "expect h1 finds Ana Ruiz"
# Every phone of a camp with no laptop is too full to place a write. A new sighting is found only on its writer's phone.
camp hill h0 h1 h2
camp far s0
capacity 1MB h0 h1 h2
wait 3m
repeat 20
create h0 a$ sighting text=^16000
create h1 b$ sighting text=^16000
create h2 c$ sighting text=^16000
wait 20s
end
create h0 ana sighting name=Ana_Ruiz
wait 5m
expect h0 finds Ana Ruiz
expect h1 finds Ana Ruiz
