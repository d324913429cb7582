### The page on which relatives outside search. Every other file in this folder is a translation of this one.

language-name = English
language-choice = Language
translation-note = The Spanish, French and Arabic versions of this page are model-made: an AI model translated them, and no translator has checked them.
title = Looking for someone?
lead = Search the news from the flood’s shelters. The spelling need not be exact.
name = Their first and last name
search = Search
results = Results
safe = Seen alive
age = Age
place = Where
seen = When
unknown-order = It is not known which of these is the latest.
missing = Someone else is looking for them too
reported = Reported
ask = Contact the shelters’ staff
ask-why = Many details are given only in person. This is neither good news nor bad.
not-yet = No news here yet
not-yet-why = That does not mean that nobody has found them. Try another spelling, and search again tomorrow.
one-word = One name alone finds only people who are listed under just that name. Add their last name, and search again.
more = More people have a name like this than this page shows. Add a middle name, or contact the shelters’ staff.
limits = News from some camps travels by truck, and can take several days. Different people can have the same name.
not-a-name = Type one person’s name, with at most 120 characters.
too-many = Too many searches have come from your connection. Wait a minute, and search again.
closed = This page cannot give news of anybody just now. That says nothing about the person you are looking for. Try again in a few minutes.
