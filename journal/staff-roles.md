# Roles for staff

## The problem

Every account could export everybody, erase a person, or set a colleague's password. Tokens had scopes, but a signed-in browser passed one `staff_only` layer and was never checked against them.

## One mechanism

| option | verdict |
| --- | --- |
| A `Role` type with its own layer on each group of routes | Two tables that must agree. A route that is added to the wrong group is open |
| A permission as an argument of `route()`, so that a missing one does not compile | Rights would be spread over seven routers in two crates, and the OpenAPI description could not read them |
| Roles are three of the scopes, and one table gives each route's permission | Chosen |

The table used to default to `Administer`. It now has no default: a route that it lacks is refused for everybody, so its author notices at the first try. The public's pages are in the table too, which let `staff_only` go.
`crates/cli/tests/cli/roles.rs` reads the routes out of the routers' sources, and walks each with the public, and with each role's cookie and token.

## Keeping a protected person's place from a volunteer

The first idea was to blank the place wherever it is printed. Reading the pages showed that the place leaks without being printed:

- *Narrow by place* keeps or drops her card.
- A roster is a place, so listing her, or counting her, tells it. So does "she is on this roster already" at a check-in.
- A record's id has its writer's device, and a guest's id has the roster. `/sighting?about=` and `/?link=` gave the name for an id.
- `?sent=` takes a guessable id, and showed "Checked in NAME" from a colleague's write.
- Somebody else's notes, relatives or place can name her.

So a volunteer has few routes, and those that show people drop whole persons in `pages/screened.rs`, before any filter. The rule is the kiosk's `Screen`. A volunteer's page for a person is a separate short one with no free text, so that a field which is added later stays hidden.

The first version screened only marks. An independent test imported a guest with the note "her husband is dangerous": the kiosk held her place back until somebody read that, but a volunteer was shown the place and not the note. Uncleared text now hides a person from volunteers too.

Unlike the kiosk, a search tells a volunteer that a caseworker is needed. Silence would have them tell a real family "no match". The price is that a volunteer can learn that a name is protected.

## A volunteer's password does not unlock the folder

Whoever unlocks it can run `drive` or `verify --in-clear`, and read everything. Twenty more passwords would also be twenty more for a thief to guess. The price is that a laptop which restarts at night waits for a caseworker. Its camp elects a phone as hub meanwhile.
