#!/usr/bin/env python3
"""Writes the sets on which matching is trained, tuned and measured. docs/matching.md has the commands and credits.

SOURCES is a folder with these files:
    wd_SCRIPT      from data/ in github.com/steveash/NETransliteration-COLING2018
    persons.txt    from rigour/data/names/ in the package rigour 1.3
    nicknames.csv  from github.com/onyxrev/common_nickname_csv
    historical_figures_with_errors_50k.parquet, dataset4a.csv and dataset4b.csv
                   from data/ in github.com/moj-analytical-services/splink_datasets

Half of the pairs go to OUT/train.tsv, a quarter to OUT/tune/ and a quarter to OUT/test/. Each set has 20,500 names and
500 queries, in the format of tools/name-sets.py. A set whose name has "made" in it has model-made variants.
"""

import argparse
import csv
import difflib
import importlib
import random
import unicodedata
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

# What is asked, and the name that it should find.
Pair = tuple[str, str]
# Its title, its true pairs, and other people's names.
Set = tuple[str, list[Pair], list[str]]

SCRIPTS = ["russian", "arabic", "hebrew", "katakana", "korean", "chinese"]
# These have only single words in the sources, which are put together at random.
WORD_SCRIPTS = ["DEVANAGARI", "BENGALI"]
TITLES = ["Mr", "Mrs.", "Dr.", "Haji", "Smt.", "Shri", "Sheikh", "Aunty", "Don", "Mama", "Rev.", "Engr."]
PARTS = ["train", "train", "tune", "test"]
OTHERS, QUERIES = 20_000, 500
rng = random.Random(1)


def part_of(key: str) -> str:
    return PARTS[zlib.crc32(key.encode()) % len(PARTS)]


def script_of(word: str) -> str:
    return unicodedata.name(word[0], "?").split()[0]


def wikidata(sources: Path, script: str, part: str) -> list[Pair]:
    rows = (line.split("\t") for line in (sources / f"wd_{script}").read_text().splitlines())
    return [(row[0], row[1]) for row in rows if len(row) == 2 and all(row) and part_of(row[0]) == part]


def forms(sources: Path, part: str) -> list[list[str]]:
    """Each list has the forms of one given name or surname."""
    rows = (line.split(" => ") for line in (sources / "persons.txt").read_text().splitlines())
    return [
        [word for word in row[0].split(", ") if word and " " not in word] for row in rows if part_of(row[1]) == part
    ]


def transliterated_words(groups: list[list[str]]) -> Iterator[Pair]:
    for group in groups:
        latin = [word for word in group if word.isascii()]
        yield from ((rng.choice(latin), word) for word in group if latin and script_of(word) != "LATIN")


def spellings(groups: list[list[str]]) -> dict[str, list[str]]:
    """Each word's other spellings in its own script. Those that only add an ending are grammar, and are left out."""
    found = defaultdict(list)
    for one, other in ((one, other) for group in groups for one in group for other in group):
        is_inflected = one.startswith(other) or other.startswith(one)
        is_comparable = script_of(one) == script_of(other) and not is_inflected
        if is_comparable and difflib.SequenceMatcher(None, one, other).ratio() >= 0.5:
            found[one].append(other)
    return found


def both_ways(script: str, pairs: list[Pair], others: list[Pair]) -> Iterator[Set]:
    yield f"{script}-from-latin", pairs, [pair[1] for pair in others]
    yield f"{script}-to-latin", [(other, latin) for latin, other in pairs], [pair[0] for pair in others]


def composed(words: Iterable[Pair], script: str, count: int) -> list[Pair]:
    own = [pair for pair in words if script_of(pair[1]) == script]
    twos = (rng.sample(own, 2) for _ in range(count))
    return [(f"{first[0]} {last[0]}".title(), f"{first[1]} {last[1]}") for first, last in twos]


def across_scripts(sources: Path, part: str) -> Iterator[Set]:
    for script in SCRIPTS:
        pairs = wikidata(sources, script, part)
        yield from both_ways(f"across-{script}", pairs, pairs + wikidata(sources, script, "train"))
    asked, others = (list(transliterated_words(forms(sources, it))) for it in [part, "train"])
    for script in WORD_SCRIPTS:
        crowd = composed(asked + others, script, 2 * OTHERS)
        yield from both_ways(f"indic-{script.lower()}", composed(asked, script, 2 * QUERIES), crowd)


def duplicates(rows: Iterable[tuple[str, str]], part: str) -> tuple[list[Pair], list[str]]:
    """From rows of a person and a name, in which each person's true name comes first."""
    people = defaultdict(list)
    for person, name in rows:
        people[person].append(name)
    pairs = [(rng.choice(names[1:]), names[0]) for key, names in people.items() if names[1:] and part_of(key) == part]
    return [pair for pair in pairs if all(pair)], [names[0] for names in people.values() if names[0]]


