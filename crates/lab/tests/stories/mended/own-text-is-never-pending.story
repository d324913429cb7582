# A wiped laptop gets its summaries back before its text. The session that wrote the text is told to wait for it.
camp a s0
camp b s1
camp c s2
alone t0
wait 1m
create s0 ana person name=Ana_Ruiz text=~60000
heal
wipe s0 5s
wait 1m
meet t0 a 30s 15KB
wait 1m
expect s0 finds Ana Ruiz
expect s0 catching-up ana
heal
expect s0 whole ana
