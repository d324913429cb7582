### The visitors' page and its poster. Every other file in this folder is a translation of this one.

language-name = English
language-choice = Language
translation-note = The Spanish, French and Arabic versions of this page are model-made: an AI model translated them, and no translator has checked them.

title = Tell the shelter
lead = Staff at the shelter read what you send. If they accept it, it goes to the other shelters, where families can find it.
urgent = If somebody needs help now, go to the staff. Do not wait for this page.

form-safe = I am safe
form-missing = Report somebody missing
form-sighting = I have seen somebody

required = (required)
your-name = Your full name
their-name = Their full name
name-if-known = Their name, if you know it
age = Age in years
age-hint = A guess will do. Write 0 for a baby.
your-age = Age in years
your-age-hint = A guess will do. If you give no age, or are a child, public screens do not say where you are. They tell your family to ask at the desk.
sex = Sex
choice-f = Female
choice-m = Male
choice-x = Other
choice-none = Not given
your-place = Where are you now?
last-seen = Where were they last seen?
seen-where = Where did you see them?
seen-as = How were they?
choice-alive = Alive
choice-injured = Injured
choice-dead = Dead
seen-day = On which day?
seen-day-hint = Leave this empty if it was just now.
looks = How can they be recognised?
looks-hint = A few words on clothes and marks.
relatives = Names of relatives
message = Message for your family
notes = Anything else
contact = How can staff reach you?
contact-hint = Your name, and a tent or a phone number. Only staff see this.
withhold-me = Keep me off public screens and printed lists
withhold-them = Keep this person off public screens and printed lists
send = Send to the shelter

outbox = Written on this phone
draft = Draft: not sent yet
draft-waits = It waits in this browser. It is sent when this page is open on the shelter’s Wi-Fi.
draft-busy = The shelter cannot take it just now. This page keeps trying. You can also go to the desk.
draft-refused = The shelter could not read it. Change it, and send it again.
draft-open = You are changing it below. It waits until you send it.
draft-unfinished = It is not finished, and is not being sent. Press Change, and then send it.
draft-elsewhere = It was on its way to another shelter, which may have it. It waits until you are back there, unless you send it here.
send-here = Send it here instead
change = Change
delete = Delete
delete-sure = Delete this draft?
received = Handed in to the shelter
received-next = Staff read it before anybody can find it. Ask at the desk for news.
received-kept = This phone keeps a copy until staff have read it. Open this page at the shelter again later, so that it can check.
received-elsewhere = That was another shelter. If it has closed, or you will not go back there, send it here.
late-change = Staff had already accepted an earlier version, which others may see. Go to the desk to have it corrected.
late-delete = Too late to delete
late-delete-next = Staff had already accepted it, and others may see it. Go to the desk to have it corrected or hidden.
out-of-range = Away from the shelter you can still write drafts here. Bookmark this page, and do not reload it while you are away. A private tab forgets its drafts when it is closed.

check-this = Please check this answer.
too-long = This is too long. Please shorten it.
name-or-looks = Give a name, or say how they can be recognised.
not-sent = That was not sent. Try again on the shelter’s Wi-Fi, or go to the desk.
cannot-keep = This browser cannot keep drafts, so leave this page open.

poster-title = Are you safe? Is somebody missing?
poster-steps = Join the shelter’s Wi-Fi, and scan this code with your phone’s camera. You need no app and no internet.
