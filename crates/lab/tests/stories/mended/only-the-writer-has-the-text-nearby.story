# The report is lasting in the west, and its camp's keepers have let go of it. The east's only truck goes no further than that camp.
camp west s0
camp west2 s1
camp west3 s2
camp middle h0 h1 h2 h3 h4 h5
camp east s3
alone t0 t1
capacity 2MB h0 h1 h2 h3 h4
wait 1m
create h5 r0 sighting name=Ana_Ruiz text=~3000
edit h5 r0 notes=~2000
repeat 16
create h0 a.$ sighting status=seen text=~50000
create h1 b.$ sighting status=seen text=~50000
create h2 c.$ sighting status=seen text=~50000
wait 1m
pass t0 middle
pass t0 west
pass t0 west2
pass t0 west3
wait 3h
end
pass t0 middle
wait 1h
pass t1 middle
pass t1 east
expect s3 partial r0
fetch s3 r0
wait 1m
pass t1 east
pass t1 middle
pass t1 east
expect s3 whole r0
