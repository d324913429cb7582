### A model-made translation of en.ftl. No translator has checked it.

language-name = Español
language-choice = Idioma
translation-note = Esta traducción la hizo un modelo de inteligencia artificial y ningún traductor la ha revisado.
title = ¿Busca a alguien?
lead = Busque en las noticias de los albergues de la inundación. La ortografía no tiene que ser exacta.
name = Nombre y apellido de la persona que busca
search = Buscar
results = Resultados
safe = Se le vio con vida
age = Edad
place = Dónde
seen = Cuándo
unknown-order = No se sabe cuál de estas noticias es la más reciente.
missing = Otra persona también le está buscando
reported = Aviso
ask = Comuníquese con el personal de los albergues
ask-why = Muchos detalles solo se dan en persona. Esto no es una noticia buena ni mala.
not-yet = Todavía no hay noticias aquí
not-yet-why = Eso no significa que nadie le haya encontrado. Pruebe otra ortografía y vuelva a buscar mañana.
one-word = Un solo nombre encuentra únicamente a quienes figuran solo con ese nombre. Añada el apellido y vuelva a buscar.
more = Hay más personas con un nombre parecido de las que muestra esta página. Añada otro nombre o apellido, o comuníquese con el personal de los albergues.
limits = Las noticias de algunos campamentos viajan en camión y pueden tardar varios días. Personas distintas pueden tener el mismo nombre.
not-a-name = Escriba el nombre de una persona, con 120 caracteres como máximo.
too-many = Han llegado demasiadas búsquedas desde su conexión. Espere un minuto y vuelva a buscar.
closed = Esta página no puede dar noticias de nadie en este momento. Eso no dice nada sobre la persona que busca. Vuelva a intentarlo en unos minutos.
