# A phone that has caught up can read what it wrote on its lost disk, with no hub in range.
camp north s0 h0 h1 h2 h3 h4
wait 1m
create s0 water supply quantity=100
wait 10s
create h3 ana person name=Ana_Ruiz text=~2000
edit h3 water quantity+=-30 note=~900
wait 10m
create h4 mei person name=Mei_Lin text=~2000
wait 1m
wipe h3 5s
rollback h4 5s
wait 2m
move h3
move h4
wait 3m
expect h3 whole ana
expect h3 whole water
expect h3 shows water quantity 70
expect h3 finds Ana Ruiz
expect h4 whole mei
