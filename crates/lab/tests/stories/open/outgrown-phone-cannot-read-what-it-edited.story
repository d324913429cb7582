# fails: Broken (OwnWrites)
# Edits to a small phone's own report outgrow its disk, so it shows nothing newer. It then edits another record.
camp north s0 h0 h1 h2
capacity 500KB h2
wait 1m
create h2 own sighting status=seen
wait 10s
repeat 60
edit s0 own more$*200=~40
wait 2s
end
create s0 ana person name=Ana_Ruiz
wait 1m
edit h2 ana status=alive
wait 10m
read h2 ana
wait 10s
