"""Checks answers with DuckDB, which shares no code with deskfarm."""

from pathlib import Path

from .tools import CACHE, ROOT, java, output_of

DUCKDB = "2.0.0.1"


def query(sql: str) -> str:
    jar = CACHE / f"duckdb_jdbc-{DUCKDB}.jar"
    if not jar.exists():
        artifact = f"-Dartifact=org.duckdb:duckdb_jdbc:{DUCKDB}"
        output_of("mvn", "-q", "-N", "-f", ROOT, "dependency:copy", artifact, f"-DoutputDirectory={CACHE}")
    return output_of(java(), "--enable-native-access=ALL-UNNAMED", "-cp", jar, ROOT / "bench/Duck.java", sql).strip()


def fingerprint(lines_sql: str) -> str:
    """The number of lines and the sum of their hashes: equal for the same lines in any order."""
    return query(f"SELECT count(*) || ' lines, ' || coalesce(sum(hash(line)), 0) FROM ({lines_sql}\n)")


def expected_risk(claims: Path) -> str:
    return fingerprint((ROOT / "bench/risk.sql").read_text().replace("{claims}", f"{claims}/*.csv"))


def of_files(pattern: Path) -> str:
    options = "header = false, auto_detect = false, delim = E'\\x01', quote = '', columns = {line: 'VARCHAR'}"
    return fingerprint(f"SELECT line FROM read_csv('{pattern}', {options})")
