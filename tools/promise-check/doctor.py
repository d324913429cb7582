"""Shows that the checker can fail. Each lie changes a true history in one way, and the checker must name its promise."""

import json
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

from ending import Ending
from history import History, Verdict, Write
from judge import judge
from machine import Json

Lie = Callable[[History], object]
LIES: list[tuple[int, Lie]] = []


def breaks(promise: int) -> Callable[[Lie], Lie]:
    def register(lie: Lie) -> Lie:
        LIES.append((promise, lie))
        return lie

    return register


def final_reads(history: History, field: str) -> Iterator[Json]:
    """The last survey's reads that show the field, at shelters that have lost no disk."""
    reads = (it for it in history.final("read") if it["device"] in history.shelters and not it["disk"])
    return (it for it in reads if it["reply"].get("fields", {}).get(field))


def some_view(history: History, field: str = "name") -> Json:
    view: Json = next(final_reads(history, field))["reply"]
    return view


def drop(view: Json, write: Write) -> None:
    del view["fields"][write.tag]
    view["version"]["updates"] -= 1


def disputed_values(history: History) -> list[Json]:
    fields = (values for it in history.final("read") for values in it["reply"].get("fields", {}).values())
    disputed: list[Json] = next(
        values for values in fields if len(values) > 1 and all(it.get("value") for it in values)
    )
    return disputed


def erase(history: History, record: str, devices: set[str]) -> None:
    for event in history.final("read"):
        if event["record"] == record and event["device"] in devices:
            event["reply"] = {"availability": "unavailable_here"}


def withhold_text(history: History, record: str, spared: int) -> None:
    reads = [it for it in history.final("read") if it["record"] == record and it["device"] in history.shelters]
    for event in [it for it in reads if it["reply"].get("availability") == "whole"][spared:]:
        event["reply"]["fields"].pop("text", None)
        event["reply"] |= {"availability": "partial", "pending": ["text"]}


def protected_create(history: History, promise: int) -> str:
    judge(history)
    ending = Ending(history, Verdict())
    return next(it.id for it in ending.writes if it.kind and ending.protection(it) == promise)


@breaks(2)
def another_value(history: History) -> None:
    some_view(history, "text")["fields"]["text"][0]["value"] += "."


@breaks(3)
def custody_while_alone(history: History) -> None:
    for event in history.of["move"]:
        if event["device"] == "crag-1":
            event["camp"] = ""


@breaks(4)
def a_custodied_write_vanishes(history: History) -> None:
    erase(history, protected_create(history, 4), history.shelters)


@breaks(6)
def lasting_with_no_vehicle(history: History) -> None:
    history.of["stage"][-1]["reply"]["stage"] = "lasting"


@breaks(9)
def never_lasting(history: History) -> None:
    history.final("stage")[0]["reply"]["stage"] = "custodied"


@breaks(10)
def a_retry_applies_twice(history: History) -> None:
    view = some_view(history)
    view["fields"][history.included(view)[0].tag][0]["value"] = 2


@breaks(11)
def a_refused_write_is_made(history: History) -> None:
    edit = next(
        it for read in final_reads(history, "quantity") for it in history.included(read["reply"]) if not it.kind
    )
    for event in history.of["write"]:
        if event["sent"]["key"] == edit.tag:
            event["reply"] = {"error": "catching_up", "message": "Wait."}
    history.events[:] = [it for it in history.events if it.get("update") != edit.id]


@breaks(12)
def an_id_is_used_twice(history: History) -> None:
    event = history.of["write"][0]
    history.events.append(event | {"sent": event["sent"] | {"key": "tag/another"}})


@breaks(16)
def over_capacity(history: History) -> None:
    history.of["size"][0]["bytes"] = 10**12


@breaks(28)
def an_own_edit_is_hidden(history: History) -> None:
    pairs = ((read, it) for read in final_reads(history, "quantity") for it in history.included(read["reply"]))
    read, edit = next((read, it) for read, it in pairs if it.device == read["device"] and not it.kind)
    drop(read["reply"], edit)


@breaks(30)
def an_older_version_returns(history: History) -> None:
    first: dict[tuple[str, str], Json] = {}
    for event in history.of["read"]:
        if "version" in (view := event["reply"]) and not event["disk"]:
            earlier = first.setdefault((event["device"], event["record"]), view)
            if any(it.device != event["device"] for it in set(history.included(view)) - set(history.included(earlier))):
                history.events.append(event | {"reply": earlier, "start": event["end"] + 1, "end": event["end"] + 2})
                return


@breaks(31)
def a_write_is_shown_before_its_dependency(history: History) -> None:
    """A device that has shown nothing else shows an edit without the create that its writer had read."""
    judge(history)
    for read in final_reads(history, "quantity"):
        create = history.by_id[read["record"]]
        if any(it.past & create.bit for it in history.included(read["reply"]) if it is not create):
            lie = json.loads(json.dumps(read)) | {"device": "newcomer", "client": "newcomer", "survey": 0}
            drop(lie["reply"], create)
            history.events.append(lie)
            return


