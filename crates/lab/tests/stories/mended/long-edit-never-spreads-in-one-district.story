# The passes between east and west stay full of new reports, so a long edit never spreads. The shelters must ask for it.
camp west s0 h0
camp west2 s1
camp west3 s2
camp east s3 h1 h2
camp east2 s4
camp east3 s5
alone t0 t1 t2
wait 1m
create h0 r0 person name=Ana_Ruiz status=missing text=~2000
repeat 3
pass t0 west
pass t0 west2
pass t0 west3
wait 1h
end
pass t1 west
pass t1 east
edit h1 r0 latest=~3000
wait 1m
repeat 3
pass t2 east
pass t2 east2
pass t2 east3
wait 1h
end
# Only s3 meets t1, and it meets t2 no more, so each new report has to go west to become lasting.
repeat 100
create h1 new.$ sighting status=seen text=~30000
wait 2s
end
wait 1m
repeat 20
pass t1 east
wait 1h
meet t1 west 30s 60KB
wait 3h
end
expect s0 whole r0
