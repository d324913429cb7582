# A shelter keeps the bodies that it wrote, whoever holds their bundle.
camp c0 s0
camp c0 h1
camp c0 h2
camp c1 s1
camp c1 s2
camp c2 s3
existing s1 r1 sighting name=Tomas_Berg status=missing text=~151
read s1 r1
