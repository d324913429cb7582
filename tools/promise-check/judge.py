"""The checker. It sees only requests, replies, logs and the faults that were applied, and shares no code with the devices."""

import re
from collections import Counter, defaultdict

from answers import Replay
from ending import Ending
from history import History, Verdict, Write, views_in
from machine import Json

# Bytes that were in a socket when a device moved or was paused can be read this much later.
IN_FLIGHT_S = 1
# By docs/api.md, a retry gets its first answer for this many later keys. A disk of under 1 MB has one for each 300 bytes.
KEYS_ANSWERED = 4096
# By the same page, a 64 MB phone remembers this many keys before any expires. Other disks are held to it in proportion.
KEYS_REMEMBERED_IN_64_MB = 130_000


def judge(history: History) -> Verdict:
    assert not history.of["harness failed"], history.of["harness failed"][0]["trace"]
    verdict = Verdict()
    verdict.counts["acknowledged writes"] = len(history.by_id)
    verdict.counts.update(it["how"] for it in history.of["down"] + history.of["loss"])
    verdict.counts.update("upgrades" for _ in history.of["upgrade"])
    if linked := [it["devices"] for it in history.of["linked"]]:
        assert max(linked), "no device reached the headquarters"
        verdict.counts["most links to the headquarters"] = max(linked)
    check_retries(history, verdict)
    Replay(history, verdict).run()
    check_marks(history, verdict)
    check_refusals(history, verdict)
    check_processes(history, verdict)
    check_drafts(history, verdict)
    check_invitations(history, verdict)
    Ending(history, verdict).run()
    return verdict


def check_retries(history: History, verdict: Verdict) -> None:
    for write in history.writes.values():
        for event in write.answers:
            reply = event["reply"]
            # If an earlier attempt had no answer, the first answer may be either a retry or not.
            may_be = {False} if event is write.first else {False, True} if event is write.answers[0] else {True}
            verdict.expect(10, reply["update"] == write.id and reply["retried"] in may_be, event, write, reply)
        if write.id:
            verdict.expect(12, history.by_id[write.id] is write, write.first, write, "shares its id")
        for old in (history.by_id[it] for it in write.replaced if it in history.by_id):
            # A read does not name the update that unset a field, so the version stands for it.
            was_seen = old.id in write.sent.get("seen", [old.id]) or None in old.values.values()
            is_earlier = old.record == write.record and old.start < write.end
            verdict.expect(43, was_seen and is_earlier, write.first, write, "replaced", old)


def connections(history: History) -> list[tuple[float, float, list[set[str]]]]:
    """Each span of time, with the groups of devices that could exchange whole writes and receipts during it."""
    changes = history.of["move"] + [it for it in history.of["uplink"] if it["kind"] == "full"]
    changes.sort(key=lambda it: it["start"])
    camps: dict[str, str] = {}
    uplinks: dict[tuple[str, ...], bool] = {}
    spans, end = [], 0.0
    for change, following in zip(changes, [*changes[1:], {"end": float("inf")}], strict=True):
        if change["what"] == "move":
            camps[change["device"]] = change["camp"]
        else:
            uplinks[tuple(change["ends"])] = change["up"]
        groups = [{name for name, at in camps.items() if at == camp} for camp in set(camps.values()) - {""}]
        end = max(end, following["end"] + IN_FLIGHT_S)
        spans.append((change["start"], end, groups + [set(ends) for ends, up in uplinks.items() if up]))
    return spans


def check_marks(history: History, verdict: Verdict) -> None:
    """A write cannot be on more devices than any chain of contacts could have reached."""
    spans = connections(history)
    # A copy at a headquarters counts as a shelter's towards custody, but not towards lasting.
    headquarters = {name for name, it in history.devices.items() if it["role"] == "headquarters"}
    marks = (("custodied", 3, history.shelters | headquarters, 1), ("lasting", 6, history.shelters, 3))

    def reach(write: Write, until: float) -> set[str]:
        reached = {write.device}
        for start, end, groups in spans:
            if start > until or history.shelters <= reached:
                break
            while end >= write.start and (more := [it for it in groups if it & reached and it - reached]):
                reached.update(*more)
        return reached

    for write in history.by_id.values():
        for stage, promise, shelters, needed in marks:
            if event := write.told.get(stage):
                reached = reach(write, event["end"])
                is_possible = len(reached) >= 3 and len(reached & shelters) >= needed
                verdict.expect(promise, is_possible, event, write, "is", stage, "but can only be on", reached)
                verdict.counts[f"{stage} before a loss"] += any(event["end"] < it["end"] for it in history.of["loss"])


def later_keys(history: History, retry: Json) -> int:
    """The most other keys that the disk can have taken between a key's first attempt and this one."""
    first = history.writes[retry["sent"]["key"]]
    others = (it for it in history.writes.values() if it is not first and not it.refused)
    on_disk = (it for it in others if (it.device, it.disk) == (retry["device"], retry["disk"]))
    return sum(first.start <= it.end and it.start <= retry["end"] for it in on_disk)


