# A wiped phone's text is gone for good, and the phone is restarted twice a day. Its session must stop waiting.
camp north h0
camp south s0
alone t0
wait 1m
create h0 ana person name=Ana_Ruiz text=~60000
wait 10s
meet t0 north 30s 8KB
wait 2m
wipe h0 1s
wait 1m
pass t0 south
pass t0 north
expect h0 catching-up ana
repeat 4
wait 12h
crash h0 1s
end
wait 1m
expect h0 partial ana
