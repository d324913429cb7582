# The phone is its own hub, and its log has never heard of the record. That makes its edit no version of it.
camp north s0 h0 h1
alone h2
wait 1m
create s0 ana person name=Ana_Ruiz status=missing
wait 10s
edit h2 ana status=alive
wait 2m
expect h2 own-edits ana
edit h2 ana age=30
wait 2m
expect h2 own-edits ana
move h2 north
wait 110s
expect h2 whole ana
