# From hostile world 5115837. Another phone replaces h2's text, in an edit that h2 never shows and its next camp lacks.
camp c0 s0
camp c0 h0
camp c1 s1
camp c1 h2
camp c1 h3
camp c1 h5
camp c1 h6
existing h5 r0 person name=Kofi_Mensah status=missing text=~199
existing s1 r2 person name=Tomas_Berg status=missing text=~532
edit h2 r0 notes=~203 status=noted_18
meet h3 c0 6754ms 8626B
wait 2s
move h2 c0
edit h6 r0 notes=~348 status=noted_27
wait 184s
edit h2 r2 status=seen_29
wait 7548s
edit h2 r2 -text
expect h2 whole r0
