### A model-made translation of en.ftl. No translator has checked it.

language-name = Français
language-choice = Langue
translation-note = Cette traduction a été faite par un modèle d’intelligence artificielle, et aucun traducteur ne l’a vérifiée.

title = Prévenir le centre d’accueil
lead = Le personnel du centre lit ce que vous envoyez. S’il l’accepte, l’information est transmise aux autres centres, où les familles peuvent la trouver.
urgent = Si quelqu’un a besoin d’aide tout de suite, allez voir le personnel. N’attendez pas de réponse de cette page.

form-safe = Je suis en sécurité
form-missing = Signaler une personne disparue
form-sighting = J’ai vu quelqu’un

required = (obligatoire)
your-name = Vos prénom et nom
their-name = Prénom et nom de la personne
name-if-known = Son nom, si vous le connaissez
age = Âge en années
age-hint = Une estimation suffit. Écrivez 0 pour un bébé.
your-age = Âge en années
your-age-hint = Une estimation suffit. Sans âge, ou pour un enfant, les écrans publics ne disent pas où vous êtes. Ils invitent votre famille à s’adresser à l’accueil.
sex = Sexe
choice-f = Féminin
choice-m = Masculin
choice-x = Autre
choice-none = Non précisé
your-place = Où êtes-vous maintenant ?
last-seen = Où a-t-elle été vue pour la dernière fois ?
seen-where = Où avez-vous vu cette personne ?
seen-as = Dans quel état était-elle ?
choice-alive = En vie
choice-injured = Blessée
choice-dead = Décédée
seen-day = Quel jour ?
seen-day-hint = Laissez vide si c’était à l’instant.
looks = Comment la reconnaître ?
looks-hint = Quelques mots sur ses vêtements et ses signes particuliers.
relatives = Noms de membres de la famille
message = Message pour votre famille
notes = Autres précisions
contact = Comment le personnel peut-il vous joindre ?
contact-hint = Votre nom, et une tente ou un numéro de téléphone. Seul le personnel les voit.
withhold-me = Ne pas me faire figurer sur les écrans publics ni sur les listes imprimées
withhold-them = Ne pas faire figurer cette personne sur les écrans publics ni sur les listes imprimées
send = Envoyer au centre

outbox = Écrit sur ce téléphone
draft = Brouillon : pas encore envoyé
draft-waits = Il attend dans ce navigateur. Il est envoyé quand cette page est ouverte sur le Wi-Fi du centre.
draft-busy = Le centre ne peut pas le recevoir pour le moment. Cette page continue d’essayer. Vous pouvez aussi aller à l’accueil.
draft-refused = Le centre n’a pas pu le lire. Modifiez-le, puis renvoyez-le.
draft-open = Vous le modifiez ci-dessous. Il attend que vous l’envoyiez.
draft-unfinished = Il n’est pas terminé et ne part pas. Appuyez sur Modifier, puis envoyez-le.
draft-elsewhere = Il était destiné à un autre centre, qui l’a peut-être reçu. Il attend votre retour là-bas, sauf si vous l’envoyez ici.
send-here = L’envoyer plutôt ici
change = Modifier
delete = Supprimer
delete-sure = Supprimer ce brouillon ?
received = Remis au centre
received-next = Le personnel le lit avant que quiconque puisse le trouver. Demandez des nouvelles à l’accueil.
received-kept = Ce téléphone en garde une copie jusqu’à ce que le personnel l’ait lu. Rouvrez cette page plus tard au centre pour qu’elle le vérifie.
received-elsewhere = C’était un autre centre. S’il a fermé, ou si vous n’y retournez pas, envoyez-le ici.
late-change = Le personnel avait déjà accepté une version antérieure, que d’autres peuvent voir. Allez à l’accueil pour la faire corriger.
late-delete = Trop tard pour le supprimer
late-delete-next = Le personnel l’avait déjà accepté, et d’autres peuvent le voir. Allez à l’accueil pour le faire corriger ou masquer.
out-of-range = Loin du centre, vous pouvez encore écrire des brouillons ici. Ajoutez cette page à vos favoris et ne l’actualisez pas tant que vous êtes loin. Un onglet privé perd ses brouillons à sa fermeture.

check-this = Veuillez vérifier cette réponse.
too-long = C’est trop long. Veuillez le raccourcir.
name-or-looks = Donnez un nom, ou dites comment reconnaître la personne.
not-sent = L’envoi n’a pas eu lieu. Réessayez sur le Wi-Fi du centre, ou allez à l’accueil.
cannot-keep = Ce navigateur ne peut pas garder de brouillons : laissez cette page ouverte.

poster-title = Êtes-vous en sécurité ? Cherchez-vous quelqu’un ?
poster-steps = Connectez-vous au Wi-Fi du centre et scannez ce code avec l’appareil photo du téléphone. Il ne faut ni application ni internet.
