# A handheld's first writes are on its disk alone, with no place yet. Damage to one must not strand the rest.
camp north s0 h4 h5
alone h0 h1 h2 h3 t0
repeat 4
  create h$ r$ supply quantity=100
end
repeat 30
  edit h0 r0 quantity+=1
  edit h1 r1 quantity+=1
  edit h2 r2 notes$=~300
  edit h3 r3 notes$=~3000
end
repeat 4
  create h$ last$ sighting name=Ana_Ruiz text=~300
end
wait 1s
repeat 4
  flip h$ 10s
end
heal
repeat 4
  expect s0 whole last$
  expect h$ whole last$
end
