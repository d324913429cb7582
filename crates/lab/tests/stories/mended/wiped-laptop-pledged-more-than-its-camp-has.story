# The laptop's receipt overtakes its log on the way to the keepers, and the laptop is then wiped. No truck comes again.
# It must answer once it has all that they have. Its old client wrote what is gone, and so starts a new session.
camp north s0 h0 h1 h2
alone t0
radio 50KB
wait 2m
create h0 ana person name=Ana_Ruiz
wait 10s
repeat 400
create s0 guest$ sighting name=Guest_Number detail*50=~40
end
wait 1s
meet t0 s0 1s 2KB
wait 5s
wipe s0 1s
wait 1m
expect s0 catching-up ana
read s0 ana
wait 3m
expect s0 finds Ana Ruiz
