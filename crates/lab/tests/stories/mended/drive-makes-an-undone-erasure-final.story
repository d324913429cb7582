# A drive is filled after a confirmation, and again after its undo. The shelter that takes it read the confirmation first,
# and made the erasure final.
camp north s0
camp south s1
camp east s2
alone t0
wait 1m
create s0 ana person name=Ana_Ruiz text=~900
wait 10s
round
round
erase s0 ana
round
round
confirm s1 ana
drive s1
unerase s1 ana
drive s1 s2
heal
expect s0 whole ana