def check_refusals(history: History, verdict: Verdict) -> None:
    outages = defaultdict(list)
    for down in history.of["down"]:
        ups = (it["end"] for it in history.of["up"] if it["device"] == down["device"] and it["end"] > down["end"])
        outages[down["device"]].append((down["end"], min(ups, default=float("inf"))))
    skips = [(it["start"], it["end"]) for it in history.of["skip"]]
    for event in (it for it in history.events if "error" in it.get("reply", {})):
        device, reply = event["device"], event["reply"]
        verdict.counts[f"refused as {reply['error']}"] += 1
        verdict.expect(66, reply.get("message"), event, "has no message:", reply)
        if reply["error"] == "catching_up":
            verdict.expect(60, event["disk"], event, "is catching up, and has lost no disk:", reply)
        elif reply["error"] == "not_written_here":
            verdict.expect(9, history.by_id[event["update"]].disk != event["disk"], event, "forgot", event["update"])
        elif reply["error"] == "key_expired" or "its write was made" in reply.get("message", ""):
            capacity, later = history.devices[device]["capacity"], later_keys(history, event)
            promised = KEYS_ANSWERED if capacity >= 1_000_000 else capacity // 300
            if reply["error"] == "key_expired":
                promised = max(promised, KEYS_REMEMBERED_IN_64_MB * capacity // 64_000_000)
            verdict.expect(10, later > promised, event, "is refused after only", later, "later keys")
        elif reply["error"] == "full":
            own = sum(
                len(str(it.sent)) for it in history.by_id.values() if it.device == device and it.start < event["end"]
            )
            # A sixteenth of the disk is promised, and a stored write is somewhat larger than its request.
            verdict.expect(17, own > history.devices[device]["capacity"] / 20, event, "is full with", own, "own bytes")
        elif not any(
            (it["device"], it["disk"]) == (device, event["disk"]) and it["end"] < event["end"]
            for it in history.of["loss"]
        ):
            # A skip of the clocks ends every timeout that is running.
            is_excused = any(start <= event["end"] and event["start"] <= end for start, end in outages[device] + skips)
            verdict.expect(59, is_excused, event, reply)


def names_in(text: str) -> set[str]:
    return set(re.findall(r"(?=\b([A-Z][a-z]{7} [A-Z][a-z]{7})\b)", text))


def check_processes(history: History, verdict: Verdict) -> None:
    for event in history.of["exited"]:
        verdict.expect(58, False, event, "stopped by itself, with the code", event["code"])
    for event in history.of["log"]:
        panics = re.findall(r"panicked at.*\n?.*", event["text"])
        verdict.expect(58, not panics, event, panics)
        leaked = names_in(event["text"]) & set(history.by_name)
        verdict.expect(75, not leaked, event, "has the names", leaked)
    for event in history.of["size"]:
        verdict.expect(16, event["bytes"] <= history.devices[event["device"]]["capacity"], event, event["bytes"])


def check_drafts(history: History, verdict: Verdict) -> None:
    """Nothing shows a visitor's draft until staff have accepted it, and it then says what the visitor typed."""
    drafts = {it["name"]: it for it in history.of["draft"]}
    accepted_at = {it["name"]: it["start"] for it in sorted(history.of["accept"], key=lambda it: -it["start"])}

    def check(event: Json, name: str) -> None:
        verdict.expect(88, accepted_at.get(name, float("inf")) < event["end"], event, "has the unaccepted", name)

    for event in history.of["list"] + history.of["search"]:
        for view in views_in(event):
            for name in drafts.keys() & {it.get("value") for it in view["fields"].get("name", [])}:
                check(event, name)
                verdict.expect(2, drafts[name]["place"] in str(view["fields"]), event, name, "has another place")
    for event in history.of["export"]:
        for name in names_in(event["text"]) & drafts.keys():
            check(event, name)


def check_invitations(history: History, verdict: Verdict) -> None:
    admitted = [it for it in history.of["join"] if it["admitted"]]
    for invitation in history.of["invitation"]:
        code = invitation["code"]
        ended_at = min((it["end"] for it in history.of["invitation ended"] if it["code"] == code), default=float("inf"))
        joins = [it for it in history.of["join"] if it["code"] == code]
        in_time = [it["admitted"] for it in joins if it["start"] < ended_at]
        verdict.expect(
            69, sum(in_time) == min(len(in_time), invitation["places"]), invitation, "admitted", sum(in_time)
        )
        for join in (it for it in joins if it["start"] > ended_at):
            verdict.expect(92, not join["admitted"], join, "joined with a code that had ended")
    for event in history.of["members"]:
        listed = {it for it in event["names"] if it.startswith("volunteer")}
        verdict.expect(92, listed == {it["device"] for it in admitted}, event, "lists", listed)
    numbers = Counter(it["number"] for it in history.devices.values())
    for event in history.devices.values():
        verdict.expect(92, numbers[event["number"]] == 1, event, "shares its number")
