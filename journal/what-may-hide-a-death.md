# What may hide a death

The desk promises that no clock, report, check-out or date in a file hides a death of which its writer did not know.
A tester broke that in [four ways](bugs/death-hidden-by-a-writer-who-did-not-know.md). Two of them followed the documented rules for one device's writes and for stated times, so the rules contradicted the promise.

| option | outcome |
| --- | --- |
| Narrow the promise to clocks | Rejected. Lists are copied forward for days after a death, and the same list gave different answers at two desks |
| Add the exception to each branch of the comparison of times | Rejected without building it. That is how the bug arose: each new branch has to remember it |
| Only a writer who was shown a death may hide it | Rejected without building it. A Person Finder file has no record of what its writers saw, so a death that another fleet has corrected would come back at each import. A nurse who dates a sighting after a mistaken death is also real evidence |
| Order by time as before, and then ask once whether the later account may hide a death | Chosen |

`Order::may_hide` allows four kinds of later account:

- Its writer names the death itself in `follows`, or logged it in answer to the death. Knowledge through a third account does not count. If that third account really outdates the death, it hides the death by itself.
- A person has dated it after the death.
- It has no date, and was made later on the same device, with no list of what its form showed. If it has such a list and the death is not on it, the form may be older than the death.
- It is a later note on the same person of a Person Finder file.

Every other imported account, which `Timing::is_from_a_file` marks, stands beside the death.

That rule alone would leave a death at the weir and the morgue's later list both standing, with a note that their order is unknown. So a death also gives way to a later death, but only to one that stands itself. Otherwise an answer to the morgue's row would take the first death with it.

The 212 existing desk tests of news, imports and casework that were run passed unchanged, so none of them relied on a file hiding a death.
