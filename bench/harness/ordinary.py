"""Ordinary jobs: how to make their inputs, and each step for deskfarm and in SQL."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import inputs, oracle

AXES = range(4)
CENTRES = 16


def uniform(salt: object) -> str:
    return f"(hash(range, {salt}) / pow(2, 64))"


def save(sql: str, file: Path, options: str = "") -> None:
    oracle.query(f"COPY ({sql}) TO '{file}' {options}; SELECT 1")


def save_lines(sql: str, file: Path) -> None:
    save(sql, file, "(header false, delim E'\\x01', quote '')")


def words(folder: Path, gb: float) -> None:
    inputs.words(folder / "words", gb)


def records(folder: Path, gb: float) -> None:
    line = "concat(md5(range::VARCHAR)[:10], ' ', lpad(range::VARCHAR, 24, '0'), repeat(md5('f' || range)[:8], 8))"
    save_lines(f"SELECT {line} FROM range({round(gb * 1e7)})", folder / "records")


def orders(folder: Path, gb: float) -> None:
    """A few customers place many of the orders, and a tenth of them are unknown."""
    count = round(gb * 6e6)
    name = "'customer-' || md5(({})::VARCHAR)[:12]"
    columns = f"""range AS id, {name.format(f"floor(pow({uniform(1)}, 3) * {count // 10})::BIGINT")} AS customer,
        'city ' || floor(pow({uniform(2)}, 2) * 300)::INT AS city, 'item ' || hash(range, 3) % 200 AS product,
        1 + 5000 * pow({uniform(4)}, 4) AS amount, 1700000000 + hash(range, 5) % 30000000 AS second,
        repeat('see ' || md5(range::VARCHAR)[:9] || ' ', (1 + hash(range, 6) % 10)::INT) || 'end' AS note"""
    save(f"SELECT {columns} FROM range({count})", folder / "orders.csv")
    address = "concat(range % 200, ' ', md5('s' || range), ' Street')"
    known = f"range({count // 10}) WHERE range % 10 > 0"
    save(f"SELECT {name.format('range')} AS customer, {address} AS address FROM {known}", folder / "customers.csv")


def points(folder: Path, gb: float) -> None:
    """Doubles of full precision, as a program writes what it has computed."""
    axes = (f"hash(range % 23, {axis}) % 100 + 30 * {uniform(axis)} * {uniform(axis + 9)} AS x{axis}" for axis in AXES)
    save(f"SELECT {', '.join(axes)} FROM range({round(gb * 1.35e7)})", folder / "points.csv")


def graph(folder: Path, gb: float) -> None:
    pages = round(gb * 1e7)
    target = f"floor(pow(hash(range, link) / pow(2, 64), 3) * {pages})::BIGINT"
    links = f"array_to_string([{target} FOR link IN range((1 + hash(range) % 20)::INT)], ' ')"
    save_lines(f"SELECT concat_ws(chr(9), range, 1000000, {links}) FROM range({pages})", folder / "graph")


@dataclass(frozen=True)
class Step:
    """Inputs are names in the input folder, or the previous step's output if there are none."""

    inputs: list[str]
    sql: str
    options: tuple[str, ...] = ()


@dataclass(frozen=True)
class Job:
    """`step` takes the input folder, and the folder of DuckDB's previous output if there is one."""

    name: str
    make: Callable[[Path, float], None]
    step: Callable[[Path, Path | None], Step]
    steps: int = 1


def grep(folder: Path, _: Path | None) -> Step:
    pattern = "ab[0-9]+z"
    sql = f"{oracle.lines_of(folder / 'words/*')} WHERE regexp_matches(line, '{pattern}')"
    return Step(["words"], sql, ("--param", f"pattern={pattern}"))


def word_count(folder: Path, _: Path | None) -> Step:
    each = f"SELECT unnest(string_split(line, ' ')) AS word FROM ({oracle.lines_of(folder / 'words/*')})"
    return Step(["words"], f"SELECT word || chr(9) || count(*) AS line FROM ({each}) GROUP BY word")


