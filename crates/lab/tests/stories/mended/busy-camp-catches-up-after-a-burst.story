# Keepers were sent again each body that they had been passed, so after one burst a busy camp never caught up.
camp north s0 h0 h1 h2 h3
wait 2m
repeat 400
create h0 a$ sighting text=~30000
wait 120ms
end
repeat 1500
create h0 b$ sighting text=~30000
wait 430ms
end
create h3 x sighting name=Tom_Paz
repeat 25
create h0 c$ sighting text=~30000
wait 430ms
end
expect h3 lasting x
expect h2 finds Tom Paz
