# A handheld edits, with no hub, records that it showed three days or 400 records ago. It said "unavailable here" for them.
# What it has shown since depends on a later edit to each, so the copies that it showed would not do.
camp north s0 h0 h1 h2
wait 1m
create s0 rice supply quantity=1000
create s0 ana person name=Ana_Ruiz status=missing
wait 10s
read h2 rice
wait 3d
read h2 ana
repeat 400
create s0 g.$ sighting status=seen
wait 1s
read h2 g.$
end
wait 10s
power h2 10s
edit s0 rice quantity+=7
edit s0 ana status=found
create s0 mei person name=Mei_Lin
wait 2m
expect h2 whole mei
move h2
wait 1m
edit h2 rice quantity+=5 note=~200
edit h2 ana place=Mill
wait 10s
power h2 10s
wait 1m
expect h2 whole rice
expect h2 whole ana
