"""Checks answers with DuckDB, which shares no code with deskfarm."""

import re
import resource
from collections.abc import Sequence
from pathlib import Path

from .tools import CACHE, ROOT, java, output_of

DUCKDB = "2.0.0.1"


def install() -> Path:
    jar = CACHE / f"duckdb_jdbc-{DUCKDB}.jar"
    if not jar.exists():
        artifact = f"-Dartifact=org.duckdb:duckdb_jdbc:{DUCKDB}"
        output_of("mvn", "-q", "-N", "-f", ROOT, "dependency:copy", artifact, f"-DoutputDirectory={CACHE}")
    return jar


def query(sql: str, prefix: Sequence[str] = ()) -> str:
    duck = (java(), "--enable-native-access=ALL-UNNAMED", "-cp", install(), ROOT / "bench/Duck.java")
    return output_of(*prefix, *duck, sql).strip()


def fingerprint(lines_sql: str) -> str:
    """The number of lines and the sum of their hashes: equal for the same lines in any order."""
    return query(f"SELECT count(*) || ' lines, ' || coalesce(sum(hash(line)), 0) FROM ({lines_sql}\n)")


def risk_sql(claims: Path) -> str:
    return (ROOT / "examples/src/test/resources/risk.sql").read_text().replace("?", f"'{claims}/*.csv'")


def risk_sql_on_parquet(claims: Path, file: Path) -> str:
    """Converts the claims first."""
    before, source, after = re.split(r"(read_csv\(.*?}\))", risk_sql(claims), flags=re.DOTALL)
    query(f"COPY (FROM {source}) TO '{file}'; SELECT 1")
    return f"{before}'{file}'{after}"


def expected_risk(claims: Path) -> str:
    return fingerprint(risk_sql(claims))


def write(lines_sql: str, folder: Path, prefix: Sequence[str] = ()) -> float:
    """Writes lines to part files, and returns the seconds that DuckDB itself took."""
    options = "header false, delim E'\\x01', quote '', per_thread_output, filename_pattern 'part-{i}'"
    timed = f"""SET preserve_insertion_order = false; SET VARIABLE began = now();
        COPY ({lines_sql}\n) TO '{folder}' ({options}); SELECT epoch(now()) - epoch(getvariable('began'))"""
    return float(query(timed, prefix))


def write_with_cpu(lines_sql: str, folder: Path) -> tuple[float, float]:
    """As write, and also returns the CPU seconds, less those of starting DuckDB."""

    def used() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    start = used()
    query("SELECT 1")
    middle = used()
    seconds = write(lines_sql, folder)
    return seconds, (used() - middle) - (middle - start)


def lines_of(pattern: Path, longest: int = 2_000_000) -> str:
    options = "header = false, auto_detect = false, delim = E'\\x01', quote = '', columns = {line: 'VARCHAR'}"
    return f"SELECT line FROM read_csv('{pattern}', {options}, max_line_size = {longest})"


def of_files(pattern: Path) -> str:
    return fingerprint(lines_of(pattern, longest=30_000_000))
