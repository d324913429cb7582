# A shelter undoes its own order, and its data folder is then put back to an older copy. It meets the confirmer first, and
# made the erasure final.
keeps-mementos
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
rollback s0 33h
wait 1m
pass s0 s1
heal
expect s0 whole ana
