# fails: "expect h0 finds Ana Ruiz"
# A laptop's summaries come faster than its camp's radio carries them, and a keeper's search waits behind them.
radio 4KB
camp north s0 h0 h1
wait 1m
create s0 ana person name=Ana_Ruiz
wait 1m
repeat 200
create s0 r$ roster guest/*100=~30
wait 100ms
end
expect h0 finds Ana Ruiz
