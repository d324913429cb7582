# An undo reaches every device but the confirmer, which is switched off. The truck then is put back to an older disk, meets the
# confirmer first, and made the erasure final.
camp north s0
camp south s1
alone t0
wait 1m
create s0 ana person name=Ana_Ruiz text=~900
wait 10s
round
round
erase s0 ana
round
round
wait 5h
crash s1 30h
wait 1m
unerase s0 ana
round
wait 30h
confirm s1 ana
rollback t0 33h
wait 1m
pass t0 south
heal
expect s0 whole ana
