# Only two camps have laptops. A report that is lasting at one in each still has to reach a third.
camp north s0 s1 h0
camp south s2 s3 h1
camp hill h2 h3 h4
alone t0
wait 1m
power s1 5h
power s3 5h
create h2 r0 sighting name=Ana_Ruiz text=~3000
wait 1m
repeat 2
pass t0 hill
pass t0 north
pass t0 south
wait 1h
end
expect h2 lasting r0
wait 4h
expect s1 whole r0
heal
