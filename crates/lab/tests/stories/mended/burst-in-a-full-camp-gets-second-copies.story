# In a full camp, long texts took all the room for second copies, one every 30 seconds, and the sightings behind them got none.
camp island h0 h1 h2 h3
camp north s0
alone t0
radio 2MB
capacity 32MB h0 h1
move h3
wait 1m
repeat 950
create h2 earlier$ sighting name=~8 text=~30000
wait 200ms
end
wait 10m
move h2
move h3 island
wait 5m
repeat 150
create h3 long$ sighting name=~8 text=~30000
wait 20ms
end
repeat 20
create h3 short$ sighting name=Ana_Ruiz text=~3000
wait 20ms
end
wait 2m
lose h3
move h2 island
heal
repeat 20
expect s0 whole short$
end