@breaks(32)
def a_subject_is_hidden(history: History) -> None:
    read = next(it for it in history.of["read"] if "subject_of" in it and "version" in it["reply"])
    read["reply"] = {"availability": "unavailable_here"}


@breaks(36)
def a_lost_disk_answers_an_old_session(history: History) -> None:
    reads = (it for it in history.of["read"] if it["device"] in history.shelters)
    read = next(it for it in reads if len(history.included(it["reply"])) > 1)
    lie = json.loads(json.dumps(read)) | {"disk": 9, "start": read["end"] + 0.001, "end": read["end"] + 0.002}
    drop(lie["reply"], history.included(read["reply"])[-1])
    history.events.append(lie)


@breaks(38)
def one_shelter_lacks_a_write(history: History) -> None:
    read = next(final_reads(history, "name"))
    erase(history, read["record"], {read["device"]})


@breaks(39)
def a_phone_stays_stale(history: History) -> None:
    reads = (it["reply"] for it in history.final("read") if it["device"] == "tarn-1")
    view = next(it for it in reads if len(history.included(it)) > 1)
    drop(view, history.included(view)[0])


@breaks(40)
def whole_at_two_shelters(history: History) -> None:
    withhold_text(history, some_view(history, "text")["id"], spared=2)


@breaks(41)
def the_last_writer_wins(history: History) -> None:
    disputed_values(history).pop()


@breaks(42)
def values_in_another_order(history: History) -> None:
    disputed_values(history).reverse()


@breaks(44)
def an_amount_is_lost(history: History) -> None:
    some_view(history, "quantity")["fields"]["quantity"][0]["value"] += 1


@breaks(45)
def an_honest_device_is_flagged(history: History) -> None:
    some_view(history)["fields"]["name"][0]["revoked"] = True


@breaks(46)
def a_fetch_never_comes(history: History) -> None:
    next(it for it in final_reads(history, "name") if it["reply"]["pending"])["fetch"] = True


@breaks(47)
def another_digest(history: History) -> None:
    some_view(history)["version"]["digest"] += 1


@breaks(48)
def a_wrong_age(history: History) -> None:
    some_view(history)["age"]["seconds"] += 60


@breaks(49)
def a_part_is_called_whole(history: History) -> None:
    next(it for it in final_reads(history, "name") if it["reply"]["pending"])["reply"]["availability"] = "whole"


@breaks(52)
def a_search_misses_a_name(history: History) -> None:
    for event in history.final("search")[:5]:
        event["reply"]["hits"] = []


@breaks(53)
def a_list_skips_a_record(history: History) -> None:
    history.final("list")[0]["reply"]["records"].pop()


@breaks(58)
def a_panic(history: History) -> None:
    history.of["log"][0]["text"] += "thread 'main' panicked at lib.rs"


@breaks(59)
def no_answer_from_a_running_device(history: History) -> None:
    next(final_reads(history, "name"))["reply"] = {"error": "no_answer", "message": "Timed out."}


@breaks(60)
def catching_up_with_no_loss(history: History) -> None:
    next(final_reads(history, "name"))["reply"] = {"error": "catching_up", "message": "Wait."}


@breaks(75)
def a_name_in_a_log(history: History) -> None:
    history.of["log"][0]["text"] += " " + next(iter(history.by_name))


@breaks(84)
def no_age_for_other_districts(history: History) -> None:
    for event in history.final("status"):
        event["reply"]["news"] = [it for it in event["reply"]["news"] if not it.get("district")]


@breaks(87)
def a_draft_is_dropped(history: History) -> None:
    next(it for it in history.final("tray") if it["names"])["names"].pop()


@breaks(88)
def a_draft_is_shown_unaccepted(history: History) -> None:
    history.events[:] = [it for it in history.events if it["what"] != "accept"]


@breaks(69)
def a_code_admits_too_many(history: History) -> None:
    history.of["invitation"][0]["places"] -= 1


@breaks(92)
def a_code_outlives_a_restart(history: History) -> None:
    history.of["join"][-1]["admitted"] = True


@breaks(93)
def families_get_no_text(history: History) -> None:
    for write in history.by_id.values():
        if write.first.get("family"):
            withhold_text(history, write.id, spared=1)


@breaks(94)
def nothing_crosses_the_thin_link(history: History) -> None:
    next(it for it in history.of["read"] if it.get("thin_link"))["reply"] = {"availability": "unavailable_here"}


def doctor(folder: Path) -> bool:
    """The folder must hold a run of the scene `volunteers`, which alone has everything that the lies change."""
    honest = Counter(it.promise for it in judge(History.load(folder)).violations)
    caught = 0
    for promise, lie in LIES:
        lie(history := History.load(folder))
        added = Counter(it.promise for it in judge(History(history.events)).violations) - honest
        caught += promise in added
        print("caught" if promise in added else "MISSED", f"P{promise}", lie.__name__, sorted(added), flush=True)
    print(f"{caught} of {len(LIES)} lies were caught.")
    return caught == len(LIES)
