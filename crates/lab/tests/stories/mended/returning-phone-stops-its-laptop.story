# A phone is away while its laptop gains some megabytes of summaries, and one edit to the phone's own sighting. No step of the
# laptop may seal all of those, or decode them all when the phone comes back.
camp north s0 h0 h1 h2
wait 1m
create h2 ana sighting name=Ana_Ruiz status=seen
wait 1m
move h2
wait 1m
edit s0 ana status=alive
repeat 500
create s0 form$ sighting status=seen detail*200=~40
wait 200ms
end
wait 2m
move h2 north
wait 1m
expect h2 shows ana status alive
