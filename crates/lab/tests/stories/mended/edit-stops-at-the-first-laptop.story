# A shelter is gone and nobody says so, so an edit never becomes lasting. It must still reach the laptop with the create.
camp c0 s0
camp c0 s1
camp c0 h1
camp c1 s2
camp c2 s3
camp c3 h7
alone t0
existing s3 r1 sighting name=Ana_Ruiz status=missing text=~166
lose s2
edit h7 r1 notes=~425 status=noted_12
pause s0 320778ms
heal
