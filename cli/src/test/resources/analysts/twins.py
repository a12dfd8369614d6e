"""Asks the gateway and a real PostgreSQL the same through each driver, with seeded values. See PostgresIT."""
# mypy: disable-error-code="import"
import os
import random
import subprocess
import sys
from datetime import date, datetime
from decimal import Decimal
from typing import Any, Callable
from urllib.parse import urlsplit

import psycopg
import psycopg2
import pyodbc
import sqlalchemy as sa

OURS, THEIRS = os.environ["GATEWAY"], os.environ["POSTGRES"]
RANDOM = random.Random(int(sys.argv[1]))
ERRORS = (psycopg.Error, psycopg2.Error, pyodbc.Error, sa.exc.SQLAlchemyError)
CLAIMS = '"/motor_claims"'
REFUSED = "refused: "
failures: list[str] = []


def make(table: str, query: str) -> None:
    subprocess.run(["deskfarm", "sql", f"CREATE OR REPLACE TABLE {table} AS {query}"], check=True, capture_output=True)
    with psycopg.connect(THEIRS, autocommit=True) as link:
        link.execute(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} AS {query}".replace("unhex", "bytes"))


def odbc(url: str, more: str = "") -> Any:
    at = urlsplit(url)
    return pyodbc.connect(f"Driver={os.environ['ODBC_DRIVER']};Server={at.hostname};Port={at.port};"
                          f"Database={at.path[1:]};Uid={at.username};Pwd={at.password};{more}", autocommit=True)


def second(url: str, **options: str) -> Any:
    link = psycopg2.connect(url, **options)
    link.autocommit = True
    return link.cursor()


def plain(value: Any) -> Any:
    """The dialects differ in the types of numbers, and in a quotient's last digits."""
    return f"{float(value):.13g} as a number" if isinstance(value, (int, float, Decimal)) else value


def attempt(ask: Callable[[], Any]) -> Any:
    try:
        return [[plain(value) for value in row] for row in ask()]
    except ERRORS as error:
        return REFUSED + str(error)


def check(what: Any, ours: Any, theirs: Any, may_refuse: bool = False) -> None:
    assert not isinstance(theirs, str), (what, theirs)
    if ours != theirs and not (may_refuse and isinstance(ours, str)):
        failures.append(f"{what}: {ours}, and not {theirs}")


def rows(cursor: Any, statement: str, values: Any = ()) -> Any:
    def ask() -> Any:
        cursor.execute(statement.replace("?", "?" if isinstance(cursor, pyodbc.Cursor) else "%s"), values)
        return cursor.fetchall()
    return attempt(ask)


def number(whole: int) -> Decimal:
    places = RANDOM.choice([0, 1, 1, 4])
    return whole + Decimal(RANDOM.randrange(10 ** places)).scaleb(-places)


