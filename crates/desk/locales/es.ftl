### A model-made translation of en.ftl. No translator has checked it.

language-name = Español
language-choice = Idioma
translation-note = Esta traducción la hizo un modelo de inteligencia artificial y ningún traductor la ha revisado.

title = Avise al albergue
lead = El personal del albergue lee lo que usted envía. Si lo acepta, pasa a los demás albergues, donde las familias pueden encontrarlo.
urgent = Si alguien necesita ayuda ahora, acuda al personal. No espere una respuesta de esta página.

form-safe = Estoy a salvo
form-missing = Informar de una persona desaparecida
form-sighting = He visto a alguien

required = (obligatorio)
your-name = Su nombre completo
their-name = Nombre completo de la persona
name-if-known = Nombre de la persona, si lo sabe
age = Edad en años
age-hint = Puede ser aproximada. Escriba 0 si es un bebé.
your-age = Edad en años
your-age-hint = Puede ser aproximada. Si no indica su edad, o es menor, las pantallas públicas no dicen dónde está. Indican a su familia que pregunte en el mostrador.
sex = Sexo
choice-f = Femenino
choice-m = Masculino
choice-x = Otro
choice-none = Sin indicar
your-place = ¿Dónde está usted ahora?
last-seen = ¿Dónde se la vio por última vez?
seen-where = ¿Dónde vio a la persona?
seen-as = ¿Cómo estaba?
choice-alive = Con vida
choice-injured = Herida
choice-dead = Fallecida
seen-day = ¿Qué día?
seen-day-hint = Déjelo en blanco si acaba de verla.
looks = ¿Cómo se la puede reconocer?
looks-hint = Unas palabras sobre su ropa y sus señas particulares.
relatives = Nombres de familiares
message = Mensaje para su familia
notes = Otros datos
contact = ¿Cómo puede localizarle el personal?
contact-hint = Su nombre y una carpa o un teléfono. Solo lo ve el personal.
withhold-me = No mostrarme en pantallas públicas ni en listas impresas
withhold-them = No mostrar a esta persona en pantallas públicas ni en listas impresas
send = Enviar al albergue

outbox = Escrito en este teléfono
draft = Borrador: aún no se ha enviado
draft-waits = Está en espera en este navegador. Se envía cuando esta página está abierta en el wifi del albergue.
draft-busy = El albergue no puede recibirlo ahora. Esta página sigue intentándolo. También puede ir al mostrador.
draft-refused = El albergue no pudo leerlo. Corríjalo y envíelo de nuevo.
draft-open = Lo está modificando abajo. Queda en espera hasta que lo envíe.
draft-unfinished = No está terminado y no se está enviando. Pulse Modificar y luego envíelo.
draft-elsewhere = Iba a otro albergue, que quizá ya lo tenga. Espera a que usted vuelva allí, salvo que lo envíe aquí.
send-here = Enviarlo aquí
change = Modificar
delete = Eliminar
delete-sure = ¿Eliminar este borrador?
received = Entregado al albergue
received-next = El personal lo lee antes de que alguien pueda encontrarlo. Pida noticias en el mostrador.
received-kept = Este teléfono conserva una copia hasta que el personal lo lea. Vuelva a abrir esta página más tarde en el albergue para que lo compruebe.
received-elsewhere = Ese era otro albergue. Si ha cerrado, o si no va a volver allí, envíelo aquí.
late-change = El personal ya había aceptado una versión anterior, que otros pueden ver. Vaya al mostrador para que la corrijan.
late-delete = Demasiado tarde para eliminarlo
late-delete-next = El personal ya lo había aceptado y otros pueden verlo. Vaya al mostrador para que lo corrijan o lo oculten.
out-of-range = Lejos del albergue puede seguir escribiendo borradores aquí. Añada esta página a sus marcadores y no la recargue mientras esté lejos. Una pestaña privada pierde sus borradores al cerrarse.

check-this = Revise esta respuesta.
too-long = Es demasiado largo. Acórtelo.
name-or-looks = Indique un nombre o cómo se puede reconocer a la persona.
not-sent = No se ha enviado. Inténtelo de nuevo en el wifi del albergue o vaya al mostrador.
cannot-keep = Este navegador no puede conservar borradores, así que deje esta página abierta.

poster-title = ¿Está a salvo? ¿Busca a alguien?
poster-steps = Conéctese al wifi del albergue y escanee este código con la cámara del teléfono. No necesita aplicación ni internet.
