### A model-made translation of en.ftl. No translator has checked it.

language-name = Français
language-choice = Langue
translation-note = Cette traduction a été faite par un modèle d’intelligence artificielle, et aucun traducteur ne l’a vérifiée.
title = Vous cherchez quelqu’un ?
lead = Cherchez dans les nouvelles des centres d’accueil de l’inondation. L’orthographe n’a pas besoin d’être exacte.
name = Son prénom et son nom
search = Chercher
results = Résultats
safe = Personne vue en vie
age = Âge
place = Lieu
seen = Date
unknown-order = On ne sait pas laquelle de ces nouvelles est la plus récente.
missing = Quelqu’un d’autre cherche aussi cette personne
reported = Signalement
ask = Contactez le personnel des centres d’accueil
ask-why = Beaucoup de détails ne sont donnés qu’en personne. Ce n’est ni une bonne ni une mauvaise nouvelle.
not-yet = Pas encore de nouvelles ici
not-yet-why = Cela ne veut pas dire que personne ne l’a retrouvée. Essayez une autre orthographe, et cherchez de nouveau demain.
one-word = Un nom seul ne trouve que les personnes inscrites sous ce seul nom. Ajoutez son nom de famille, et cherchez de nouveau.
more = D’autres personnes portent un nom semblable. Ajoutez un deuxième prénom, ou contactez le personnel des centres d’accueil.
limits = Les nouvelles de certains camps voyagent par camion, et peuvent mettre plusieurs jours. Des personnes différentes peuvent porter le même nom.
not-a-name = Saisissez le nom d’une personne, en 120 caractères au plus.
too-many = Trop de recherches sont venues de votre connexion. Attendez une minute, puis recommencez.
closed = Cette page ne peut donner de nouvelles de personne pour le moment. Cela ne dit rien de la personne que vous cherchez. Réessayez dans quelques minutes.
