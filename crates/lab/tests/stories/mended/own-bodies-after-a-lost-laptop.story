# A wiped laptop sends for the text of its own reports, even those whose three homes are other shelters.
camp a s0 h0 h1
camp b s1
camp c s2
camp d s3
camp e s4
alone t0
wait 1m
create s0 ana person name=Ana_Ruiz text=~2000
heal
wipe s0 5s
wipe h0 5s
wipe h1 5s
heal
expect s0 whole ana
