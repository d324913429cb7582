# A truck asks for a record while it is parked beside the shelter that has it, and the inquiry waits for a new contact.
camp north s0
alone t0
wait 1m
create s0 ana sighting name=Ana_Ruiz text=~200
move t0 north
wait 1m
fetch t0 ana
wait 150s
expect t0 whole ana