def index(folder: Path, _: Path | None) -> Step:
    lines = f"SELECT line, row_number() OVER () AS number FROM ({oracle.lines_of(folder / 'words/*')})"
    each = f"SELECT DISTINCT unnest(string_split(line, ' ')) AS word, number FROM ({lines})"
    listed = "list_sort(list(number)).list_aggregate('string_agg', ',')"
    sql = f"SELECT word || ',' || {listed} AS line FROM ({each}) GROUP BY word"
    return Step(["words"], sql)


def sort(folder: Path, _: Path | None) -> Step:
    return Step(["records"], f"{oracle.lines_of(folder / 'records')} ORDER BY line", ("--reducers", "1"))


def statistics(folder: Path, _: Path | None) -> Step:
    cents = "floor(amount * 100)::BIGINT"
    line = f"concat_ws(',', city, product, count(*), sum({cents}), max({cents})) AS line"
    return Step(["orders.csv"], f"SELECT {line} FROM '{folder}/orders.csv' GROUP BY city, product")


def join(folder: Path, _: Path | None) -> Step:
    tables = f"'{folder}/orders.csv' JOIN '{folder}/customers.csv' USING (customer)"
    sql = f"SELECT concat_ws(',', id, customer, address, amount, note) AS line FROM {tables}"
    return Step(["orders.csv", "customers.csv"], sql)


def sessions(folder: Path, _: Path | None) -> Step:
    gap = "second - lag(second) OVER (PARTITION BY customer ORDER BY second)"
    gaps = f"SELECT customer, {gap} AS gap FROM '{folder}/orders.csv'"
    line = "customer || ',' || count(*) FILTER (gap IS NULL OR gap > 86400) AS line"
    return Step(["orders.csv"], f"SELECT {line} FROM ({gaps}) GROUP BY customer")


def means(folder: Path, previous: Path | None) -> Step:
    centres = [[float((37 * each + 53 * axis * each) % 120) for axis in AXES] for each in range(CENTRES)]
    for part in previous.iterdir() if previous else []:
        for line in part.read_text().splitlines():
            each, count, *sums = map(int, line.split(","))
            centres[each] = [total / count / 1e6 for total in sums]
    gaps = [[f"(x{axis} - '{centre[axis]!r}'::DOUBLE)" for axis in AXES] for centre in centres]
    distances = ", ".join(" + ".join(f"{gap} * {gap}" for gap in each) for each in gaps)
    rows = f"SELECT *, [{distances}] AS distances FROM '{folder}/points.csv'"
    nearest = f"SELECT *, list_position(distances, list_min(distances)) - 1 AS centre FROM ({rows})"
    sums_sql = ", ".join(f"sum(floor(x{axis} * 1e6)::BIGINT)" for axis in AXES)
    sql = f"SELECT concat_ws(',', centre, count(*), {sums_sql}) AS line FROM ({nearest}) GROUP BY centre"
    parameter = ",".join(repr(value) for centre in centres for value in centre)
    return Step(["points.csv"], sql, ("--param", f"centres={parameter}"))


def ranks(folder: Path, previous: Path | None) -> Step:
    columns = "{page: 'BIGINT', rank: 'BIGINT', links: 'VARCHAR'}"
    files = previous / "part-*" if previous else folder / "graph"
    pages = f"read_csv('{files}', header = false, delim = '\\t', columns = {columns})"
    split = f"SELECT rank, string_split(links, ' ') AS targets FROM {pages}"
    shares = f"SELECT unnest(targets)::BIGINT AS page, rank // len(targets) AS share FROM ({split})"
    sums = f"SELECT page, sum(share)::BIGINT AS total FROM ({shares}) GROUP BY page"
    line = "concat_ws(chr(9), page, 150000 + coalesce(total, 0) * 85 // 100, links) AS line"
    return Step([] if previous else ["graph"], f"SELECT {line} FROM {pages} LEFT JOIN ({sums}) USING (page)")


JOBS = [
    Job("Grep", words, grep),
    Job("Words", words, word_count),
    Job("Index", words, index),
    Job("Sort", records, sort),
    Job("Statistics", orders, statistics),
    Job("Join", orders, join),
    Job("Sessions", orders, sessions),
    Job("Means", points, means, steps=5),
    Job("Ranks", graph, ranks, steps=3),
]
