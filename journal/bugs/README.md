# Bugs

Each file here says how a bug showed, its cause, its fix and its test. [Bugs from before commit `0d8df1a`](../bugs.md) are in one table.
1093 are fixed and 71 are open. A fix has been tried for 39 of the open ones, which are marked "tried" or "partly fixed".

## Open

- [A phone whose own records have outgrown its disk cannot read its edit of another](blind-edit-exception-is-wider.md) (tried)
- [Beyond fixed bounds, a past or a record can no longer be named exactly](bounds-on-exact-pasts.md) (tried)
- [A burst of text that does not compress is late to three disks on a slow radio](burst-outruns-a-slow-radio.md)
- [Writes stay unmarked when a crew and half the load move every day](busy-camps-writes-stay-unmarked.md)
- [Phones and vehicles drop fetched texts and logged editions without receipts](cached-copies-go-without-receipts.md) (partly fixed)
- [A change to a draft that 0.2.0 accepted is not called late](change-after-an-old-acceptance-is-not-late.md)
- [An erased guest's copy is shown again when its roster's camp changes](changed-camp-shows-an-erased-guests-copy.md)
- [A camp of 200 that loses its laptop under a backlog takes minutes to recover](crowd-loses-its-laptop-under-a-backlog.md) (partly fixed)
- [In a province of small, busy phones, one phone is still stale after 300 hours](crowded-province-leaves-a-phone-stale.md) (partly fixed)
- [A cut-off camp's names waited behind texts, and behind the valley's news](cut-off-camps-names-wait-behind-texts.md) (partly fixed)
- [Heavy damage can make a lone handheld hide its intact writes](damaged-state-hides-own-writes.md) (tried)
- [A note that came on a drive reached only the shelter that took the drive](drive-brings-a-note-to-one-shelter-only.md) (partly fixed)
- [A time that had lost its seconds made a new row](dropped-seconds-make-a-new-row.md) (partly fixed)
- [A partner keeps a marked person under the id of a report that had not arrived](early-link-is-never-withdrawn.md)
- [A shelter shows an edit alone, while the record's create is held back for a lost update](edit-is-shown-without-its-held-back-create.md)
- [A false claim can make a phone's copy of a busy record differ](false-claim-without-advice.md) (tried)
- [A modified program can make a write lasting with a false place](false-place-makes-a-write-lasting.md) (partly fixed)
- [The PFIF feed misses a link from a guest whose roster has not arrived](feed-misses-a-link-from-an-absent-guest.md)
- [The fleet's password and root key cannot be changed](fleet-password-cannot-be-changed.md)
- [A record from another district is proved by its writers only in part](foreign-record-is-proved-only-in-part.md)
- [With a forger in the camp, a write can be late to reach three disks](forger-delays-a-write.md)
- [In a full camp, a new write gets too few copies while spare ones have the room](full-camp-makes-too-few-copies.md) (partly fixed)
- [A shelter on a full drive hands nothing to a laptop behind NAT that is not a hub](full-drive-gives-nothing-to-a-peer-behind-nat.md) (partly fixed)
- [A camp of full phones could not find its own people](full-hub-forgets-its-camps-names.md) (partly fixed)
- [A phone that is full of its own records misses one small edit for good](full-phone-misses-one-small-edit.md) (not reproduced)
- [A full phone that only drives reach goes on showing an older version](full-phone-stays-stale-when-only-drives-come.md) (partly fixed)
- [A nearly full phone's write stays saved, though three devices have it](full-phones-write-stays-saved.md) (tried)
- [A repaired device on a full drive cannot catch up with its camp](full-repaired-device-cannot-catch-up.md) (tried)
- [A full truck refuses very small writes before they come to a sixteenth of its disk](full-truck-refuses-small-writes-early.md) (tried)
- [With one or two shelters, a full truck stops carrying though phones have room](full-truck-stops-though-phones-have-room.md) (partly fixed)
- [A modified hub can give its camp's phones false answers](hub-lies-to-its-camp.md)
- [A keeper that has pledged much of its disk refuses its own writes](keeper-has-no-room-for-its-own.md) (tried)
- [The lab cannot start devices of a release with an older store format](lab-cannot-start-an-older-store-format.md)
- [An amount that arrived after a recount was taken off it with no flag](late-amount-is-taken-off-a-recount.md) (partly fixed)
- [A lone phone cannot read a record that it edits long after showing it](lone-phone-has-let-go-of-what-it-edits.md) (tried)
- [At full size, a few steps still decode much of a log](long-steps-at-full-size.md)
- [A sighting's mark waits for a subject that its writer never showed](mark-waits-for-a-subject-that-was-never-shown.md)
- ["Pedro & Ana Ruiz" was given to whoever searched for the marked Ana Ruiz](marked-name-beside-a-sign.md) (partly fixed)
- [A device that joins at one camp and is set up at another labels its places with the first](moved-handheld-labels-places-with-its-first-camp.md) (partly fixed)
- [In `fork --migrate`, a phone calls a record that it has edited unavailable](moved-phone-cannot-read-what-it-edited.md)
- [A device answers nothing while it tries again at a repair that had no room](no-answers-during-a-repair-try.md)
- [No ruling undoes what a publisher and its witness have forged](no-ruling-undoes-a-forged-edition.md) (partly fixed)
- [One record that needs advice holds up all of a phone's others](one-record-that-needs-advice-holds-up-a-phone.md)
- [An outside judge takes a guest's spared note for a broken promise](outside-judge-of-spared-texts.md)
- [A lone phone shows its own sighting without the record that it is about](own-sighting-without-its-subject.md) (tried)
- [A phone with no copy of a record leaves a short value that an edit names](phone-with-no-copy-leaves-a-seen-value.md)
- [A phone with 100,000 writes of its own used 140 MB](phones-memory-grows-with-its-writes.md) (partly fixed)
- [Phones had not left a hung hub after 45 seconds](phones-stay-with-a-hung-hub.md)
- [A record took over 99 hours to be whole at three shelters](record-is-days-late-to-three-shelters.md) (not reproduced)
- [A relay keeps a forger's text](relay-keeps-a-false-text.md) (partly fixed)
- [A repaired device refuses an edit that sets an age](repaired-device-refuses-an-age.md) (tried)
- [A repaired device withholds every earlier record for one lost update](repaired-device-withholds-every-record.md) (tried)
- [A small phone that restarts on every trip never carries a segment that is larger than its room](restart-loses-what-is-carried-in-memory.md) (tried)
- [The same edits filled a phone hub at every pass, so others never crossed](same-edits-fill-a-hub-at-every-pass.md) (tried)
- [A phone's search times out behind its camp's summaries](search-times-out-behind-summaries.md)
- [An erasure mistakes whose marks a guest with a slash in their id has](slash-in-a-guests-id.md)
- [A small keeper with a large roster stays stale beside its laptop](small-keeper-with-a-large-roster-stays-stale.md)
- [A password that no account has passes for that of the account with its name](stale-password-passes-for-an-accounts.md)
- [An empty standby that only small phones dial never fills](standby-dialled-only-by-phones-stays-empty.md)
- [A phone showed a sighting, and called its subject unavailable](subject-is-unavailable-at-the-end-of-a-valley.md)
- [A text that was written together with another guest's is not destroyed](text-shared-with-another-guest-is-not-destroyed.md)
- [Asks for notes from afar kept texts in their camps](texts-stay-put-in-an-untidy-province.md) (partly fixed)
- [A title in a list of one or two columns becomes a person](title-in-a-narrow-list.md) (partly fixed)
- [An edit that a phone never showed can make a record that it just read unavailable](unshown-edit-ends-a-recent-lease.md) (partly fixed)
- [An upgrade with less capacity forgets recent retry keys](upgrade-with-less-capacity-forgets-recent-keys.md)
- [Vectors grow with every restart of a hub](vectors-grow-with-restarts.md) (tried)
- [A write stays on a truck once damage has taken its signature and the segment before it](whole-write-stays-on-a-damaged-truck.md) (partly fixed)
- [A search costs more the wider the roster that it hits](wide-roster-slows-its-searches.md)
- [A wiped laptop goes on refusing a session that had seen over about 250 writers](wiped-laptop-had-shown-too-many-writers.md)
- [A repaired device's new write can be shown before its own lost write](write-overtakes-its-writers-lost-write.md) (partly fixed)
- [Writes behind an update that is gone everywhere stay on the vehicle that has them](writes-behind-a-lost-update-stay-put.md) (partly fixed)

## Limits of the model

- [A handheld that has shown an update which no log has differs from the shelters](handheld-keeps-what-no-log-has.md)
- [A write is called lasting without a shelter that nobody has heard of](lasting-before-a-late-shelter-is-heard-of.md)
- [Marks hide strangers with like names](marks-hide-strangers-with-like-names.md)
- [A kiosk on an older image of its whole disk shows people who were marked since](older-disk-vouches-for-its-marks.md)
- [A stolen shelter can revoke every device](one-shelter-can-revoke-the-fleet.md)
- [A stranger with twenty addresses fills the tray](one-stranger-fills-the-tray.md)
- [A device that has lost its disk goes back if no peer in range remembers what it showed](past-that-no-peer-in-range-remembers.md)
- [After damage that erases its history, a device shows a new session less than its past](truncated-shelter-shows-older-than-its-past.md)
- [An upgrade turns command-line edits that were made in turn into disputes](upgrade-disputes-ordered-edits.md)
- [A wiped phone's receipt still counts](wiped-phones-receipt-still-counts.md)

## Shown not to be bugs

- [The check of 44 real devices counted a text that had died with its writer](chaos-counts-a-text-that-died.md)
- [A clock past the year 9999 makes every request panic](far-future-clock-panics.md)

## Fixed

- [One start with a fast clock left a certificate that was not valid yet](a-certificate-keeps-a-wrong-clocks-dates.md)
- [A volunteer's check-in revealed a protected person's place](a-check-in-reveals-a-protected-place.md)
- [A core on a full phone was counted as the third copy of a write](a-core-in-an-anchor-counted-as-a-third-copy.md)
- [A corrected alias was still a lead](a-corrected-alias-was-still-a-lead.md)
- [A death is dated at `left` or `seen`, though its row has a later date of death](a-date-of-death-is-ignored.md)
- [A stated day meant other hours in another time zone](a-day-differs-between-time-zones.md)
- [A doubt dropped the warning of a mark](a-doubt-dropped-the-warning-of-a-mark.md)
- [A visitor's draft lost its camp or its date, and could be accepted twice](a-draft-lost-its-camp-and-its-date.md)
- [A field's name closes every kiosk](a-fields-name-closes-every-kiosk.md)
- [On a full drive, protected people were shown while the log was only in memory](a-full-drive-loses-the-access-log.md)
- [A guessed age uncovered her other name](a-guessed-age-uncovered-her-other-name.md)
- [A receipt for a later position was counted as a whole copy of a segment](a-later-receipt-counted-as-a-whole-copy.md)
- [A list of people with a column "Deceased" is doubled or disputed after an upgrade](a-list-with-deaths-is-doubled-after-an-upgrade.md)
- [A guest who is listed as here gives way to a sighting from before the list](a-listed-guest-gives-way-to-an-older-sighting.md)
- [A long guest escaped age and sex](a-long-guest-escaped-age-and-sex.md)
- [A mark waited in the batch](a-mark-waited-in-the-batch.md)
- [The kiosk printed a marked name that was inside another person's name or place](a-marked-name-inside-another-entry.md)
- [A marked name left the desk in a note's place, a roster's place, a supply or free text](a-marked-name-leaves-in-another-field.md)
- [A pairing code outlasted a night's sleep](a-pairing-code-outlasts-a-sleep.md)
- [A phone forgot a report with many fields](a-phone-forgot-a-report-with-many-fields.md)
- [A rename before a link escaped the mark](a-rename-before-a-link-escaped-the-mark.md)
- [`web --host NAME:PORT` started, and refused everybody](a-site-refuses-its-own-name.md)
- [A laptop's sleep counted as no time](a-sleep-counts-as-no-time.md)
- [A guest's stay was taken for one moment](a-stay-is-taken-for-one-moment.md)
- [A truck indexed no names](a-truck-indexed-no-names.md)
- [Accepting or discarding a visitor's card changed whom its mark covered](a-visitors-mark-ends-with-its-card.md)
- [A visitor's "do not disclose" had no effect until its card was accepted](a-visitors-request-waited-with-its-card.md)
- [Leaving a change unfinished sends the report without its mark](abandoned-change-sends-an-unmarked-report.md)
- [A sheet that gains a column while it changes a plain note leaves the old note](added-column-strands-a-note.md)
- [An adult's age hid a child's date of birth](adult-age-hides-a-childs-birth.md)
- [A correction that two desks had both made turned the next into a dispute](agreeing-desks-make-a-dispute.md)
- [A mark that read as an amount was not in force](amount-on-a-lifted-mark.md)
- [An amount that was added to an age exposed a protected person](amount-on-an-age-exposes.md)
- [A hand-out was shown nowhere once its count had become text](amount-vanishes-under-a-text-count.md)
- [A stocktake that is written again can miss amounts that cancelled before the upgrade](amounts-that-cancelled-before-the-upgrade.md)
- [An export forgot a relinked sighting](an-export-forgot-a-relinked-sighting.md)
- [Of two confirmed men, a report kept only the dead one](an-id-chose-between-two-confirmed-men.md)
- [A sheet's injury is dated at the guest's arrival](an-injury-is-dated-at-arrival.md)
- [An upgrade kept the old indexes](an-upgrade-kept-the-old-indexes.md)
- [An upgraded phone lacks a departed guest](an-upgraded-phone-lacks-a-departed-guest.md)
- [The Android app gave the program settings that it reads differently](android-settings-mean-something-else.md)
- [A thief's annulled rulings made an honest backup refuse to restore](annulled-rulings-block-a-drive.md)
- [After an interrupted take, any other drive opened the kiosk](another-drive-ends-an-interrupted-take.md)
- [A sighting did not answer a report whose status had been edited](answer-misses-an-edited-report.md)
- [A sighting about a report never reached it](answer-to-a-report-is-never-shown.md)
- [A handheld passed off the answer to an altered search as complete](answer-to-another-search.md)
- [Relayed answers fill a phone, and block the road between districts](answers-meet-head-on.md)
- [Any device can make up a vehicle's passes](any-device-makes-up-passes.md)
- [A peer that never had a lost mark ended the doubt about it](any-peer-ends-a-doubt-about-marks.md)
- [A device that had had no news from others showed a count without its stranded hand-outs once any phone was in range](any-phone-ends-the-wait-for-a-stranded-edit.md)
- [Any vehicle ends a wiped laptop's wait, though its old receipt names more](any-vehicle-ends-a-wiped-laptops-wait.md)
- [Any handheld could bury a held-back write](any-write-poses-as-a-ruling.md)
- [An API client's edit lost a guest's check-in time](api-edit-loses-a-check-in-time.md)
- [A status and a place that API clients wrote apart were shown as one account](api-edits-mix-accounts.md)
- [A photo that came by the API kept the camera's position](api-photo-keeps-its-position.md)
- [An archive could not be written to exFAT by FUSE](archive-is-refused-on-exfat.md)
- [A shelter destroyed the only record of an erasure](archive-lacks-a-shelters-erasure.md)
- [An archive lacked a guest whose erasure was undone while it was written](archive-misses-a-guest-after-an-undo.md)
- [An archive got little over 1,000 texts a round](archive-needs-many-rounds.md)
- [A date of arrival disputed itself](arrival-date-disputes-itself.md)
- [Each phone that arrives in a camp has its hub seal several times](arriving-phones-make-tiny-segments.md)
- [A device with a backlog worked out its holders, answers and evictions again at every poll](backlog-is-weighed-again-at-every-poll.md)
- [After a repair, `fill` left out the writes behind the gap](backup-after-repair-leaves-out-strays.md)
- [After a restore, nobody watched for the waiting families](backup-lacks-standing-searches.md)
- [A backup under a leftover log showed a mixture of two states](backup-over-a-leftover-log.md)
- [Cut or misaligned files imported with no complaint](bad-files-import-clean.md)
- [A rejection was announced as "Possible match"](banner-calls-bad-news-a-match.md)
- [A bare name in a search is not counted as shown](bare-name-is-not-counted-as-shown.md)
- [Bed 012 was stored as 12](bed-loses-its-zero.md)
- [A move from bed 2.1 to 2.10 was dropped](bed-with-a-trailing-zero-is-dropped.md)
- [A birthplace was taken for the shelter](birthplace-is-taken-for-the-shelter.md)
- [A blind edit to a new record can read as unavailable when it could be partial](blind-edit-needlessly-unavailable.md)
- [A lone edit was shown as a version of its record](blind-edit-shown-as-version.md)
- [A phone cannot read its edit of a record that is held back](blind-edit-to-a-held-back-record.md)
- [A blind edit to a wiped device's new record can read as unavailable when it could be partial](blind-edit-to-a-wiped-devices-record.md)
- [A cookie, the history or another site betrayed a name](browser-betrays-a-name.md)
- [Upgrading the browser's database could erase an unsent report](browser-upgrade-erases-a-draft.md)
- [A burst on a crowded radio is late to its third disk when devices also fail](burst-on-a-crowded-radio-is-late.md)
- [After a flood, a count with many editors stayed stale on a phone](busy-count-stays-stale.md)
- [A busy record kept no false claim, so shelters differed](busy-record-forgets-a-false-claim.md)
- [A corrected camp moved a place that was written meanwhile](camp-edit-moves-a-concurrent-place.md)
- [A family in a camp with no laptop was never told of a guest whose name was corrected](camp-is-not-told-of-a-corrected-guest.md)
- [A family in a camp with no laptop was never told of a guest who had left](camp-is-not-told-of-a-departed-guest.md)
- [A camp's first laptop, or a group of its phones, takes the camp's name with it](camp-is-taken-to-be-with-its-first-laptop.md)
- [With two shelters, a camp's phones shared a truck's pass with their laptop](camp-of-two-shelters-shares-a-pass.md)
- [A camp that had only a sighting was not told of a death](camp-with-only-a-sighting-is-not-told.md)
- [A stolen device could not be revoked until it had been met](cannot-revoke-unmet-device.md)
- [A power cut after `enrol` lost the device's capacity](capacity-lost-with-the-power.md)
- [A device whose capacity was below what it held failed every request](capacity-lowered.md)
- [A careful edit erases a text that nobody read](careful-edit-erases-an-unread-text.md)
- [A carrier counts a phone as the holder of a segment that it only read](carrier-counts-a-phone-that-kept-nothing.md)
- [A modified carrier can have a write shown without its past](carrier-strips-a-writes-past.md)
- [A carrier's password unlocked a laptop, and was on no list](carriers-password-is-on-no-list.md)
- [After carrying on, an amount counts twice once its original turns up](carry-on-counts-an-amount-twice.md)
- [Carrying on drops a guest who had checked out](carry-on-drops-a-departed-guest.md)
- [Carrying on dropped the last copy of a large write](carry-on-drops-a-large-write.md)
- [Carrying on dropped a stocktake](carry-on-drops-a-stocktake.md)
- [Carrying on dropped the last copy of an amount](carry-on-drops-amounts.md)
- [Carrying on dropped a lost amount that the phone's own amount cancelled](carry-on-drops-an-amount-that-its-own-cancels.md)
- [Carrying on leaves out long values of records that the phone only read](carry-on-drops-text-that-was-only-read.md)
- [After carrying on, a roster whose place had been corrected stayed partial](carry-on-leaves-a-renamed-roster-partial.md)
- [Carrying on restored less by way of a vehicle](carry-on-restores-less-by-way-of-a-vehicle.md)
- [Carrying on brought back a guest's earlier stay](carry-on-revives-an-earlier-stay.md)
- [Carrying on brought back a death that had been corrected](carry-on-revives-corrected-values.md)
- [Carrying on left the phone's own stocktake stranded](carry-on-strands-an-own-stocktake.md)
- ["Catching up" outlasted any number of days switched off](catching-up-outlasts-days-switched-off.md)
- ["Catching up" never ended on a phone that was restarted every 15 minutes](catching-up-through-short-runs.md)
- [Changing one report erases another that is being typed](change-erases-another-draft.md)
- [A change to the whole person was not announced](change-of-the-whole-person-is-not-announced.md)
- [A form that was changed and sent again filed a second report](changed-form-files-a-second-report.md)
- [One changed note in 65,536 was ignored](changed-note-has-the-same-key.md)
- [Changing a marked card put its guest on the kiosk](changing-a-marked-card-discloses-its-guest.md)
- [On a patchy radio with lost disks, devices lacked their own writes](chaos-with-lost-disks.md)
- [A check-in did not warn of a waiting family](check-in-ignores-a-sighted-child.md)
- [A check-in, or a vehicle's report, set off no push](check-in-sets-off-no-push.md)
- [A check-in split twin rosters](check-in-splits-twin-rosters.md)
- [A check-out by the command line lost the time of the guest's check-in](check-out-command-forgets-when.md)
- [A check-out put a child's place on the kiosk, and brought back a corrected name](check-out-forgets-a-child.md)
- [A check-out at the command line, or one that was kept in a dispute, lost who the guest was](check-out-keeps-too-little.md)
- [A check-out left standing the value that it named as seen](check-out-leaves-what-it-saw.md)
- [A check-out put a found woman on the missing list](check-out-makes-the-found-missing.md)
- [A repeated check-out that got no answer said that there was no such guest](check-out-retry-hides-a-lost-answer.md)
- [A check-out by name failed when it was sent again with its key](check-out-retry-is-refused.md)
- [A check-out that was run again with the key from its error took a namesake](check-out-retry-takes-a-namesake.md)
- [A check-out by name took the wrong one of two namesakes](check-out-takes-the-wrong-namesake.md)
- [Checking a child out put her place on the kiosk](check-out-uncovers-a-namesake.md)
- [The checker allowed no answer for a blind edit that followed an unseen replacement](checker-allows-no-answer-after-an-unseen-replacement.md)
- [The checker demands a copy of a record that is held back](checker-demands-a-held-back-record.md)
- [The checker excused unknown updates, lost leases and missing subjects too widely](checker-excuses-too-much-order.md)
- [The checker did not count a bare name in a search as shown](checker-ignores-bare-names.md)
- [A wrong clock, or a correction, decided the latest news](clocks-decide-the-latest-news.md)
- [`edit` replaced news without a word](command-overwrites-unseen-news.md)
- [`release` and `check-out` of unknown ids exited 0, and a long item was listed as blank](commands-accept-unknown-ids.md)
- [At a repaired device, the command line could neither carry on nor edit](commands-refused-at-a-repaired-device.md)
- [A conditional number format made 22 months into 22 years](conditional-format-ages-an-infant.md)
- [A wrong clock at `fleet create` made right clocks suspect](coordinators-time-zone.md)
- [One phone's folder on two devices stopped the camp's other phones from reading](copied-folder-leaves-a-keeper-with-no-link.md)
- [Two copies of the key could disagree on a camp's number](copies-of-the-key-can-disagree-on-a-camp.md)
- [Two copies of the fleet's key gave two camps one number](copies-of-the-key-give-two-camps-one-number.md)
- [A lost copy was not made again for 8 hours, though empty trucks called](copy-is-not-made-again-for-8-hours.md)
- [A phone replaced a whole segment in transit by its core](core-replaces-a-whole-segment-in-transit.md)
- [An age that was filled in or corrected in a sheet doubled its guest](corrected-age-doubles-a-guest.md)
- [Correcting a form that was already saved dropped its date and its camp](corrected-form-drops-its-date-and-camp.md)
- [A check-in or a hand-out that was corrected and sent again was saved twice](corrected-form-was-saved-twice.md)
- [A file doubled its guests when its columns were chosen again](corrected-import-doubles-the-guests.md)
- [The kiosk gave a corrected place of disappearance as where somebody was](corrected-last-seen-goes-on-the-kiosk.md)
- [Respelling a place made a found person missing again at the importer](corrected-place-makes-the-found-missing.md)
- [A corrected place made a match only after a restart](corrected-place-raises-no-alert.md)
- [Correcting a unit or an item in an export doubled the stock](corrected-unit-doubles-stock.md)
- [A form that was corrected back to its first wording changed nothing](correcting-a-form-back-is-ignored.md)
- [A count that came to zero before the upgrade stayed unset at that device](count-of-zero-before-the-upgrade.md)
- [A count vanished if amounts cancelled after it was unset](count-vanishes-at-zero.md)
- [Bursts on a crowded radio were late more often once members could stand in for their hub](crowded-radio-is-worse-with-repeaters.md)
- [Importing a sheet again undid the work of the desk](csv-again-undoes-the-desks-work.md)
- [A copied row replaced the guest that it was copied from](csv-id-overrides-the-row.md)
- [Two guests of one name became one](csv-namesake-overwrites-a-guest.md)
- [One odd cell kept a guest off the roster](csv-odd-cell-drops-a-guest.md)
- [One camp's sheet overwrote the stock and guests of another](csv-overwrites-another-camps-place.md)
- [A stray quotation mark swallowed the rest of a sheet](csv-stray-quote-swallows-rows.md)
- [The next of kin was checked in, in place of the guest](csv-takes-the-wrong-column.md)
- [Of two rows for one supply, only the last was kept](csv-two-rows-for-one-item.md)
- [Columns that were not known vanished](csv-unknown-column-vanishes.md)
- [A sheet with CR line ends imported nothing](csv-with-cr-line-ends.md)
- [A volunteer's phone did not say that it had been cut off](cut-off-volunteer-is-not-told.md)
- [A fetched text started again whenever its link was cut](cut-thin-link-never-finishes-a-text.md)
- [The daily backup called a running laptop locked](daily-backup-calls-an-open-laptop-locked.md)
- [Damage to its cache makes a lone handheld hide its intact writes](damaged-cache-hides-own-writes.md)
- [An older backup of the desk passed for a damaged later one](damaged-desk-backup-called-whole.md)
- [One flipped bit in `device.key` locked away unsent writes](damaged-device-key.md)
- [A device that found damage just after it started refused requests for a second](damaged-device-refuses-for-a-second.md)
- [After losing its state, a phone showed its own edit as the version of a record](damaged-state-shows-a-lone-edit.md)
- [A device made a new store beneath an unmounted drive](data-drive-drops-out.md)
- ["Checked out 2027-01-04" checks the guest out today](date-in-a-status-is-dropped.md)
- [The kiosk gave the place of a child whose file had only a date of birth](date-of-birth-is-not-an-age.md)
- [A dated stocktake erased the hand-outs made since its date](dated-stocktake-erases-later-hand-outs.md)
- [A stocktake with a date could still replace a later count](dated-stocktake-replaces-a-later-count.md)
- [Dates in files were misread with no question](dates-in-files-misread.md)
- [Day zero checked a guest out](day-zero-checks-a-guest-out.md)
- [Sorting a list of the dead doubled them](dead-are-doubled-by-their-line.md)
- [A camp went without a hub for 90 seconds when its listed laptop died](dead-fixed-peer-stalls-the-camp.md)
- [Status was silent about links that were down](dead-link-is-not-in-status.md)
- [A phone trusted a dead link for five minutes](dead-link-is-trusted.md)
- [A silent name server held up the desk](dead-name-server-stalls-the-desk.md)
- [A death that was logged without knowing of a reunion was shown as a death](death-beats-an-unseen-reunion.md)
- [A death was hidden by news whose writer did not know of it](death-hidden-by-a-writer-who-did-not-know.md)
- [A death took an old sighting's date](death-keeps-the-old-date.md)
- [A guest whom a sheet called deceased was exported as alive](deceased-guest-is-alive.md)
- [A delivery lifts the flag from a revoked phone's amount](delivery-lifts-the-flag-from-a-revoked-amount.md)
- [A search from a report ignored its description](description-is-not-searched-for.md)
- [A desk on an old disk showed older news to a browser that had been closed, and to waiting families](desk-on-an-old-disk-shows-older-news.md)
- [`destroy-key` approved an empty store in place of a renamed one](destroy-key-approves-an-empty-store.md)
- [`destroy-key` destroyed the last readable copy of a report](destroy-key-takes-the-last-readable-copy.md)
- [Adding a detail to a place moved a child between camps](detail-of-a-place-moves-a-child.md)
- [Answered writes were lost when another program replaced the store's files](displaced-files-lose-answered-writes.md)
- [A stay whose check-out was in dispute answered a later report](disputed-check-out-answers-a-later-report.md)
- [A disputed check-out hid the death that came with it](disputed-check-out-hides-a-death.md)
- [A guest whose check-out was in dispute was exported as plainly there](disputed-check-out-is-exported-as-a-stay.md)
- [A disputed death counted as found](disputed-death-counts-as-found.md)
- [A dispute between dead and alive was shown and exported as dead](disputed-death-is-shown-as-a-death.md)
- [A guest's disputed death was shown as certain](disputed-death-of-a-guest-is-a-death.md)
- [A disputed match was announced as confirmed](disputed-match-is-called-confirmed.md)
- [Twin stocks that are both in dispute are listed and counted twice](disputed-twins-double-a-stock.md)
- [Dividing a fleet strands an answer that is on the road](division-strands-a-fetch.md)
- [A double click accepts two reports](double-click-accepts-two-reports.md)
- [One death was counted twice with no remark](doubled-row-has-no-remark.md)
- [The Drive page shows a doubtful fill as a success](doubtful-fill-is-shown-as-finished.md)
- [A visitor's draft that was accepted twice made two people](draft-accepted-twice-is-two-people.md)
- [A phone gave a drive's old writes new positions at every visit](drive-has-a-write-placed-at-every-visit.md)
- [Old passwords opened a folder after a drive had corrected its accounts](drive-leaves-old-passwords.md)
- [A drive left out the copies that a device only carried](drive-leaves-out-carried-copies.md)
- [A drive leaves out the reports in the tray](drive-leaves-out-the-tray.md)
- [A link on a drive destroyed the laptop's store](drive-link-overwrites-store.md)
- [A drive that was mounted as `floodline-drive` could not be taken under another name](drive-named-like-the-folder.md)
- [One odd file on a drive used all memory, or all of the drive](drive-odd-files.md)
- [Drives never ended the wait after a repair](drives-never-end-the-wait-after-a-repair.md)
- [A drone in a small fleet fills for good](drone-fills-for-good.md)
- [A small drone that keeps meeting a lagging truck brings its camp no news](drone-that-helps-a-truck-starves-its-camp.md)
- [A dropped core could free a write's second copy](dropped-core-frees-a-second-copy.md)
- [Text that an earlier release imported was not screened](earlier-imports-are-not-screened.md)
- [Another fleet's earlier roster export undid a later one](earlier-roster-export-undoes-a-later-one.md)
- [The edit form rewrote a place that had a line break](edit-form-rewrites-an-untouched-place.md)
- [A shelter asks only once for the rest of a record](edit-is-never-asked-for-again.md)
- [An edit to the id of an edit was acknowledged and shown nowhere](edit-to-an-updates-id.md)
- [A phone waits two minutes to read what it has edited](edit-waits-two-minutes.md)
- [An edit with no `seen` erases a text that has not arrived](edit-with-no-seen-erases-an-unread-text.md)
- [Editing an export put an injured guest on the kiosk](edited-export-heals-the-injured.md)
- [A carrier drops an edition, or a segment in memory, without proof of custody](edition-in-transit-dropped-without-custody.md)
- [Edits' text never crossed a camp with no laptop](edits-stop-at-a-camp-with-no-laptop.md)
- [Edits to records that do not exist filled other phones for good](edits-to-nothing-fill-phones.md)
- [A district with no camps was listed as never heard from](emptied-district-is-never-heard.md)
- [Filling in an empty field made a dispute with "Left empty"](empty-field-makes-a-false-dispute.md)
- [In a small fleet, an empty truck ended a repaired shelter's wait for its own edit](empty-truck-ends-the-wait-for-an-own-edit.md)
- [A truck that had been nowhere ended a repaired shelter's wait](empty-truck-ends-the-wait.md)
- [A lone phone cannot read the last of over 65 sightings, each about the one before](end-of-a-long-trail-is-unreadable-alone.md)
- [An ended search gave a protected woman's place with no warning](ended-search-gives-a-marked-place.md)
- [A failed `enrol` used up names](enrol-cannot-be-repeated.md)
- [Enrolment took an error for a camp](enrolment-takes-an-error-for-a-camp.md)
- [Enter on a tick box, a radio button or a date still sent the form](enter-on-a-tick-box-sends.md)
- [Enter sends "I am safe" before the choice of "do not disclose"](enter-sends-before-the-choice-of-a-mark.md)
- [Enter in the log of erasures undid one, and the log misreported undone erasures](enter-undoes-an-erasure.md)
- [An erased guest's row marked his namesake as dead](erased-guests-row-kills-a-namesake.md)
- [Erasing somebody lifted their mark, or changed what was said of other people](erased-reads-as-absent.md)
- [An erasure missed some of its person's entries, and hid some of other people's](erasure-covers-the-wrong-entries.md)
- [Erasing one match destroyed a family's search](erasure-destroys-a-familys-search.md)
- [An erasure hid held-back writes from the tools that recover them](erasure-hides-a-held-back-write-from-recovery.md)
- [A family was not told that its confirmed match had been erased](erasure-hides-a-retraction.md)
- [A message about an erased woman stayed on a namesake's entry](erasure-leaves-a-message.md)
- [An erasure destroyed a report that had been ruled to be somebody else's](erasure-takes-a-ruled-out-report.md)
- [An error became a camp or a surname](error-is-a-camp-or-a-surname.md)
- [A report that a destroyed camp had received was stuck on its phone](evacuated-phone-cannot-hand-in-again.md)
- [A newer PFIF export is left out after its shelter's fast clock is put right](export-after-a-clock-is-put-right.md)
- [After a shelter was put back from a backup, importers ignored its news](export-after-a-restore-is-ignored.md)
- [A cell that was corrected back in an export was ignored](export-corrected-back-is-ignored.md)
- [An export dropped a sex that was spelt out](export-drops-a-sex.md)
- [An export from an old disk gave somebody who had since been protected](export-goes-back-on-an-old-disk.md)
- [An export replaced the last one before it was on the disk](export-is-not-synced.md)
- [An export gave news of a protected person that came while it ran](export-misses-news-of-the-withheld.md)
- [An export names a marked woman as her child's relative](export-names-a-marked-relative.md)
- [A phone's export was empty, and exited with 0](export-on-a-phone-is-silently-empty.md)
- [An exported text stays on a truck that had carried its core](export-stays-on-a-truck-that-had-its-core.md)
- [An export with no token emptied the earlier file](export-with-no-token-empties-the-file.md)
- [An exported age came back as a date](exported-age-comes-back-as-a-date.md)
- [A vehicle that heard a camp before it could reach it wasted the pass](failed-dials-waste-the-pass.md)
- [A failed fill erased the desk's note of the last backup](failed-fill-hides-the-last-backup.md)
- [The desk's feed missed a write whose sync had failed](failed-sync-hides-a-change-from-the-desk.md)
- [A power cut took the writes acknowledged after a failed sync](failed-sync-then-power-cut.md)
- [A shelter that refused writes looked healthy](failing-shelter-looks-healthy.md)
- [False bundles fill a carrier's room for transit](false-bundles-fill-a-carrier.md)
- [A false marker made replicas differ on one version of a record](false-marker-makes-replicas-differ.md)
- [A modified program could make replicas differ by replacing a value that it never saw](false-replaces-makes-replicas-differ.md)
- [A sighting about a record that never arrives cannot be read without a laptop](false-subject-hides-a-sighting.md)
- [A family's fetch waits behind the shelters' own asks](family-fetch-waits-behind-completion.md)
- [A family name like the given name was cut](family-name-like-the-given-is-cut.md)
- [A far cell was blamed on size](far-cell-is-blamed-on-size.md)
- [Clocks that are over 14 hours apart misordered news](far-clocks-misorder-news.md)
- [Far names pushed out a local report](far-names-pushed-out-a-local-report.md)
- [Another district's roster travels at many times its size, and stalls the laptop](far-roster-outgrows-a-pass.md)
- [A route that falls far behind a camp of phones gets no more news through it](far-route-falls-behind-a-camp-of-phones.md)
- [A route that falls behind a camp of full phones gets no more news through it](far-route-falls-behind-full-phones.md)
- [A fast clock made a silent camp's news look fresh](fast-clock-freshens-a-silent-camp.md)
- [A fast clock showed the dead as alive](fast-clock-outranks-a-death.md)
- [Cause.** Exports were ordered by when they were made, and by the time of the person's last change, which was capped at the exporter's present time. Both fell when the clock was put right. We first concluded that no fix could tell this from a shelter that had gone back to a backup. That overlooked the records, which still have the wrong time.](fast-export-from-before-the-upgrade.md)
- [A sheet's row for a father replaced his child of the same name and bed](father-replaces-his-child.md)
- [Faulty hashtags were checked in](faulty-hashtags-are-a-guest.md)
- [A fetch from beyond a walker waited four days](fetch-finds-no-route-beyond-a-walker.md)
- [A fetch was lost if its phone restarted and had another hub](fetch-is-lost-at-a-restart.md)
- [A fetch could bring a subject that was larger than its stated limit](fetch-passes-its-stated-limit.md)
- [A fetched note outlived a final erasure](fetched-note-outlives-a-final-erasure.md)
- [A drive lacked acknowledged writes](fill-leaves-out-writes.md)
- [`fill` wrote over another shelter's backup](fill-overwrites-backups.md)
- [The first visitor to a desk with no account became staff](first-at-the-keyboard.md)
- [One flipped bit lost everything after the capacity had been raised](flipped-bit-after-more-capacity.md)
- [One phone's flood kept another's sighting off a pass](flood-takes-the-pass.md)
- [A live page moved the keyboard to another entry's button](focus-jumps-to-another-button.md)
- [A follower of the feed does not end with what its shelter shows](follower-misses-a-ruling.md)
- [A record that another district edited was never whole](foreign-edit-is-never-whole-in-a-tidy-run.md)
- [A forged session token disabled the desk](forged-session-cookie.md)
- [An edit erases a text that its device has forgotten was unread](forgotten-text-counts-as-read.md)
- [A form replaced a photo or a text that had not arrived](form-replaces-a-value-that-had-not-arrived.md)
- [A hub that was declared lost, and turned up, never had its fetches answered](found-hub-is-never-answered.md)
- [An imported person's card vanished when she was found](found-import-ends-a-search-in-silence.md)
- [A waiting family was not told when its own report was set to alive](found-on-her-report-alerts-nobody.md)
- [A phone that was declared lost does not say so](found-phone-is-not-told-it-was-declared-lost.md)
- [A phone that was declared lost, and turned up, stopped its camp's marks](found-phone-stops-custody.md)
- [A found woman seemed to be where she went missing](found-report-gives-the-old-place.md)
- [A late retry with a key of free text applies twice](free-text-key-applies-twice.md)
- [An edit to a fresh export is ignored after the desk has undone the same edit](fresh-export-is-taken-for-an-old-one.md)
- [News of a few seconds ago was called three days old](fresh-news-is-called-old.md)
- [A phone that was read on a full drive and then restarted said "catching up"](full-drive-and-restart-says-catching-up.md)
- [A device on a full drive forgot a revocation when it was restarted](full-drive-forgets-a-revocation.md)
- [A device on a full drive kept a revocation and forgot its annulment](full-drive-forgets-an-annulment.md)
- [A device on a full drive hands no writes on](full-drive-hands-no-writes-on.md)
- [A shelter on a full drive showed a person whom its own camp had marked](full-drive-kiosk-shows-a-marked-person.md)
- [Staff cannot sign in on a full drive](full-drive-locks-staff-out.md)
- [A full drive still failed the desk's pages and backups](full-drive-still-fails-the-desk.md)
- [A full drive stopped reads, searches and status](full-drive-stops-reads.md)
- [A token from a full drive hid a restore, and made a wiped phone catch up again](full-drive-token-names-no-moment.md)
- [A full hub whose cache was ahead of its log threw every pass away](full-hub-throws-every-pass-away.md)
- [A hub whose keepers were full answered no search](full-keepers-hold-back-every-search.md)
- [A camp whose keepers are full seals every write as a segment](full-keepers-make-tiny-segments.md)
- [A phone with no room for all its own records said "catching up" for good](full-phone-catches-up-for-good.md)
- [A full phone's writes stay saved where only drives come](full-phone-hears-of-no-mark-by-drive.md)
- [A nearly full phone waits for an edit that it never showed](full-phone-is-parked-by-an-unshown-edit.md)
- [A full phone's writes stayed saved, though three disks had them](full-phone-never-learns-its-positions.md)
- [A full phone kept the only copy of a lasting write, and never offered it again](full-phone-never-offers-a-lasting-write-again.md)
- [A full phone beside its laptop showed an old count as whole](full-phone-stale-count.md)
- [A full phone takes and evicts the same bundles for ever](full-phone-takes-what-it-evicts.md)
- [A damaged device on a full drive could not be told to carry on](full-repaired-device-cannot-carry-on.md)
- [After a repair, a full shelter could not read its own records](full-shelter-hides-own-records.md)
- [A full truck finds no third holder for a write with no long text](full-truck-keeps-writes-with-no-body.md)
- [A small truck that was full never caught up a wiped shelter](full-truck-never-catches-up-a-wiped-shelter.md)
- [A full drone went on showing an old version of its crew's record](full-vehicle-shows-a-stale-record.md)
- [A full phone between two districts carries 1 MB of text, and then none](full-walker-brings-back-no-receipts.md)
- [A full phone that is the only link between two shelters carries nothing](full-walker-carries-nothing.md)
- [A wiped phone that was full when it caught up never took its old records back](full-wiped-phone-never-takes-its-records-back.md)
- [A device on a full XFS drive answers nothing](full-xfs-drive-stops-a-device.md)
- [A GPX route had longitude 180](gpx-has-longitude-180.md)
- [Two groups that touched only at two phones took hours to find each other](groups-that-touch-at-two-phones-meet-late.md)
- [A phone whose records had grown was dropped at every join](grown-records-lock-a-phone-out.md)
- [A guessed date made a newer stocktake count as older](guessed-date-drops-a-stocktake.md)
- [A guest who came and went between two passes left no news](guest-between-two-passes-alerts-nobody.md)
- [Saving a guest's form erased a bed that it showed](guest-edit-drops-what-the-form-showed.md)
- [A guest was taken for the hashtags](guest-is-taken-for-the-hashtags.md)
- [A guest who left with no `left-as` is not known as a child, or found from another camp](guest-who-left-with-no-note.md)
- [A guest who left and came back on one day was not checked in again](guest-who-returns-that-day.md)
- [A family was not told that a confirmed match had been ruled out](half-a-verdict-swallows-an-alert.md)
- [A handheld took protection away by writing a date of birth](handheld-birth-date-lifts-protection.md)
- [A handheld that got no advice on a stand-in guessed](handheld-guesses-without-advice.md)
- [Any handheld could lift a mark or hide a report, and the kiosk believed a revoked one](handheld-lifts-a-mark.md)
- [A handheld uncovered a withheld person by editing her sighting](handheld-uncovers-a-namesake.md)
- [A truck with no disk space did not hand on a last copy](handover-leaves-out-carried-copies.md)
- [Columns such as "Consentimiento" and "Deceased" become notes unasked](headings-that-protect-become-notes.md)
- [A headquarters alone made a write lasting](headquarters-alone-makes-a-write-lasting.md)
- [A headquarters spoilt the ferry plan](headquarters-spoils-the-ferry-plan.md)
- [A headquarters never passed a text to another district for its lasting copies](headquarters-strands-a-small-districts-texts.md)
- [A held-back edit brought back a person whose erasure was final](held-back-edit-brings-back-an-erased-person.md)
- [A mark that was held back protected nobody](held-back-mark-protects-nobody.md)
- [Fetching old slices for a far route held up the devices that did it](helping-a-far-route-holds-up-the-helper.md)
- [A hidden row was imported with no remark](hidden-row-is-imported-unsaid.md)
- [A shelter with `hold_everything` locked out a phone that had a log](hold-everything-locked-out-a-phone.md)
- [A write lacks its lasting copies after a shelter is declared lost](hostile-world-730069.md)
- [A large record stays at two shelters after two losses](hostile-world-7320121.md)
- [A household's members became notes](household-members-become-notes.md)
- [Phones stayed with a hub that had hung](hub-hangs-with-its-beacon-on.md)
- [A hub left a parcel to a member that never heard a vehicle](hub-leaves-a-parcel-to-a-member-that-hears-no-vehicle.md)
- [A handheld hub takes back a record that was just read](hub-takes-back-what-was-just-read.md)
- [Idle connections to the desk kept phones from linking](idle-browsers-stop-links.md)
- ["Import as shown" wrote fewer rows than its plan](import-as-shown-drops-rows.md)
- ["Import as shown" dropped a mark of "do not disclose"](import-as-shown-drops-the-mark.md)
- [An import checked in again a guest who had left](import-checks-a-departed-guest-in-again.md)
- [A large import delayed other writes for seconds](import-delays-other-writes.md)
- ["Import as shown" could do something else](import-differs-from-the-plan-shown.md)
- [Another fleet took one account of a dispute for the truth](import-drops-a-dispute.md)
- [A rollback after an import went unnoticed](import-leaves-no-session.md)
- ["Import as shown" checks one plan and carries out another](import-plans-a-second-time.md)
- [An import put several guests' long notes in one text](import-shares-a-text-between-guests.md)
- [One long row took all of a device's memory](import-takes-all-memory.md)
- [An import said that it had marked a name that it could not decode](import-vouches-for-undecoded-text.md)
- [An imported report stayed missing although she was on a roster](imported-report-is-not-answered-by-a-stay.md)
- [An import assumed "alive and public" unless one column said otherwise](imports-assumed-alive-and-public.md)
- [An import can erase notes that its file never had](imports-erase-later-notes.md)
- [One interrupted `fill` made a drive look damaged for good](interrupted-fill-spoils-the-drive.md)
- [An interrupted import leaves departed and dead guests checked in](interrupted-import-leaves-the-dead-in-shelter.md)
- [An interrupted undo checked departed guests in for good](interrupted-undo-checks-guests-in.md)
- [`join --at` forgot the address](join-forgets-the-address.md)
- [Joining at a shelter on a full drive spent the code](join-on-a-full-drive-spends-the-code.md)
- [Joined words raise no alert](joined-words-raise-no-alert.md)
- [Joining a fleet of 30,000 took seconds of a phone's time](joining-a-large-fleet-is-slow.md)
- [A search with no report missed later news of its confirmed match](keep-looking-misses-later-news.md)
- [Settling a count absorbed a hand-out](keep-this-one-swallows-a-hand-out.md)
- [A keeper's core is counted as one of a write's three copies](keepers-core-counts-as-a-copy.md)
- [A place that staff kept took the rejected account's camp](kept-place-takes-the-rejected-camp.md)
- [A status that staff kept took the rejected account's date](kept-status-takes-the-rejected-date.md)
- [A kill made a shelter forget that an edit was an erased person's](kill-forgets-an-erased-persons-edit.md)
- [A killed `destroy-key` could not be repeated](killed-destroy-key-cannot-be-repeated.md)
- [A kill during the repair of a store that was over half full lost intact writes](killed-during-a-repair.md)
- [The kiosk sent a family to the place where she went missing](kiosk-gives-the-flooded-place.md)
- [The kiosk showed a stranger in place of the person sought](kiosk-hides-one-of-two-people.md)
- [The kiosk left people out without saying so](kiosk-stops-short-silently.md)
- [A rejected household was imported](kobo-rejected-household-is-imported.md)
- [The lab took a drive in for ever, and understated lateness](lab-takes-a-drive-for-ever.md)
- [A wiped laptop said "catching up" for good](laptop-catching-up-for-good.md)
- [A large camp that was cut off for four days left writes unmarked](large-cut-off-camp-stays-unmarked.md)
- [One large record makes a phone read-only](large-record-makes-a-phone-read-only.md)
- [A fetch of a record of over 1 MiB never ends](large-roster-is-never-fetched.md)
- [A large store served no reads while its repair had no room](large-store-waits-for-room-to-repair.md)
- [A large held-back write could not be written again](large-write-cannot-be-written-again.md)
- [A small store's last block was not mended if it was cut off](last-block-cut-off.md)
- [A phone ended the leases of last copies](last-copies-end-with-their-leases.md)
- [The phone that took a code's last place cannot repeat its join](last-place-cannot-repeat-its-join.md)
- [A write was called lasting at one shelter of three](lasting-at-one-of-three-shelters.md)
- [`late` blamed the contacts of lost vehicles, and short passes had shares of 1,600%](late-blames-a-lost-vehicle.md)
- [A later camp of phones stayed a bare number](late-camp-has-no-name.md)
- [Deleting a report that staff have accepted seems to work](late-deletion-seems-to-work.md)
- [A late request puts an earlier version of a draft in the tray](late-draft-joins-its-changed-version.md)
- [A repaired phone said "catching up" for as long as its records trickled in](late-listings-prolong-catching-up.md)
- [Late news that freed thousands of writes collapsed a camp](late-news-collapsed-a-camp.md)
- [Taking a later backup removed the alert for an undecided match](later-backup-takes-the-alert.md)
- [A camp that was added later was missing from status and from searches](later-camp-never-listed.md)
- [A truck's later pages had better hits](later-pages-have-better-hits.md)
- [Two copies of the fleet's key gave two later shelters the same range of volunteers' numbers](later-shelters-share-a-range.md)
- [A later sighting raised no alert, though a search found it](later-sighting-raises-no-alert.md)
- [After a take that left out a stolen laptop's writes, the kiosk gave a protected person's place](left-out-mark-opens-the-kiosk.md)
- [A PFIF note that was left out dropped its death](left-out-pfif-element-drops-its-death.md)
- [A row that was left out dropped its "do not disclose"](left-out-row-drops-its-mark.md)
- [Lifting a namesake's mark lifted the protected person's](lifting-one-mark-frees-another-person.md)
- [*Same person* silently left out a sighting that had been ruled out](link-leaves-out-a-ruled-out-sighting.md)
- [A command that changed the fleet's key replaced a link to it with a copy](linked-fleet-key-is-copied.md)
- [A linked sighting that was not on the device was passed over in silence](linked-news-that-is-not-here.md)
- [Linking two parents' reports did not tell the other camp](linked-reports-alert-nobody.md)
- [A phone listed a link, and later said that there was none](links-go-backward.md)
- [A link looked up while nothing crossed it](links-looked-up-while-nothing-crossed.md)
- [A list doubled when it was saved as a workbook](list-saved-as-a-workbook-doubles.md)
- [A list with no headings lost its first person](list-with-no-headings-loses-a-person.md)
- [A listed peer was dialled only if a hub heard its beacon](listed-peer-is-not-dialled.md)
- [A lone phone cannot read sightings that it has just listed](listed-records-lack-their-subjects.md)
- [The staff's lists did not say that news was held back, or that links were lacking](lists-do-not-say-what-they-lack.md)
- [Locking the desk left another tab's roster on the screen](lock-leaves-a-roster-on-screen.md)
- [The log of erasures called a guest's copy hidden while the kiosk showed it](log-calls-a-shown-copy-hidden.md)
- [A block of the log that was lost while the device ran was folded into the database](log-damaged-while-running.md)
- [A device read its whole log to look up one update](log-is-decoded-again-for-each-lookup.md)
- [A log that could not be written stopped the device](log-stops-the-device.md)
- [A lone laptop said that its writes were on other disks](lone-laptop-miscounts-only-here.md)
- [A lone title became a person, and the bed `#A/B` an error](lone-title-becomes-a-person.md)
- [The kiosk called a guest alive whose death was told in a long cell](long-death-is-alive.md)
- [A very long name broke its page](long-name-breaks-its-page.md)
- [A long outbox locked a second laptop out of its camp](long-outbox-locks-laptop-out.md)
- [A phone could never fetch a long record, and one try spoilt shorter ones](long-record-is-never-whole-on-a-phone.md)
- [Renumbering a long list doubled its people](long-row-numbers-double-people.md)
- [A phone showed a sighting and not the one that it was about](long-trail-hides-the-subject.md)
- [Long waits started again at every restart](long-waits-start-again-at-a-restart.md)
- [Replace All with a longer text erased hand-outs](longer-replacement-erases-hand-outs.md)
- [Damage took a write, and nothing said so](loss-goes-unsaid.md)
- [`lost+found` in the data folder stopped a device](lost-and-found.md)
- [A hand-out whose answer was lost counted twice](lost-answer-counts-twice.md)
- [One lost body hid every other value of its field](lost-body-hides-a-lasting-value.md)
- [One damaged row kept all of a laptop's later reports from leaving it](lost-certificate-silences-a-laptop.md)
- [A lost device still counted towards the disks that a write's past is on](lost-devices-anchor-still-counts.md)
- [After a lost disk, a device caught up without its own records](lost-disk-forgets-own-records.md)
- [`lost --restore` removed news that had arrived](lost-restore-removes-what-had-arrived.md)
- [A caseworker who unlocked a laptop with no store became its administrator](lost-store-promotes-a-caseworker.md)
- [Carrying on brought back a count that had been lowered and then cleared](lost-unset-brings-back-the-first-count.md)
- [Somebody with over 50 linked notes stayed on the list of the missing](many-notes-keep-the-found-missing.md)
- [A valley that had had many runs of hubs stopped marking writes](many-streams-stop-the-marks.md)
- [A workbook with many styles stopped a shelter](many-styles-stop-the-shelter.md)
- [A mark among many held-back writes did not count](mark-among-strays-does-not-count.md)
- [A mark made a second report](mark-makes-a-second-report.md)
- [A mark on one twin guest did not cover the other's corrected name](mark-misses-a-twins-new-name.md)
- [A mark on a guest who had left protected nobody, and invented a sighting](mark-on-a-departed-guest-covers-nobody.md)
- [A mark took a minute to reach a shelter that was in range](mark-waits-a-minute-in-range.md)
- [A mark that was made during an outage waited for the next routine seal](mark-waits-after-an-outage.md)
- [A marked name such as 佐々木 花子, or one in two scripts, was not found in a text](marked-name-in-an-unspaced-script.md)
- [A standing search never sent for its matches beyond the first ten](matches-beyond-ten-are-never-fetched.md)
- [A vehicle's large burst is late to its third disk through a repeater on a slow radio](megabyte-through-a-repeater-on-a-slow-radio.md)
- [Mending the log corrupted a sound database](mending-the-log-spoils-the-database.md)
- [A message that was sent before a link was never announced](message-before-the-link-is-silent.md)
- [A message was read in "South", and unread in "South camp"](message-is-read-and-unread.md)
- [One camp's receipt silenced a message in another](message-read-elsewhere-is-never-shown.md)
- [A token for metrics is given a protected person's name](metrics-token-names-a-protected-person.md)
- [The missing list did not say that a linked entry was absent](missing-list-hides-an-absent-link.md)
- [The list of the missing was wrong in both directions](missing-list-is-wrong.md)
- [More capacity forgets recent retry keys](more-capacity-forgets-recent-keys.md)
- [A draft that was sent to a second shelter made two people](moved-draft-makes-two-people.md)
- [A folder that had left its keystore was locked at every start](moved-folder-is-locked-at-every-start.md)
- [A shelter that changed district never asked for the rest of a record](moved-shelter-never-completes-a-record.md)
- [A stock that is moved beside the same item is taken for its twin](moved-stock-is-taken-for-a-twin.md)
- [A guest with no name became the title of every other row](nameless-row-becomes-a-title.md)
- [Names had no normal form](names-had-no-normal-form.md)
- [An import leaves out the namesake of a guest who has left](namesake-of-a-departed-guest-is-left-out.md)
- [Two namesakes were paired with each other's copies](namesakes-are-paired-crosswise.md)
- [Namesakes exposed a protected person](namesakes-expose-the-withheld.md)
- [A camp's network that dropped large packets kept a write on one disk, and nothing said so](narrow-mesh-keeps-a-write-on-one-disk.md)
- [A narrowed search denied a sighting](narrowed-search-denies-a-sighting.md)
- [A narrowed search missed a departed guest](narrowing-misses-a-departed-guest.md)
- [A date of Nepal's calendar kept a guest in](nepali-date-keeps-a-guest-in.md)
- [A photo inside a list or an object kept its position](nested-photo-keeps-its-position.md)
- [One deeply nested value stopped a shelter's searches and lists](nested-value-breaks-every-search.md)
- [A confirmed match's new date or camp was not announced](new-date-or-camp-is-no-news.md)
- [After a revocation, a new laptop needed the fleet's key at every take](new-laptop-needs-the-fleets-key-at-every-take.md)
- [A new map strands the texts of the camp that it moves](new-map-strands-texts.md)
- [The new page sent nothing to a shelter that had not been upgraded](new-page-at-an-old-shelter.md)
- [A report's new place was not announced](new-place-on-a-report-is-no-news.md)
- [Current Linux gave the service no keystore, and a hung one kept the device from starting](new-systemd-leaves-the-service-unprotected.md)
- [A new version of an imported person made her home her place](new-version-puts-her-home-on-the-kiosk.md)
- [A new volunteer took over a caseworker's account](new-volunteer-takes-over-an-account.md)
- [A newer error became a name](newer-error-is-a-name.md)
- [News stopped at a full phone where two routes meet](news-stops-at-a-full-phone-on-a-border.md)
- ["No consent" was read as consent](no-consent-is-consent.md)
- [A phone with no copy erased an unread text beside an amount, or in a place or a guest](no-copy-erases-a-long-place.md)
- [A shelter that could start no thread stopped when a truck came](no-new-thread-stops-the-shelter.md)
- [Just after a start, the desk says that it has no unread messages](no-unread-messages-just-after-a-start.md)
- ["Same person" overruled a concurrent "Not them"](not-them-is-overruled.md)
- [A note beside the table dropped its guest](note-beside-the-table-drops-a-guest.md)
- [Two numbered bodies became one](numbered-bodies-become-one.md)
- [Long numbers and one odd key came back changed](odd-numbers-come-back-changed.md)
- [ODK's keys became notes](odk-keys-become-notes.md)
- [ODK's blank status hid the form's own](odk-status-hides-the-forms-own.md)
- [A man who was known to be dead was offered as "In a shelter"](offered-match-hides-its-death.md)
- [Custodied writes were copied before only copies](old-copies-go-before-only-copies.md)
- [On an older disk, `take` kept a password that the drive knew was changed](old-disk-keeps-a-changed-password.md)
- [A fill relied on unsigned boxes, which a take refuses after a revocation](old-drive-is-not-made-whole.md)
- [An old copy of the fleet's key gave two shelters the same range of volunteers' numbers](old-key-gives-two-shelters-one-range.md)
- [After the upgrade, a sheet's old note can stand beside its new one](old-note-stands-beside-the-new.md)
- [An old register that was imported late buried a death](old-register-revives-the-dead.md)
- [A retry counts again once its key has been forgotten](old-retry-keys-are-forgotten.md)
- [Old slices for a wiped shelter took the room of a truck's crew](old-slices-take-the-crews-room.md)
- [A ruling doubled the writes that the first release had already written again](old-stand-ins-are-written-a-third-time.md)
- [Once 0.2.0 had taken a drive, its tray was never restored](old-take-forfeits-the-tray.md)
- [A token from nine restarts ago made a sound phone say "catching up"](old-token-makes-a-phone-catch-up.md)
- [An older copy of a file undid a later one](older-copy-undoes-a-later-one.md)
- [Taking two backups, older first, left an old password and a removed account in force](older-drive-first-keeps-old-staff.md)
- [An older copy of a data folder brought back a revoked token](older-folder-restores-a-revoked-token.md)
- [A kiosk on an older copy of its data folder showed people who were marked since](older-folder-vouches-for-its-marks.md)
- [A map from an older copy of the key made editions invalid](older-key-voids-editions.md)
- [A row that was left out for its old bed lost its note of an allergy](older-row-loses-its-notes.md)
- [An older sheet checked a guest out](older-sheet-checks-out.md)
- [An older copy of a store did not get its standing searches back](older-store-skips-the-desk.md)
- [The loss of a root page emptied a shelter](one-block-empties-a-shelter.md)
- [One accepted edit strands all of a device's later writes](one-edit-strands-later-writes.md)
- [A member that dialled a former repeater stops sending after 128 KB](one-end-waits-for-acknowledgements.md)
- [One failed read of the log lost every write in it](one-failed-read-of-the-log.md)
- [One failed read made a handheld rebuild a sound store](one-failed-read-rebuilds-the-store.md)
- [One failed `stat` deleted a sound store](one-failed-stat.md)
- [One long shared text hung an import](one-long-text-hangs-the-import.md)
- [One person with many sightings stalled the kiosk and the totals](one-persons-sightings-hang-the-desk.md)
- [One roster made a shelter run out of memory](one-roster-exhausts-shelter.md)
- [One start with a slow clock ended "catching up"](one-slow-boot-ends-catching-up.md)
- [A standing search for one word never alerted](one-word-search-never-alerts.md)
- [One long value stopped `revoke --undo-since` for good](one-write-blocks-the-undo.md)
- [Only JSON true counted as "do not disclose"](only-json-true-is-a-mark.md)
- [The writes of a fleet's only laptop stayed saved though they were on three disks](only-laptops-writes-stay-saved-among-districts.md)
- [A full phone's write stayed saved beside the only shelter of its fleet or district](only-shelters-word-is-never-confirmed.md)
- [An open page stayed on the screen after its reader had lost the right to it](open-page-outlasts-its-readers-right.md)
- [The OpenAPI description was inexact](openapi-is-inexact.md)
- [Ordinary stocktakes were refused, or made a dispute](ordinary-stocktakes-are-refused.md)
- [A write that has been written again stays saved on its writer](originals-stay-saved.md)
- [A repaired laptop's drives cannot be taken whole if bundles outlive their segment](orphan-bundles-close-kiosks.md)
- [A volunteer with the other spelling of a name cost an administrator his password](other-spelling-withdraws-a-password.md)
- [Others' edits stop a phone's own writes](others-edits-stop-a-phones-writes.md)
- [Other devices' rosters took the room for a phone's own writes](others-rosters-take-the-room-for-own-writes.md)
- [The desk's overlap of pages could skip all of a hub's hits](overlap-of-pages-skips-the-hubs-hits.md)
- [A busy camp ended a returning phone's cached copies](own-edit-unavailable.md)
- ["Unavailable here" did not give the id and age of each own edit](own-edits-have-no-ids-or-ages.md)
- [An export that came ahead of its records left a twin who was missing for good](own-export-ahead-of-the-truck.md)
- [A restored shelter's own export doubled other camps' stock and guests](own-export-doubles-other-camps.md)
- [A restored shelter's own export doubles its records when another camp brings them back](own-export-doubles-records-that-return.md)
- [An export that came ahead of its records doubled the guests and the stock](own-sheet-ahead-of-the-truck.md)
- [A shelter that had lost its disk could not load its own export](own-sheet-cannot-restore-a-lost-shelter.md)
- [A full phone stopped again and again after a repair](own-text-takes-the-room-of-parity.md)
- [After a lost disk, a phone's own text can stay pending though its hub has it](own-text-waits-half-an-hour.md)
- [A search never left a camp whose only link was one of its own phones](own-walker-carries-no-search.md)
- [A page break split twin stock](page-break-splits-twin-stock.md)
- [Pages left staff and relatives to guess](pages-leave-staff-to-guess.md)
- [A parked truck's fetch waits until it leaves and comes back](parked-truck-never-fetches.md)
- [A vehicle that stayed beside a shelter could not read a record that it had edited](parked-vehicle-never-gets-a-copy.md)
- [A parked vehicle's write stayed on too few disks while the camp's hub hung](parked-vehicle-writes-beside-a-hung-hub.md)
- [A count is in dispute if only some of the amounts in a lost sum turn up](part-of-a-lost-sum-turns-up.md)
- [A lone phone's partial record can become unavailable](partial-blind-edit-becomes-unavailable.md)
- [Parts of bundles jam a small truck, beside phones that have room](parts-of-bundles-jam-a-small-truck.md)
- [A phone drops a segment in transit that no shelter has](passed-over-segment-frees-a-copy-in-transit.md)
- [A desk that was left signed in gave away its account](password-changed-without-old.md)
- [An import dropped a death and a mark while an erasure was only ordered](pending-erasure-drops-a-death.md)
- [A column of Person Finder's CSV was not kept](person-finder-column-is-not-kept.md)
- [A Person Finder row that asks for "do not disclose" marks nobody](person-finder-refusal-marks-nobody.md)
- [A person was taken for the headings](person-is-taken-for-the-headings.md)
- [Corrections and verdicts never reached an importer](pfif-corrections-never-cross.md)
- [A PFIF file's encoding was not named](pfif-encoding-is-not-named.md)
- [An export gave "Alive" in place of notes that had not arrived](pfif-export-makes-up-absent-notes.md)
- [A disputed death was exported as a death](pfif-exports-a-disputed-death.md)
- [An export followed only one direct link](pfif-exports-the-found-as-missing.md)
- [The PFIF feed skipped people after a restore, and could not be paged](pfif-feed-skips-after-a-restore.md)
- [A system that followed the PFIF export went on showing a protected or erased person](pfif-follower-keeps-a-withdrawn-person.md)
- [An interrupted import left a found person missing for good](pfif-interrupted-import-stays-wrong.md)
- [A note's later status was dropped after a correction](pfif-later-status-is-dropped.md)
- [After an undo, a partner's desk listed a found person as missing](pfif-missing-note-is-never-withdrawn.md)
- [A sighting's new place never reached an importer](pfif-new-place-never-crosses.md)
- [A note that came again with later news stayed behind an older sighting](pfif-newer-note-stays-behind-an-old-sighting.md)
- [An older file put a withdrawn person back on the kiosk](pfif-older-file-revives-the-withdrawn.md)
- [An export left out relatives and "Unaccompanied"](pfif-omits-relatives.md)
- [A person's other names were dropped, or found nobody](pfif-other-names-are-not-found.md)
- [A retracted death came back from an older file, and a renamed person kept the old name](pfif-retracted-death-returns.md)
- [A retracted note returns if its person was withdrawn and has come back](pfif-retraction-of-a-withdrawn-person.md)
- [A reunited person was exported as being where she went missing](pfif-reunited-at-the-flooded-place.md)
- [A later export was taken for an older one](pfif-revised-goes-backward.md)
- [A second shelter ignored an imported person's id](pfif-second-shelter-ignores-the-id.md)
- [Somebody who was found was imported as missing](pfif-the-found-arrive-as-missing.md)
- [Two shelters that imported one file split each person in two](pfif-twin-imports-split-a-person.md)
- [A new version kept what its source had taken out](pfif-update-keeps-what-was-taken-out.md)
- [A new version of a person made them missing again](pfif-update-makes-the-found-missing.md)
- [A partner's desk ignored a withdrawal, because the person's version had fallen](pfif-version-falls.md)
- [An import hid the importer's own sighting](pfif-withdrawal-hides-the-importers-own-sighting.md)
- [A phone beside its laptop could not list 300 rosters](phone-cannot-list-rosters.md)
- [A phone counts its own amounts twice](phone-counts-its-own-amounts-twice.md)
- [A phone drops another district's summary that no shelter has](phone-drops-a-foreign-summary-that-no-shelter-has.md)
- [A phone's kiosk forgot a mark, or gave up on one](phone-kiosk-loses-a-mark.md)
- [A phone number lost its zero](phone-number-loses-its-zero.md)
- [A phone that could not hear the hub gave its writes to nobody](phone-out-of-the-hubs-range.md)
- [On a phone, `search --limit` stopped short of its limit](phone-search-stops-short-of-its-limit.md)
- [A phone that put its hub through ignored its budget](phone-that-puts-its-hub-through-has-no-budget.md)
- [A phone that died during a laptop's sleep was last heard "just now"](phone-that-went-in-a-sleep-was-just-heard.md)
- [The only phone with room stayed behind a repeater that had hung](phone-with-room-is-behind-a-hung-repeater.md)
- [A place was written without its status, and equal accounts were disputed](place-was-written-without-its-status.md)
- ["N/A" became a middle name](placeholder-becomes-a-middle-name.md)
- ["n/a" became a shelter and a camp](placeholder-is-a-shelter-and-a-camp.md)
- [Plain departures were refused](plain-departures-are-refused.md)
- [A planned departure with no year checked a guest out](planned-departure-checks-out.md)
- [A possible death in a row that was left out did not cover a later entry](possible-death-in-a-left-out-row-is-forgotten.md)
- [A wiped phone in a new district cannot release a lasting record](posted-phone-cannot-release.md)
- [A posted phone's status did not name the news that it waited for](posted-phone-is-not-told-what-it-awaits.md)
- [A posted phone's write is placed and published again](posted-phones-write-is-placed-twice.md)
- [A phone in a new district cannot give out its own text](posted-writer-cannot-give-its-text.md)
- [A prompt `release` freed no text](prompt-release-frees-no-text.md)
- [`protect` reported a protection that the folder did not have](protect-reports-what-it-did-not-do.md)
- ["Do not disclose" lapsed with no attacker](protection-is-narrower-than-matching.md)
- [A stolen publisher alone can hide an edition](publisher-alone-hides-an-edition.md)
- [About a hundred quick restarts ended a wiped phone's day of "catching up" in seconds](quick-restarts-end-the-wait-for-own-text.md)
- [A drive that two readmitted volunteers had filled was refused](readmitted-volunteers-accuse-each-other.md)
- [A repair took read errors for damage](reads-fail-during-a-repair.md)
- [A device called a record unavailable just after it had read it](record-just-read-becomes-unavailable.md)
- [Reading a record with over 8 MB of bodies dropped a phone's link](record-with-many-bodies-drops-the-link.md)
- [A stocktake had the phone's own earlier hand-out taken off it again](recount-takes-own-amount-off-again.md)
- [A recount has the amounts that its phone had shown taken off again](recount-takes-shown-amounts-off-again.md)
- [After a recount, part of a lost sum that turns up counts twice](recount-then-part-of-a-sum-counts-twice.md)
- [A drive that was filled again after damage restored no staff](refilled-drive-restores-no-staff.md)
- [A report form that failed after its write was written again](refused-report-is-written-twice.md)
- [A text that every neighbour had refused stayed on one disk after they had made room](refused-second-copy-is-never-offered-again.md)
- [A refused `--undo-since` did not say that the device had been revoked](refused-undoing-hides-the-revocation.md)
- [A register checked out a guest who had come back](register-checks-out-a-returned-guest.md)
- [A rejected death left its place behind](rejected-death-leaves-its-morgue.md)
- [A body that the family had rejected stayed her headline](rejected-death-stays-the-headline.md)
- [A phone between two carriers lost notes](relay-loses-notes.md)
- [After a wipe, a phone released a report that was never custodied](release-after-a-wipe.md)
- [A released subject is kept for good](release-of-a-subject-never-takes-effect.md)
- [Releasing a long trail crashes a phone at every start](released-trail-crashes-a-phone.md)
- [A reload loses a visitor's unsent report](reload-loses-an-unsent-report.md)
- [A full handheld hub could make a copy that lacked an edit](remade-copy-lacks-a-passed-over-edit.md)
- [A phone with no copy could still give a wrong count that stood alone](remembered-count-gives-a-lone-wrong-count.md)
- [After a repair, `take` brought back a removed account](removed-staff-return-after-a-repair.md)
- [A removed volunteer became an administrator](removed-volunteer-becomes-administrator.md)
- [`take` passed over boxes that a copy had renamed](renamed-boxes-are-not-taken.md)
- [Renaming a stock or a place shows its twin](renamed-stock-shows-its-twin.md)
- [Renaming a row that two shelters imported under an earlier release lists it twice](renaming-parts-twins-from-an-earlier-release.md)
- [Renumbering doubled names with no space](renumbered-list-doubles-spaceless-names.md)
- [A repair as root locked the service out](repair-as-root-locks-the-service-out.md)
- [A repair deleted intact last copies, and reported no loss](repair-deletes-carried-copies.md)
- [After a repair, a handheld no longer kept the records that it had written](repair-drops-own-records.md)
- [A repair forgot what staff had sent for](repair-forgets-a-fetch.md)
- [A repair forgot certificates and revocations](repair-forgets-the-roll.md)
- [After a repair, a lone handheld showed none of its intact writes](repair-hides-own-records.md)
- [A repair or a restore showed somebody whose mark it lacked](repair-lifts-a-mark.md)
- [An unfinished repair stopped if both its lists of moves were destroyed](repair-loses-both-lists-of-moves.md)
- [Repairing a large store that was over half full threw most of it away](repair-of-a-large-store.md)
- [One lost block stopped a shelter whose drive was over half full](repair-on-a-tight-drive.md)
- [After a repair, any visitor could become staff](repair-opens-the-desk.md)
- [A repaired phone marks its old stand-ins a second time](repair-repeats-a-late-marker.md)
- [A repair showed an erased person again](repair-shows-an-erased-person.md)
- [A device with no room for its repair serves no reads](repair-without-room-serves-no-reads.md)
- [After a repair that had waited for room, a phone's new writes were held back](repair-without-room-strands-new-writes.md)
- [A repaired device can show a new session an older version once it has stopped waiting](repaired-device-stops-waiting.md)
- [A repaired drone dropped a copy that phones had counted on](repaired-drone-drops-what-it-pledged.md)
- [A repaired keeper showed a new session an older version of another device's record](repaired-keeper-shows-an-older-version.md)
- [A repaired shelter's kiosk showed people whom it had been hiding](repaired-kiosk-tells-too-much.md)
- [A repaired laptop's kiosk stayed shut after a truck had brought everything back](repaired-kiosk-waits-for-a-second-truck.md)
- [A stocktake at a repaired laptop had an earlier hand-out taken off again](repaired-laptop-takes-a-hand-out-twice.md)
- [After a repair that lost a write, a laptop's drives cannot be taken whole](repaired-laptops-drives-close-kiosks.md)
- [A repaired phone showed a new session an older count for a moment](repaired-phone-beside-its-hub-shows-an-older-count.md)
- [A nearly full phone said "catching up" for ever after a repair](repaired-phone-has-no-room-to-catch-up.md)
- [A repaired phone showed an older count as whole, though it had the later write](repaired-phone-shows-an-older-count.md)
- [A repaired phone showed a new session an older version at another camp](repaired-phone-shows-an-older-version-at-another-camp.md)
- [A repaired shelter's search gave a name that it had shown corrected](repaired-search-gives-old-names.md)
- [One earlier record with a like name made a repaired shelter refuse a whole search](repaired-shelter-cannot-find-its-new-records.md)
- [A shelter that had lost one of its own writes hid the reports that its camp made afterwards](repaired-shelter-hides-new-reports.md)
- [A repaired shelter's new writes do not depend on what the damage took](repaired-shelters-write-forgets-its-past.md)
- [A repaired vehicle never again showed its edit of a record that had yet to reach it](repaired-vehicle-hides-its-edits-for-good.md)
- [Repeated headings became people](repeated-headings-become-people.md)
- [Repeating `revoke` used up a shelter's rulings on a device](repeated-revoke-uses-up-its-rounds.md)
- [A repeated `take` restores no staff accounts](repeated-take-restores-no-staff.md)
- [Every holder of a waiting write places it, and new names wait behind the repeats](repeats-fill-the-passes.md)
- [A word that was replaced all through an export was ignored](replace-all-hides-an-edit.md)
- [A record grows for ever with plain edits](replaced-notes-pile-up.md)
- [A value that was written again and then replaced came back with its original](replaced-stand-in-comes-back.md)
- [A device that had shown nothing called its own lone edit unavailable](replaced-text-counts-as-shown.md)
- [A reply alerted nobody](reply-alerts-nobody.md)
- [A report that was filed after a death outranked it](report-outranks-a-death.md)
- [A rescue made a phone drop the last copies of shown reports](rescue-drops-last-copies.md)
- [A phone's rescue had to cross in one piece, at the end of a pass](rescue-never-fits-in-a-pass.md)
- [A vehicle could decode 24 MB of its log in one step for one stale phone](rescue-reads-the-log-in-one-step.md)
- [A correction from a resent form erased a colleague's edit](resent-form-erases-a-colleagues-edit.md)
- [A report that is deleted and sent again never reaches the tray](resent-report-keeps-a-withdrawn-key.md)
- [A restart silently ended an open search](restart-empties-an-open-search.md)
- [A restart forgets which records were read last](restart-forgets-the-last-read.md)
- [A shelter that stopped just after a message arrived never announced it](restart-forgets-to-announce-a-message.md)
- [A sighting's subject was never asked for again after a restart](restart-forgets-to-ask-for-a-subject.md)
- [A restart undid a sign-out that was made on a full drive](restart-undoes-a-sign-out.md)
- [An amount on an age that had been unset passed for the unsetting device's word](restarted-count-hides-its-amounts.md)
- [A phone that restarts between passes never hands over a lost neighbour's sighting](restarts-strand-a-second-copy.md)
- [A restore or a repair lost the positions that staff had set](restore-drops-positions.md)
- [A restore dropped the texts that were fetched before the fleet was divided](restore-drops-texts-from-before-the-division.md)
- [`lost --restore` erased a lasting text](restore-erases-lasting-text.md)
- [What came from a drive was not copied on](restore-makes-no-copies.md)
- [A restore left out texts that had fitted before](restore-refuses-what-fitted.md)
- [A restore reopens a search that staff had stopped](restore-reopens-a-stopped-search.md)
- [An older drive stopped a search, and the latest did not start it again](restore-stops-a-live-search.md)
- [`lost --restore` sent for only 256 texts, and said that it had sent for all](restore-stops-at-256-texts.md)
- [`lost --restore` took a thin link for a vehicle](restore-takes-a-thin-link-for-a-vehicle.md)
- [A handheld's expiry that had been put back could pass for a shelter's](restored-expiry-passes-for-a-shelters.md)
- [Words that had waited in their form were dated today](restored-form-is-dated-today.md)
- [A full phone that is alone says "catching up" for days after a restore](restored-full-phone-catches-up-for-days.md)
- [A restored laptop showed another district's count older than it had shown it](restored-laptop-shows-older-far-news.md)
- [A kiosk stayed shut after a truck had restored its whole log](restored-log-leaves-the-kiosk-shut.md)
- [A restored phone's amount drops out of other devices' pasts](restored-phones-amount-drops-out-of-pasts.md)
- [A restored shelter says that it did not make its own writes](restored-shelter-disowns-its-writes.md)
- [A restart made a restored shelter forget that it was behind, and nothing else could](restored-shelter-forgets-that-it-is-behind.md)
- [A shelter that had lost its store gave a volunteer's number out again](restored-shelter-gives-a-number-twice.md)
- [A restored shelter refused every request](restored-shelter-is-mute.md)
- [Status called a restored write safe, though no other device had it](restored-write-is-called-safe.md)
- [A restored laptop called custodied writes uncustodied for hours](restored-writes-are-called-unsafe-for-hours.md)
- [A cut transfer could be finished only from identical compressed bytes](resumed-load-assumes-identical-bytes.md)
- [The same command with the same key is refused](retried-edit-is-called-different.md)
- [A write that had been made was refused when it was sent again during an erasure](retry-is-refused-during-an-erasure.md)
- [A retry was told that a lost write existed](retry-of-a-lost-write.md)
- [A guest who had come back was not checked in](returned-guest-is-not-checked-in.md)
- [A full phone kept a lease that it had returned, and never updated it again](returned-lease-is-kept-and-goes-stale.md)
- [A returning crowd stalled a camp's keepers, and a keeper's sighting was lost with its phone](returning-crowd-stalls-the-keepers.md)
- [One phone that returned after days stopped its laptop](returning-phone-stops-its-laptop.md)
- [Taking back "reunited" put a found woman on the missing list](reunited-cannot-be-undone.md)
- [A different write with a used key was answered as a success](reused-key-drops-a-write.md)
- [Fix.** An import no longer copies the expiry. A note is hidden, when it is read, if the person whom its file put it under has expired. The copies that earlier releases wrote are ignored.](revived-person-loses-her-notes.md)
- [A stolen shelter could end the fleet for good](revocation-cannot-be-undone.md)
- [A revocation at a restored laptop was voided by an old annulment](revoke-after-a-restore-is-void.md)
- [After 32 repeats, a revocation made no new ruling](revoke-after-many-repeats-does-nothing.md)
- [Revoking a shelter brought back the people whose withdrawal it had imported](revoke-brings-back-the-expired.md)
- [Revoking a shelter did not name the volunteers that it had readmitted](revoke-cuts-off-unnamed.md)
- [The new command line could not revoke at a device that had not been restarted](revoke-fails-at-an-older-device.md)
- [`revoke 003` revoked the phone called 002](revoke-hits-another-device.md)
- [Revoking a shelter moved the places that it had put back](revoke-moves-restored-places.md)
- [A revoked device's amounts were not flagged on a record with over 1,024 editors](revoked-amounts-among-many-editors.md)
- [A revoked phone's hand-outs and removals were not flagged](revoked-amounts-not-flagged.md)
- [A revoked device still wrote and ruled through a drive](revoked-device-acts-by-drive.md)
- [A revoked device could read drives that were filled later](revoked-device-reads-later-drive.md)
- [A revoked laptop kept its members when only phones were in range of each other](revoked-hub-is-heard-only-through-its-members.md)
- [A full phone showed a laptop's edit that no shelter could ever get](revoked-laptops-edit-stays-on-a-full-phone.md)
- [A revoked phone's sighting had no flag on cards or in exports](revoked-sighting-is-unflagged.md)
- [Revoking a laptop silenced phones that were never revoked](revoking-a-laptop-silences-other-phones.md)
- [Revoking a shelter took its camps off the map, and published the people whom it had made expire](revoking-a-shelter-drops-its-positions.md)
- [Revoking two vouchers flagged genuine reports, even where they were written](revoking-two-vouchers-flags-genuine-reports.md)
- [The right passphrase was refused](right-passphrase-is-refused.md)
- [A phone that is under half full takes no third copy](room-set-aside-takes-no-third-copy.md)
- [Another fleet's newest roster export was refused after a restore](roster-export-after-a-restore-is-refused.md)
- [An earlier roster export can undo a later one after a restore or a fast clock](roster-exports-in-the-wrong-order.md)
- [Pages that list guests took time in proportion to the square of a roster](roster-pages-are-quadratic.md)
- [A count of zero vanished when its amounts were written again](ruled-amounts-after-an-unset-vanish.md)
- [After a ruling, two shelters showed different counts for one version](ruled-amounts-diverge.md)
- [A stocktake that was written again gave a count that nobody had made](ruled-stocktake-is-wrong.md)
- [A stocktake on a roster that was written again took amounts that cancelled for none](ruled-stocktake-on-a-roster.md)
- [A stocktake whose earlier amounts came to zero was written again with a wrong count](ruled-stocktake-with-amounts-that-cancel.md)
- [An unset that was written again swallowed an amount that its writer had not seen](ruled-unset-swallows-an-amount.md)
- [A record that was written again stayed partial at a device that took it before its upgrade](ruling-before-the-upgrade-stays-partial.md)
- [A ruling doubles an unmarked stand-in whose writer has not been upgraded](ruling-before-the-writer-is-upgraded.md)
- [A ruling broke "same person" links](ruling-breaks-links.md)
- [An expiry that was written again no longer hid its record](ruling-drops-an-expiry.md)
- [A ruling gave a revoked phone's writes a shelter's authority](ruling-launders-a-revoked-phone.md)
- [After a ruling, the desk could not tell which news was the latest](ruling-loses-the-order-of-news.md)
- [After a shelter's ruling, a phone's own sighting turned partial on that phone](ruling-makes-own-text-pending.md)
- [A ruling wrote a correction before what it corrected](ruling-writes-two-phones-in-the-wrong-order.md)
- [In rare cases a record could not tell what a stand-in rests on](rulings-rest-on-sums-and-latest-runs.md)
- [An old copy of the fleet's key gave two phones one number](safe-copy-of-key-splits-valley.md)
- [The form does not say that a visitor with no age is given no place](safe-visitor-with-no-age-is-not-placed.md)
- [A salvaged segment is not taken back on a disk with less free room than its size](salvaged-segment-needs-room.md)
- [The same sheet, imported again, settled a dispute over its count](same-sheet-again-resets-a-disputed-count.md)
- [A sampled history counts updates where it should name them](sample-miscounts-a-past.md)
- [`search` said "on a roster" of a guest whose check-out was in dispute](search-command-hides-a-check-out.md)
- [An age of "15-25" was shown as "15 years old"](search-gives-a-range-as-its-lowest.md)
- [A search did not say that it had stopped short](search-hides-the-rest.md)
- [A lone phone could not read hits that it had just shown](search-hits-unreadable-alone.md)
- [A search that was to be sent out never went](search-is-never-sent-out.md)
- [A search brought back a corrected name, or a guest who had left](search-lists-a-corrected-name.md)
- [A search missed a person behind namesakes who had checked out](search-misses-behind-old-namesakes.md)
- [Out of range, a search missed a person whom the phone could still read](search-misses-what-it-showed.md)
- [With no laptop, a search's pages never got past the first](search-pages-never-advance.md)
- [The pages of a search gave each match twice in a camp with no laptop](search-pages-repeat.md)
- [Search pages skipped a namesake](search-pages-skipped-a-namesake.md)
- [A field given twice lost one of its values](second-add-drops-the-first.md)
- [A passing drone makes a phone drop a second copy that is not custodied](second-copy-dropped-below-the-floor.md)
- [A second copy erases a keeper's index](second-copy-erases-a-keepers-names.md)
- [A second copy is never handed over again once the truck that took it is destroyed](second-copy-waits-for-a-destroyed-truck.md)
- [Two counts of one item that were added apart looked like two stocks](second-count-apart-is-not-flagged.md)
- [A second damage during an unfinished repair stops it](second-damage-stops-a-repair.md)
- [With laptops in only one or two camps, a record ended whole at fewer than three of them](second-laptops-never-get-the-text.md)
- [A fixed link was not used if its laptop was not the hub](second-laptops-peer-is-unused.md)
- ["Second name" became a note](second-name-hides-the-guest.md)
- [A second repair waits for a write that the first knew to be gone](second-repair-waits-for-a-write-that-is-gone.md)
- [A second sheet's blank column of notes erased a note with a heading](second-sheet-erases-a-headed-note.md)
- [A second sheet's blank column of notes erases a note with no heading](second-sheet-erases-a-plain-note.md)
- [A register's second stay is merged with the first, or swapped with it](second-stay-is-confused-with-the-first.md)
- [When one truck left in the middle of a transfer, a second with the same text did not finish it](second-truck-does-not-finish-a-transfer.md)
- [A phone that lost its disk twice showed its own text as pending](second-wipe-forgets-the-session-wrote.md)
- [A section's title was reported missing](section-title-is-reported-missing.md)
- [An edit replaced a value that its writer had never seen](seen-overwrites-an-unseen-value.md)
- [A phone that had sent anything could not open the page out of range](sending-evicts-the-offline-page.md)
- [A search that was said to be sent out was lost when the hub changed](sent-out-search-goes-with-its-hub.md)
- [A search that was sent out never came back](sent-out-search-is-crowded-out.md)
- [A serial number from 1904 made a child an adult](serial-from-1904-exposes-a-child.md)
- [The service user's session was not kept](service-user-has-no-session.md)
- [A place that was kept in a dispute was told as where she was last seen](settled-place-is-not-where-she-is.md)
- [Settling a dispute at the command line made old news the latest](settling-by-command-makes-news.md)
- [Settling a dispute could erase a text that was still on its way](settling-erases-an-unread-text.md)
- [Settling an old dispute made it the latest news](settling-makes-old-news-the-latest.md)
- [Settling a count split twin stock](settling-splits-twin-stock.md)
- [A row was called already here although its guest had not arrived](sheet-at-a-shelter-that-lacks-its-guest.md)
- [A sheet cannot clear its own note after another sheet's blank column](sheet-cannot-clear-its-note.md)
- [A sheet's column replaces a note with its heading that staff added before the upgrade](sheet-erases-a-note-from-before-the-upgrade.md)
- [An undated stocktake from before the upgrade replaces later changes, once](sheet-from-before-the-upgrade.md)
- [A sheet did not replace its own notes](sheet-keeps-its-own-replaced-notes.md)
- [A sheet's "do not disclose" was ignored](sheet-mark-is-ignored.md)
- [A sheet's later death or injury was outranked by earlier sightings](sheets-death-is-dated-at-the-check-out.md)
- [Sheets took a disputed or absent value for a plain one](sheets-hide-disputes-and-pending-values.md)
- [A sheet erased notes that it never had](sheets-still-erase-added-notes.md)
- [Sheets still undid the desk's work in five ways](sheets-still-undo-the-desk.md)
- [A shelter that is 71% full drops the texts that it had fetched](shelter-evicts-fetched-text.md)
- [A shelter dropped accepted fetches in silence](shelter-forgets-fetches.md)
- [A time with GMT+3 was not read](short-offset-is-not-a-date.md)
- [What a phone showed while its drive was full dropped out of its past](shown-on-a-full-drive-is-forgotten.md)
- [A district that a map leaves with two camps keeps its texts at two shelters](shrunken-district-keeps-two-copies.md)
- [A sighting after a check-out was taken to be before it](sighting-after-a-check-out-is-ranked-before-it.md)
- [A sighting buried another shelter's status, which its writer had never seen](sighting-buries-an-unseen-status.md)
- [After a restart, an open page logged a sighting of nobody](sighting-loses-its-person-in-a-restart.md)
- [A sighting about an expired person stayed on the kiosk](sighting-outlives-its-expired-person.md)
- [A sighting waited for a lost update if its phone had shown over 256 writers](sighting-waits-after-reading-many-writers.md)
- [A sighting waited for a lost update that its phone never showed](sighting-waits-for-unrelated-loss.md)
- [A small truck's fetch of a sighting about a large roster never ends](sighting-with-a-large-subject-is-never-fetched.md)
- [Sightings did not get through, though radio links could carry them](sightings-stop-at-the-edge-of-a-camp.md)
- [A signature became a guest](signature-line-is-a-guest.md)
- [An earlier program destroyed the writes in a newer folder](signed-pasts-kept-the-old-format-number.md)
- [Camps that fell silent together raised no alert, and one that never reported had no metric](silent-camps-raise-no-alert.md)
- ["North bank=skip" skips another row, against that row's own answer](skip-overrides-another-rows-answer.md)
- [A version of a sheet that was skipped undoes a later one](skipped-version-undoes-a-later-one.md)
- [The slip of an erased person's search still opened](slip-prints-an-erased-name.md)
- [A very slow link was reset while a phone's writes were still arriving](slow-link-is-reset-while-it-works.md)
- [A slow link to a fixed peer was dropped again and again](slow-link-stalls-a-phone.md)
- [A small device took in more than it could index, and then failed every request](small-device-overfills.md)
- [A small disk refuses a retry after a few hundred keys](small-disk-refuses-early-retries.md)
- [A small drone's own write can stay on its one disk](small-drones-write-stays-on-one-disk.md)
- [Three small faults of the Drive page and of invitations](small-faults-of-the-drive-and-invitation-pages.md)
- [A small truck brings a wiped shelter its old summaries, but not all of their text](small-truck-brings-a-wiped-shelter-no-old-text.md)
- [A small full truck never carries a large bundle](small-truck-refuses-a-large-bundle.md)
- [A small truck that is switched off at each stop never brings the rest of the editions](small-truck-stalls-on-editions.md)
- [A truck that had been full brought a fourth shelter nothing](small-truck-starves-a-shelter.md)
- [Forms and import plans showed a protected person without logging it](some-pages-show-a-protected-person-unlogged.md)
- [A device whose key was gone or unreadable did not start, though its spare was sound](spare-key-is-not-used.md)
- [A cookie copied from the camp's Wi-Fi gave staff rights](staff-cookie-copied.md)
- [The desk said "Checked out" of a guest who stayed listed](stale-check-out-leaves-the-guest.md)
- [A stale edit through the API can undo a check-out](stale-edit-undoes-a-check-out.md)
- [A stale edit that names no version can fill in a field that was cleared since](stale-edit-with-no-version.md)
- [An old copy of the fleet's key can give one camp a second number](stale-key-gives-one-camp-two-numbers.md)
- [A stale key's map undid later changes of district](stale-keys-map-undoes-later-changes.md)
- [A verdict from an older page erased a colleague's](stale-verdict-replaces-a-colleagues.md)
- [A staler phone that carries on second brings back a corrected death](staler-phone-revives-a-corrected-death.md)
- [Sign-ins that were never finished took unbounded memory](stalled-sign-ins-eat-memory.md)
- [One vanished browser blocked every import](stalled-upload-blocks-all-imports.md)
- [An amount that was written again could count twice](stand-in-counts-beside-its-original.md)
- [A standby does not publish for the truck that brings it the ruling](standby-misses-the-truck-with-the-ruling.md)
- [A search for "40-60" missed somebody of 60](standing-search-drops-a-range-of-ages.md)
- [A full name did not match a sighting under a short one](standing-search-misses-a-shorter-name.md)
- [A family was not told of news under another of their relative's names](standing-search-misses-another-name.md)
- [A waiting family was never alerted](standing-search-misses.md)
- [A verdict on a search with no report could not be undone](standing-search-verdict-is-final.md)
- [A row whose status has free words cannot be imported](status-in-free-words-cannot-be-imported.md)
- [A widow was imported as dead, and guests who were here were checked out](status-is-read-by-its-first-word.md)
- ["Left arm broken" checked a guest out](status-prefix-checks-out.md)
- [A status with a capital letter meant nothing to the desk](status-with-a-capital.md)
- [The file of stock totals named a protected person](stock-totals-name-a-protected-person.md)
- [A stocktake with an ordinary date erased later hand-outs](stocktake-dates-erase-hand-outs.md)
- [A stocktake was disputed by a hand-out that came before it](stocktake-is-disputed-by-an-earlier-hand-out.md)
- [A stocktake that is imported on a phone can be disputed by an earlier hand-out](stocktake-on-a-phone-is-needlessly-disputed.md)
- [A stocktake from an old version swallows later amounts](stocktake-swallows-amounts-that-cancel.md)
- [A stocktake on a phone with no copy ignores its version](stocktake-with-no-copy-ignores-its-version.md)
- [A stocktake on a phone with no copy takes old hand-outs off again](stocktake-with-no-copy.md)
- [Revoking one laptop lost its volunteers' custodied writes](stolen-laptop-loses-custodied.md)
- [An import that stopped had stored rows after the line that it named](stopped-import-names-the-wrong-line.md)
- [A new enrolment ran on another fleet's store](store-of-another-fleet.md)
- [A stranded hand-out was taken off the same device's later stocktake](stranded-hand-out-comes-off-a-later-stocktake.md)
- [A lone device showed a count without its stranded hand-out](stranded-hand-out-gives-an-older-count.md)
- [A stranded write hid its record whenever the drive was full or the hub was lost](stranded-write-hides-its-record.md)
- [A shelter held stranded writes, and its searches said nothing of them](stranded-writes-go-unseen.md)
- [Strangers hid a likely match](strangers-hid-a-likely-match.md)
- [Strangers hid a name that agrees but begins otherwise](strangers-hide-a-related-name.md)
- [A new guest was taken for a stranger whose row had the same digest](strangers-share-a-row-digest.md)
- [Three small holes were open to strangers](strangers-small-holes.md)
- [A stray phone made a silent camp's news look fresh](stray-phone-freshens-a-silent-camp.md)
- [A stream of editions can be used again after two lost disks](stream-is-used-again-after-two-lost-disks.md)
- [A guest who was struck through was checked in](struck-out-guest-is-checked-in.md)
- [One stuck interface stopped the beacons on all of them](stuck-interface-silences-the-laptop.md)
- [A submission that was sent twice made two reports](submission-sent-twice-doubles.md)
- [An older version's expiry hid a missing person](superseded-version-hides-the-missing.md)
- [After an interrupted restore, an export of supplies passed for whole](supplies-export-after-half-a-restore.md)
- [The surname NA was dropped](surname-na-is-dropped.md)
- [Suspended phones stalled a camp](suspended-phones-stall-the-camp.md)
- [After a repair, a laptop's drive did not restore its standing searches](take-after-a-repair-restores-no-searches.md)
- [`take` calls a good drive empty when given its inner folder](take-misjudges-the-drives-own-folder.md)
- [`drive take` never ends on a phone that has no room for the whole drive](take-never-ends-on-a-full-phone.md)
- [`take` exited 0 and left texts on the drive](take-skips-texts-behind-an-edition.md)
- [A desk test's laptop could lose its port while it was stopped](test-laptop-loses-its-port.md)
- [A test read a card before its alert was raised](test-read-a-card-before-its-alert.md)
- [A text that came by drive was not sent to the waiting family](text-by-drive-is-not-pushed.md)
- [A count that was text left the totals](text-count-leaves-the-totals.md)
- [A text was offered only once on a link that stayed up](text-is-offered-once-on-a-lasting-link.md)
- [A report's text stays on three phones after its shelter and its truck are lost](text-stays-on-former-keepers.md)
- [Texts never left a camp that only a walker serves](texts-never-leave-with-a-walker.md)
- [A backlog of texts spent a metered link's whole budget](texts-spend-the-whole-budget.md)
- [The browser replaced the offline page, moved a card, and cut a pasted text](the-browser-changed-what-was-on-the-page.md)
- [The web said nothing of held-back news](the-web-says-nothing-of-held-back-news.md)
- [A thief's box was trusted if it came before the revocation](thiefs-box-before-the-revocation.md)
- [A thief's box was still trusted on a drive that had the thief's revocation](thiefs-box-is-still-trusted.md)
- [A thief's positions outlasted the revocation, and went into ferry plans](thiefs-positions-steer-the-ferry.md)
- [A thin link's budget left out the transport's overhead](thin-budget-leaves-out-overhead.md)
- [A thin link whose dial was accepted and not answered was never dialled again](thin-dial-waits-for-ever.md)
- [A shelter on a full drive hung up its thin link](thin-link-of-a-full-drive-hangs-up.md)
- [A thin link opened a kiosk that lacked a mark](thin-link-opens-a-doubtful-kiosk.md)
- [Enrolments and reconnections overran the daily budget](thin-link-overruns-its-budget.md)
- [A thin link's peer on the camp's network hid phones that had only IPv6](thin-peer-hides-ipv6-phones.md)
- [A thin link's radio carried beacons, and even an ordinary link](thin-radio-is-guessed-from-the-order-of-events.md)
- [A repaired laptop's kiosk stayed empty after a thin link had restored it](thin-repaired-kiosk-stays-empty.md)
- [A text did not come by the surviving side of a ring of thin links](thin-ring-loses-an-answer.md)
- [The second shelter to ask for a text waited half an hour](thin-second-asker-waits.md)
- [A wiped laptop showed older versions while a thin link restored it](thin-wiped-laptop-shows-older.md)
- [A third copy can be late when it has to cross a repeater](third-copy-is-late-through-a-repeater.md)
- [A write stays saved when its third holder has only its first place](third-holder-has-only-the-first-place.md)
- [Thousands of strangers hide a likely match](thousands-of-strangers-hide-a-likely-match.md)
- [A stocktake from a device that is ahead, a shelter's links, and a missing text](three-gaps-in-a-writes-past.md)
- [A vehicle that heard two others linked to only one](three-trucks-in-a-line-never-link.md)
- [A small hub refuses or drops a short text that it sent for](tight-hub-refuses-a-fetched-text.md)
- [A timer showed a write without what it depended on](timer-shows-write-without-its-past.md)
- [A title in the middle of a list becomes a person, and an item is passed over as a total](titles-and-totals-are-guessed.md)
- [A lost block was not mended after a kill tore the parity](torn-parity.md)
- [The totals added up different items](totals-add-up-different-items.md)
- [The totals counted imported people whom nobody had reported](totals-count-imported-sightings.md)
- [The totals counted reports and roster rows, and not people](totals-counted-records-and-not-people.md)
- [The totals cut a number short on a phone](totals-cut-a-number-on-a-phone.md)
- [The totals split "box" and "boxes"](totals-split-box-and-boxes.md)
- [The totals still count an erased person](totals-still-count-an-erased-person.md)
- [A carrier drops copies in transit before they are custodied](transit-drops-what-is-not-custodied.md)
- [A truck's driver is told to drive on before a phone that has just been switched on has its news](truck-drives-on-before-a-lone-phone-is-a-hub.md)
- [A truck drops a carried write once one other truck has it](truck-drops-a-write-for-one-truck.md)
- [A truck dropped the text that its crew had fetched](truck-drops-the-text-that-it-fetched.md)
- [A truck claimed to search the records that it carried](truck-overstates-its-search.md)
- [A parked truck's own write stayed on two disks](truck-write-on-two-disks.md)
- [After a ruling, a phone and the shelters put different values first](twin-changes-the-first-value.md)
- [A guest's twin escaped the mark](twin-guest-escapes-the-mark.md)
- [A guest's twin outlived a check-out](twin-guest-outlives-a-check-out.md)
- [Two shelters' copies of one guest were two people](twin-guests-are-two-people.md)
- [Two shelters that imported one roster, and each added a guest, had two rosters](twin-rosters-are-two-lists.md)
- [A stock that both twins count as 70 is listed as 90](twin-stocktakes-add-hand-outs-back.md)
- [A relative, a verdict or a long note brought back a twin](twins-are-merged-in-some-places-only.md)
- [A second shelter's import brought back a rejected death](twins-bring-back-a-rejected-death.md)
- [Twins doubled on the second day](twins-double-on-the-second-day.md)
- [Two drills that started together wrote to each other's devices](two-drills-share-their-ports.md)
- [A modified device that signs two histories splits the shelters for good](two-histories-split-the-shelters.md)
- [Two likely columns were both unused](two-likely-columns-are-both-unused.md)
- [Two lost blocks of the log cost every later commit](two-lost-blocks-of-the-log.md)
- [Two shelters that ruled on one new record made two records](two-rulings-double-a-record.md)
- [Two shelters with one address both get a draft](two-shelters-get-one-draft.md)
- [In two stories a small device ended with an older copy of a record](two-untraced-older-copies.md)
- [Two versions of a file that are imported apart double a row](two-versions-imported-apart-double-a-row.md)
- [An uncalculated stock was zero](uncalculated-stock-is-zero.md)
- [An undated stocktake that goes back to an earlier count is misjudged both ways](undated-stocktakes-are-misjudged.md)
- [Undoing a thief's edits gave the thief's own values a shelter's authority](undo-copies-a-forged-stamp.md)
- [A check-out that was put back passed for the latest news](undo-dates-a-check-out-now.md)
- [`revoke --undo-since` removed a count of zero that followed an unset](undo-erases-a-count-of-zero.md)
- [`revoke --undo-since` removed a supply's count altogether](undo-erases-a-count.md)
- [Undoing a stolen shelter's edits erased an honest report that it had written again](undo-erases-a-record-that-was-written-again.md)
- [Undoing a shelter's edits erased its volunteers' too](undo-erases-honest-volunteers.md)
- [An undo erased staff's details of a guest, or kept a thief's, if one edit touched two guests](undo-follows-the-wrong-earlier-guest.md)
- [Undoing a thief's edits did not mention the thief's "do not disclose"](undo-is-silent-about-a-thiefs-mark.md)
- [A guest whom a thief had checked in and out survived the undo](undo-keeps-a-false-guest-who-left.md)
- [A past stay that a thief had written over did not come back](undo-keeps-a-thiefs-departed-guest.md)
- [Undoing a thief's check-in left a true-looking stay](undo-launders-a-false-guest.md)
- [Undoing put a thief's earlier age of a child back on the shelter's word](undo-launders-a-thiefs-age-for-a-guest.md)
- [A hidden note kept a record flagged after a thief's edit was undone](undo-leaves-the-revoked-flag.md)
- [Undoing a thief's edits lifted "do not disclose"](undo-lifts-a-mark.md)
- [Undoing could lose an honest value, or bring it back twice](undo-loses-an-honest-value.md)
- [After an undo, a corrected death was among the latest news again](undo-loses-order-and-import.md)
- [Undoing a thief's edits made old news the latest](undo-makes-old-news-the-latest.md)
- [What a thief wrote of a guest stayed, once staff had moved her bed](undo-misses-a-guest-whose-bed-moved.md)
- [Undoing two stolen phones swapped their values for ever](undo-of-two-thieves-never-ends.md)
- [An undo at a full shelter made a reunited person missing again](undo-on-a-full-shelter-revives-old-values.md)
- [`revoke --undo-since` ignores a time's offset](undo-since-ignores-an-offset.md)
- [`revoke --undo-since` skipped a record that the thief had hidden](undo-since-skips-a-hidden-record.md)
- [Hand-outs that were logged during `revoke --undo-since` vanished from the count](undo-swallows-hand-outs.md)
- [Undoing a thief's edit makes a handheld's earlier value a shelter's](undo-vouches-for-a-handheld.md)
- [An erasure that was undone had deleted verdicts and the lines on *Sent*](undone-erasure-loses-desk-work.md)
- [A guest whom a thief made up stayed on a family's card after the undo](undone-guest-stays-on-the-card.md)
- [A thief's "Not them" still hid a match after it had been undone](undone-verdict-hides-a-match.md)
- [A sighting with the status "still missing" counts its person as found](unknown-status-counts-as-found.md)
- [A sent-out search for a less alike name never came back](unlike-search-is-crowded-out.md)
- [Rows from before there were marks were imported twice](unmarked-rows-are-imported-twice.md)
- [A replayed beacon took a camp's hub away](unproved-beacon-deposes-hub.md)
- [A block that the drive could not read was never mended](unreadable-block.md)
- [A formula with no value lifted a protection](unsaved-formula-lifts-protection.md)
- [An edit with no `seen` makes later writes wait for a record that was never shown](unseen-record-delays-a-sighting.md)
- [An edit that unset `again/ID` buried a held-back report](unset-marker-buries-a-held-back-report.md)
- [An edit that a phone never showed keeps it from reading at its next camp](unshown-edit-parks-a-phone.md)
- [A mark that was held back, or still on its phone, missed former names](unshown-mark-misses-former-names.md)
- [After an upgrade, an unchanged draft was called late, and blocked its phone](upgrade-calls-a-repeat-late.md)
- [The upgrade put a found person back on the missing list, or hid her place](upgrade-changes-a-persons-news.md)
- [An upgrade checked guests in again](upgrade-checks-guests-in-again.md)
- [An upgrade disputed every hand-out](upgrade-disputes-every-hand-out.md)
- [An upgrade leaves a nearly full phone read-only](upgrade-leaves-a-phone-read-only.md)
- [An upgrade made the reunited missing](upgrade-makes-the-reunited-missing.md)
- [An upgraded shelter's index differs from a new shelter's](upgraded-index-differs-from-a-new-one.md)
- [After an upgrade, two shelters differed on a record that had been ruled on](upgraded-shelters-differ-on-an-unsure-stand-in.md)
- [In one valley with faults, some records never became whole at three shelters](valley-100-faults-leaves-records-partial.md)
- [Revoking a device repaired nothing that it had overwritten](vandalism-outlives-revocation.md)
- [A vehicle could not read a record that its crew had edited, though its log had it](vehicle-cannot-read-what-it-edited.md)
- [A repaired device shows a record without its own lost edit once it has met a vehicle](vehicle-ends-the-wait-for-an-own-edit.md)
- [With fewer than three shelters, a vehicle that is full of summaries carries no more news](vehicle-fills-with-summaries-among-two-shelters.md)
- [A vehicle's own held-back write stayed on two disks](vehicles-held-back-write-stays-on-two-disks.md)
- [What a vehicle's crew wrote stayed on one or two disks in most company](vehicles-writes-miss-three-disks.md)
- ["Not them" could not be undone, and "reunited" did not always end a search](verdicts-and-reunions-stick.md)
- [`verify` deleted the log of a folder that lacked `store.db`](verify-erases-the-log.md)
- [`verify` passed a folder that could not be served](verify-passes-a-broken-folder.md)
- [`verify` called a folder sound when its map or a key was damaged](verify-passes-a-damaged-map.md)
- [An edit with an old version and no `seen` replaces later values](version-alone-overwrites.md)
- [Another system's column of versions made a stocktake erase a hand-out](version-column-erases-hand-outs.md)
- [A stocktake with `seen` and `version` swallowed a later hand-out](versioned-stocktake-swallows-a-hand-out.md)
- [A second laptop that is away from its camp made that camp's news look fresh](visiting-laptop-freshens-its-camp.md)
- [A laptop in another camp was never told of custody](visiting-laptop-is-never-custodied.md)
- [A visiting laptop kept trucks from being given a camp's writes](visiting-laptop-keeps-writes-from-trucks.md)
- [The visitors' page stuck on a large draft, and lost its offline copy](visitors-page-sticks-or-loses-its-copy.md)
- [A visitor's undated sighting buried a death](visitors-sighting-buries-a-death.md)
- [A volunteer cannot join again once the first shelter's name is gone](volunteer-cannot-rejoin.md)
- [A volunteer could write under a shelter's name](volunteer-takes-shelter-name.md)
- [A wiped phone that was restarted daily never stopped waiting for lost text](wait-for-own-text-starts-again.md)
- [The waiting card gave a family's contact from before their report was corrected](waiting-card-keeps-the-old-contact.md)
- [The waiting card gave a protected person's place with no warning](waiting-card-lacks-the-mark.md)
- [A write that waits for its dependencies stayed in its camp](waiting-write-is-not-carried.md)
- [No note or pushed text travelled with a walker](walker-carries-no-note-across-a-border.md)
- [A wide roster held up every search and write](wide-roster-hangs-searches.md)
- [Headings in Windows-1252 lost their columns](windows-headings-lose-their-columns.md)
- [After a wipe, an accepted draft made a second record, and a warning went](wipe-forgets-an-acceptance.md)
- [A wiped laptop's sighting did not answer its own report](wiped-laptop-cannot-answer-its-report.md)
- [A wiped laptop showed a person whom another district had marked](wiped-laptop-forgets-another-districts-mark.md)
- [A wiped laptop refused everything beside its own phones, after a map had moved its camp](wiped-laptop-of-a-moved-camp-waits.md)
- [A wiped laptop refuses new reports until its whole history has crossed a thin link](wiped-laptop-takes-no-reports.md)
- [A wiped laptop's writes stay saved among full phones](wiped-laptops-writes-stay-saved.md)
- [A wiped phone never learns which records it wrote](wiped-phone-never-learns-its-records.md)
- [A wiped phone did not take back a record that it only edited, if its hub's log had skipped the edit](wiped-phone-skips-a-record-that-it-edited.md)
- [A wiped phone on its own did not take back a record that its new log had skipped](wiped-phone-skips-its-own-record.md)
- [A wiped phone's receipt counted for 30 minutes after it had rejoined](wiped-phones-receipt-counts-for-30-minutes.md)
- [After a lost disk, a phone's stocktake had a hand-out taken off again](wiped-phones-recount-is-wrong.md)
- [A very small phone that is wiped, and leaves its camp at once, goes on catching up](wiped-small-phone-walks-off.md)
- [A truck that had lost its disk was not given a report's text again](wiped-truck-is-not-given-a-text-again.md)
- [A write stays saved after vehicles are wiped, if only a drive joins them](wiped-vehicles-receipts-are-ignored-by-drive.md)
- [A family's camp was not told that news had been withdrawn](withdrawn-news-was-not-announced.md)
- [A device with partial knowledge made an undone erasure final](witness-with-partial-knowledge-overrules-an-undo.md)
- [A workbook's number was read a thousandfold](workbook-number-is-read-a-thousandfold.md)
- [A workbook's password was not named](workbook-password-is-not-named.md)
- [After heavy damage, a new session's write does not depend on what the device had shown](write-after-a-repair-forgets-what-was-shown.md)
- [A repaired phone's writes are held back for an update that is gone, even after it carries on](write-after-a-repair-waits-for-what-is-gone.md)
- [Posted phones' writes were never called lasting when only links remained](write-is-lasting-in-two-districts-and-neither-knows.md)
- [A phone lost its copy of its own text when the write reached the hub by a vehicle](write-overtakes-its-watch.md)
- [A phone's earlier write stayed on one disk though it had company](write-stays-on-one-disk-in-company.md)
- [A write could travel without its writer's certificate](write-travels-without-its-certificate.md)
- [A small phone that is its own hub was never told that its writes were lasting](writer-in-a-short-district-is-never-told-lasting.md)
- [Writes that are whole on three disks stay saved](writes-on-three-disks-stay-saved.md)
- [`--write-again` dropped what a later release had added](writing-again-drops-a-later-releases-part.md)
- [Writing a stranded write again swallowed hand-outs, and made old news the latest](written-again-changes-its-meaning.md)
- [An amount that was written again counted twice when the original turned up](written-again-counts-twice.md)
- [A message that its recipient wrote again was never announced](written-again-message-is-silent.md)
- [What is written again after damage can wait for the lost write](written-again-waits-for-a-lost-write.md)
- [A clock that was years wrong exposed children and expired people](wrong-clock-exposes-people.md)
- [A year of birth in a column of dates makes a child 121](year-in-a-date-cell-makes-a-child-121.md)
- [A page of zeros counted as sound](zeroed-page-counts-as-sound.md)
