#!/usr/bin/env python3
"""Measures Splink on sets from tools/linkage-sets.py, as `recall` measures Floodline.

Splink gets each name in lower-case ASCII, as its first and last word, with its `ForenameSurnameComparison`. It learns
its m values from the set's own labels, which flatters it. A pair is scored if any two of their words share an initial.
"""

import importlib
import logging
import re
import sys
from pathlib import Path

splink, pandas = importlib.import_module("splink"), importlib.import_module("pandas")
comparisons = importlib.import_module("splink.comparison_library")
romanise = importlib.import_module("anyascii").anyascii

RESULTS = """
    select count(distinct unique_id_l) filter (is_true and place <= 10), {alerts}
    from (select *, name_l = name_r as is_true,
            row_number() over (partition by unique_id_l order by match_weight desc, unique_id_r) as place
          from pairs)"""
ALERTS = "count(distinct unique_id_l) filter ({} is_true and match_probability >= {})"
THRESHOLDS = [0.5, 0.1, 0.02]


def measure(file: Path) -> list[float]:
    rows = [line.split("\t") for line in file.read_text().split("\n") if line]
    names = {label: name for kind, label, name in rows if kind == "name"}
    tables: dict[str, list[dict[str, str | int]]] = {"query": [], "name": []}
    for number, (kind, label, name) in enumerate(rows):
        words = re.findall("[a-z]+", romanise(" ".join(reversed(name.split(",")))).lower().replace("'", "")) or ["?"]
        tables[kind].append({"unique_id": number, "name": names[label], "given": words[0], "family": words[-1]})
    parts = ["given", "family"]
    settings = splink.SettingsCreator(
        link_type="link_only",
        probability_two_random_records_match=1 / len(names),
        comparisons=[comparisons.ForenameSurnameComparison(*parts)],
        blocking_rules_to_generate_predictions=[f"left(l.{a}, 1) = left(r.{b}, 1)" for a in parts for b in parts],
        additional_columns_to_retain=["name"],
    )
    connection = importlib.import_module("duckdb").connect(config={"threads": 2})
    database = splink.DuckDBAPI(connection)
    frames = [database.register(pandas.DataFrame(it), dataset_display_name=n) for n, it in zip("ab", tables.values())]
    linker = splink.Linker(frames, settings)
    logging.disable(logging.WARNING)
    linker.training.estimate_u_using_random_sampling(max_pairs=1e7, seed=1)
    linker.training.estimate_m_from_label_column("name")
    pairs = connection.table(linker.inference.predict().physical_name)
    alerts = ", ".join(ALERTS.format(kind, threshold) for threshold in THRESHOLDS for kind in ["", "not"])
    counts = pairs.query("pairs", RESULTS.format(alerts=alerts)).fetchall()[0]
    return [count / len(tables["query"]) for count in counts]


if __name__ == "__main__":
    print("set, recall, and then the alerts and false alerts at each of", THRESHOLDS)
    for path in map(Path, sys.argv[1:]):
        print(path.stem, *(f"{share:.3f}" for share in measure(path)), flush=True)