def parameters() -> None:
    """PostgreSQL refuses an untyped fraction beside whole numbers, so it gets each value with its type."""
    reference = psycopg.connect(THEIRS, autocommit=True).cursor()
    cursors = {
        "ODBC": odbc(OURS).cursor(),
        "ODBC, unprepared": odbc(OURS, "UseServerSidePrepare=0").cursor(),
        "psycopg": psycopg.connect(OURS, autocommit=True).cursor(),
        "psycopg2": second(OURS),
        "ClientCursor": psycopg.ClientCursor(psycopg.connect(OURS, autocommit=True)),
    }
    cases: list[tuple[str, Callable[[], list[Any]]]] = [
        ("SELECT sum(paid * ?) FROM T", lambda: [number(1)]),
        ("SELECT sum(amount * ? + ?) FROM T WHERE paid >= ?", lambda: [number(1), number(0), number(100)]),
        ("SELECT count(*) FROM T JOIN (VALUES (?), (?)) v(paid) USING (paid)", lambda: [number(100), number(101)]),
        ("SELECT count(*) FROM T WHERE paid = (SELECT ?)", lambda: [number(100)]),
        ("SELECT count(*) FROM T WHERE paid >= ? AND code <> ?", lambda: [number(100) + Decimal("0.01"), "7.0"]),
        ("SELECT sum(x) FROM (VALUES (1), (?)) v(x)", lambda: [number(0)]),
        ("SELECT paid FROM T UNION ALL SELECT ? ORDER BY 1", lambda: [number(9)]),
        ("SELECT count(*) FROM T WHERE paid IN (?, ?) OR code = ?", lambda: [number(100), number(101), "7"]),
        ("SELECT ? AS t, substr(code, ?) FROM T WHERE code = ? ORDER BY paid LIMIT ?", lambda: ["01.5", 2, "007", 1]),
        ("SELECT count(*) OVER (ORDER BY paid RANGE ? PRECEDING) FROM T ORDER BY paid", lambda: [1]),
        ("SELECT round(amount, ?), coalesce(nullif(paid, 100), ?) FROM T ORDER BY paid", lambda: [1, number(5)]),
        ("SELECT count(*) FROM T WHERE day + ? > ?", lambda: [RANDOM.randrange(3), date(2024, 1, 2)]),
        ("SELECT count(*) FROM T WHERE digest = ?", lambda: [b"\x01\x02\xff"]),
        ("SELECT CAST(? AS NUMERIC), ?::numeric, CAST(rate AS NUMERIC), amount::float FROM T ORDER BY paid",
         lambda: [number(1), number(2)]),
    ]
    lists: list[tuple[str, Callable[[], list[Any]]]] = [
        ("SELECT sum(least(amount, ?)) FROM T", lambda: [float("inf")]),
        ("SELECT count(*) FROM T WHERE code = ANY(?)", lambda: [["007", "a b"]]),
        ("SELECT count(*) FROM T WHERE code = ?", lambda: ["{007}"]),
        ("SELECT count(*) FROM T WHERE day = ANY(?)", lambda: [[datetime(2024, 1, 2)]]),
    ]
    for name, cursor in cursors.items():
        for statement, draw in cases + (lists if name in ("psycopg", "psycopg2") else []):
            for _ in range(3 if name == "ODBC" else 1):
                text, values = statement.replace(" T", " " + CLAIMS), draw()
                check((name, text, values), rows(cursor, text, values), rows(reference, text, values))
    # A list has these places only in DuckDB's dialect.
    for ours, theirs, may_refuse in [("code IN ?", "code = ANY(?)", False), ("code NOT IN ?", "code <> ALL(?)", False),
                                     ("contains(?, code)", "code = ANY(?)", True)]:
        select = f"SELECT sum(paid) FROM {CLAIMS} WHERE "
        check(ours, rows(cursors["psycopg"], select + ours, [["007", "x"]]),
              rows(reference, select + theirs, [["007", "x"]]), may_refuse)


def changing_tables() -> None:
    """An error is PostgreSQL's own answer here, but a statement that is prepared afresh must work."""
    cursors = [odbc(OURS).cursor(), psycopg.connect(OURS, autocommit=True, prepare_threshold=0).cursor()]
    reference = psycopg.connect(THEIRS, autocommit=True, prepare_threshold=None).cursor()
    statement = 'SELECT * FROM "/shifting" WHERE id = ?'

    def named(cursor: Any) -> Any:
        got = rows(cursor, statement, [1])
        return got if isinstance(got, str) else [[column[0] for column in cursor.description], got]

    for columns in ["1 AS paid, 9 AS reserve", "8 AS reserve, 2 AS paid", "7.5 AS reserve, 2 AS paid"]:
        make('"/shifting"', "SELECT 1 AS id, " + columns)
        for cursor in cursors:
            check(columns, named(cursor), named(reference), may_refuse=True)
        check(columns, named(odbc(OURS).cursor()), named(reference))


