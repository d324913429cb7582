# A writer walks into a camp that has not heard that a shelter is lost, and is sent that shelter's receipt as proof.
ragged
camp c0 s0
camp c0 h0
camp c0 h1
camp c1 s1
camp c2 h3
camp c4 h6
alone t0
create h3 r0 supply quantity=1000 text=~7905
meet t0 c2 30000ms 7500000B
wait 172s
edit h1 r0 quantity+=304
wait 162808us
move h0 c1
meet t0 c1 2195ms 16631B
edit s0 r0 quantity+=-464
crash h1 3167056ms
meet c2 c0 519ms 85984B
wait 1s
flip s0 8407ms
wait 16339778us
meet t0 c0 3000ms 287061B
wait 2689s
wait 1413s
meet t0 c4 30000ms 7500000B
declare-lost s0 s1
wait 89s
create h1 r13 supply quantity=1000 text=~8065
move h1 c4
heal
