# Two camps edit one record, unaware of each other. Both values stay until an edit has seen them.
careful
camp north s0 h0 h1
camp south s1 h2 h3
alone t0
existing h0 r0 person name=Ana_Ruiz status=missing text=~900
existing h0 r1 supply quantity=100
wait 1m
edit h0 r0 status=alive
edit h2 r0 status=injured place=clinic
edit h1 r1 quantity=80
edit h3 r1 quantity+=-5
heal
read h3 r0
edit h1 r0 status=reunited
heal
