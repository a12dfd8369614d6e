"""The benchmarks' inputs, and what DuckDB makes of them."""

from pathlib import Path

from . import oracle
from .tools import deskfarm

WORDS_PER_LINE = 12
BYTES_PER_LINE = 80
VOCABULARY = 1_000_000


def claims(folder: Path | str, gb: float, *options: object) -> None:
    deskfarm("gen", "claims", folder, "--size", f"{round(gb * 1000)}MB", "--seed", 1, *options)


def words(folder: Path, gb: float) -> None:
    """Lines of made-up words, whose frequencies follow Zipf's law."""
    rank = f"pow({VOCABULARY}, hash(range * {WORDS_PER_LINE} + {{}}) / pow(2, 64))::BIGINT"
    line = ", ".join(f"to_base({rank.format(place)} * 1000003, 36)" for place in range(WORDS_PER_LINE))
    folder.mkdir()
    lines = f"SELECT concat_ws(' ', {line}) FROM range({round(gb * 1e9 / BYTES_PER_LINE)})"
    oracle.query(f"COPY ({lines}) TO '{folder}/words.txt' (header false); SELECT 1")


def word_counts(folder: Path) -> str:
    each = f"SELECT unnest(string_split(line, ' ')) AS word FROM ({oracle.lines_of(folder / '*')})"
    return oracle.fingerprint(f"SELECT word || chr(9) || count(*) AS line FROM ({each}) GROUP BY word")


def brokers(claims_folder: Path, file: Path) -> str:
    """Writes a table of brokers for most policies, and returns the fingerprint of its join to the claims."""
    rows = f"read_csv('{claims_folder}/*.csv', all_varchar = true, quote = '\"', escape = '\"')"
    table = f"SELECT DISTINCT policy_id, 'broker ' || hash(policy_id) % 500 AS broker FROM {rows}"
    oracle.query(f"COPY ({table} WHERE hash(policy_id) % 21 > 0) TO '{file}'; SELECT 1")
    line = "concat_ws(',', txn_id, policy_id, broker, paid_cents) AS line"
    return oracle.fingerprint(f"SELECT {line} FROM {rows} AS claims JOIN read_csv('{file}') USING (policy_id)")