def within_one_script(sources: Path, part: str) -> Iterator[Set]:
    russian = wikidata(sources, "russian", part)
    latin = [name for name, _ in russian if " " in name]
    other_spellings, nicknames = spellings(forms(sources, part)), defaultdict(list)
    for row in csv.DictReader((sources / "nicknames.csv").read_text().splitlines(), skipinitialspace=True):
        nicknames[row["name"].lower()].append(row["nickname"])

    def replaced(at: int, choices: dict[str, list[str]]) -> Callable[[list[str]], list[str]]:
        def change(words: list[str]) -> list[str]:
            if words[at].lower() in choices:
                words[at] = rng.choice(choices[words[at].lower()]).title()
            return words

        return change

    def slip(words: list[str]) -> list[str]:
        name = " ".join(words)
        at, letter = rng.randrange(len(name)), rng.choice("abcdefghijklmnopqrstuvwxyz")
        this, after = name[at], name[at + 1 : at + 2]
        return [name[:at] + rng.choice([after, letter + after, letter + this + after, after + this]) + name[at + 2 :]]

    def varied(title: str, names: list[str], change: Callable[[list[str]], list[str]]) -> Set:
        return f"within-{title}", [(" ".join(change(name.split())), name) for name in names], names

    yield varied("nickname", latin, replaced(0, nicknames))
    yield varied("given-name-spelling", latin, replaced(0, other_spellings))
    yield varied("surname-spelling", latin, replaced(-1, other_spellings))
    yield varied("arabic-spelling", [it[1] for it in wikidata(sources, "arabic", part)], replaced(0, other_spellings))
    yield varied("made-two-slips", latin, lambda words: slip(slip(words)))
    yield varied("made-initial", latin, lambda words: [f"{words[0][0]}.", *words[1:]])
    yield varied("made-title-and-order", latin, lambda words: [rng.choice(TITLES), words[-1], *words[:-1]])
    yield varied("made-surname", latin, lambda it: it[:-1] if len(it) > 2 else [*it, rng.choice(latin).split()[-1]])
    faker = importlib.import_module("faker").Faker("en_US")
    faker.seed_instance(part)
    common = [f"{faker.first_name()} {faker.last_name()}" for _ in range(2 * OTHERS)]
    yield varied("made-common-name-slip", common, slip)
    romanise = importlib.import_module("anyascii").anyascii
    yield "within-romanisation", [(romanise(other), name) for name, other in russian], latin

    lines = [(sources / f"dataset4{half}.csv").read_text().splitlines() for half in "ab"]
    febrl = [row for file in lines for row in csv.DictReader(file, skipinitialspace=True)]
    named = [(row["rec_id"].split("-")[1], f"{row['given_name']} {row['surname']}".strip()) for row in febrl]
    table = importlib.import_module("duckdb").read_parquet(str(sources / "historical_figures_with_errors_50k.parquet"))
    for title, rows in [("febrl4", named), ("historical", table.select("cluster, full_name").fetchall())]:
        pairs, names = duplicates(rows, part)
        yield f"within-{title}", pairs, names + rng.sample(latin, OTHERS + 2 * QUERIES - len(names))


def write(file: Path, pairs: list[Pair], others: list[str]) -> None:
    pairs = sorted({pair for pair in pairs if pair[0] != pair[1]})
    pairs = rng.sample(pairs, min(QUERIES, len(pairs)))
    names = [pair[1] for pair in pairs]
    sought = set(names)
    others = [name for name in others if name not in sought]
    labelled = list(enumerate(names + rng.sample(others, min(OTHERS, len(others)))))
    rng.shuffle(labelled)
    lines = [f"name\t{label}\t{name}\n" for label, name in labelled]
    file.write_text("".join(lines + [f"query\t{label}\t{pair[0]}\n" for label, pair in enumerate(pairs)]))


def training_pairs(sources: Path) -> Iterator[Pair]:
    """A Latin name and another form of it, with their words in the same order."""
    homophones = defaultdict(set)
    for script in SCRIPTS:
        for latin, other in wikidata(sources, script, "train"):
            other = " ".join(reversed(other.split(", ")))
            yield latin.replace("-", "") if script in ["korean", "chinese"] else latin, other
            words = latin.lower().split(), other.replace("・", " ").split()
            if script in ["russian", "arabic", "katakana"] and len(words[0]) == len(words[1]):
                for word, written in zip(*words):
                    homophones[written].add(word)
    groups = forms(sources, "train")
    yield from transliterated_words(groups)
    # Words that another script writes alike are spellings of one sound.
    for word, others in spellings(groups + [sorted(group) for group in homophones.values()]).items():
        if script_of(word) == "LATIN":
            yield from ((other, word) for other in rng.sample(others, min(2, len(others))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sources", type=Path)
    parser.add_argument("out", type=Path)
    paths = parser.parse_args()
    for part in ["tune", "test"]:
        (paths.out / part).mkdir(parents=True, exist_ok=True)
        for title, pairs, others in [*across_scripts(paths.sources, part), *within_one_script(paths.sources, part)]:
            write(paths.out / part / f"{title}.tsv", pairs, others)
    (paths.out / "train.tsv").write_text("".join(f"{one}\t{other}\n" for one, other in training_pairs(paths.sources)))


if __name__ == "__main__":
    main()