def expressions() -> None:
    divisor = number(0) + Decimal("0.0004")

    def ask(url: str) -> Any:
        engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
        c = sa.Table(CLAIMS.strip('"'), sa.MetaData(), autoload_with=engine).c
        with engine.connect() as link:
            return link.execute(sa.select(c.paid / divisor, c.paid / c.rate, c.paid / 3, sa.cast(c.amount, sa.Float),
                                          sa.cast(c.rate, sa.Numeric)).order_by(c.paid)).all()

    def rounded(url: str) -> Any:
        return attempt(lambda: [[round(float(value), 5) for value in row] for row in ask(url)])

    check("SQLAlchemy", rounded(OURS), rounded(THEIRS))


def settings() -> None:
    def ask(url: str, statement: str, **options: str) -> Any:
        cursor = second(url, **options)
        cursor.execute(statement + "; SHOW transaction_isolation")
        isolation = cursor.fetchall()
        cursor.execute("SELECT TIMESTAMPTZ '2024-06-30 23:30:00+00'::DATE::VARCHAR")
        return isolation + cursor.fetchall()

    for name, value, may_refuse in [("TimeZone", "Europe/London", True), ("timezone", "UTC", False),
                                    ("default_transaction_isolation", "repeatable read", True),
                                    ("default_transaction_isolation", "read committed", False),
                                    ("statement_timeout", "0", False), ("application_name", "a b", False)]:
        option = f"-c {name}=" + value.replace(" ", "\\ ")
        check(option, attempt(lambda: ask(OURS, "", options=option)),
              attempt(lambda: ask(THEIRS, "", options=option)), may_refuse)
        statement = f"SET {name} TO '{value}'; COMMIT"
        check(statement, attempt(lambda: ask(OURS, statement)), attempt(lambda: ask(THEIRS, statement)), may_refuse)
    for statement in ["SET integer_division = true", "SET VARIABLE rate = 5", "SET ROLE ann"]:
        if not all(isinstance(attempt(lambda: ask(url, statement)), str) for url in (OURS, THEIRS)):
            failures.append(statement + " is accepted")


def listings() -> None:
    for table in ['"/years/2024"', '"/nested/2024/motor"']:
        make(table, "SELECT 1 AS version")
    cursors = [second(OURS), second(THEIRS)]
    columns = ("SELECT c.table_name::text, column_name::text FROM information_schema.columns c %s"
               " AND c.table_name ~ '/(motor_claims|years|nested).*' ORDER BY 1, 2")
    for statement in [
        columns % "WHERE table_name <> '/years/2024'",
        columns % "WHERE (table_name = '/years/2024' OR column_name = 'paid')",
        columns % "WHERE NOT (table_name = '/years/2024')",
        columns % "WHERE table_name LIKE '/motor\\_claims'",
        columns % "JOIN information_schema.tables t ON t.table_name = '/years/2024' WHERE true",
        'SELECT version FROM (SELECT 1) one, /* stored */ "/years/2024"',
    ]:
        check(statement, *(rows(cursor, statement.replace("%", "%%")) for cursor in cursors))
    check("ODBC's columns", *(attempt(lambda: [row[2:4] for row in odbc(url).cursor().columns("/motor\\_claims")])
                              for url in (OURS, THEIRS)))


psycopg.connect(THEIRS, autocommit=True).execute(
    "CREATE FUNCTION bytes(text) RETURNS bytea RETURN decode($1, 'hex')")
make(CLAIMS, """SELECT paid::BIGINT AS paid, code, amount::DECIMAL(12,2) AS amount, rate::DECIMAL(9,6) AS rate,
    DATE '2024-01-01' + (paid - 100) AS day, unhex(digest) AS digest
    FROM (VALUES (100, '007', 123456789.01, 1.034501, '0102ff'), (101, '7', 2.55, 0.0004, '01'),
                 (102, 'a b', 3.14, 2, '')) v(paid, code, amount, rate, digest)""")
for part in (parameters, changing_tables, expressions, settings, listings):
    part()
sys.exit("\n".join(failures) or None)
