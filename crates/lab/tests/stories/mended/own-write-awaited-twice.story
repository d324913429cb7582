# A write that had waited on its own device was awaited twice at the next hub, which then took it to have been told its stage.
camp c0 s0
camp c0 h0
camp c0 h1
camp c0 h2
camp c0 h3
alone t0
existing h1 r0 supply quantity=1000 text=~605
existing h1 r1 sighting name=Tomas_Berg status=missing text=~759
wait 1311ms
move h0 
wait 144us
move h0 c0
read h3 r1
wait 654201us
move h3 
wait 16303541us
pause s0 71284ms
wait 2079108us
move h3 c0
edit h3 r0 quantity+=257
heal
