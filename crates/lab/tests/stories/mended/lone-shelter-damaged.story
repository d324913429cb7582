# The only log with a shelter's own write is damaged. The outbox places it again.
camp c0 s0
alone d0
wait 32371ms
create s0 r5 supply quantity=1000 text=~1473
wait 265us
flip s0 4591ms
heal
