"""Reads /paid through PostgreSQL's drivers. The argument names one. See DriversIT."""
# mypy: disable-error-code="import"
import os
import sys
import time
from datetime import date
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pandas as pd
import psycopg
import psycopg2
import pyodbc
import sqlalchemy

CLIENT = sys.argv[1]
URL = os.environ["DATABASE_URL"]
ROWS = 5000
COLUMNS = ["id", "day", "amount", "note"]
SECOND = (1, date(2024, 1, 2), Decimal("1.25"), "caf\u00e9's; 1")
ALL = 'SELECT * FROM "/paid" ORDER BY id'


def meet_killed_leader() -> None:
    Path("ready", CLIENT).touch()
    while not Path("killed").exists():
        time.sleep(0.05)


def read(cursor: Any, other: Any, marker: str) -> None:
    """Has one answer open while the leader dies, and asks another before there is a new one."""
    cursor.execute(ALL)
    rows = cursor.fetchmany(700)
    meet_killed_leader()
    other.execute(f'SELECT * FROM "/paid" WHERE day = {marker} AND note = {marker} AND amount > {marker}',
                  (SECOND[1], SECOND[3], Decimal("1.2")))
    assert [tuple(row) for row in other.fetchall()] == [SECOND]
    rows += cursor.fetchall()
    assert [column[0] for column in cursor.description] == COLUMNS
    assert [row[0] for row in rows] == list(range(ROWS)) and tuple(rows[1]) == SECOND and rows[0][3] is None


def with_psycopg() -> None:
    with psycopg.connect(URL) as connection, connection.cursor("batches") as cursor:
        read(cursor, connection.cursor(binary=True), "%s")


def with_psycopg2() -> None:
    connection = psycopg2.connect(URL)
    read(connection.cursor("batches"), connection.cursor(), "%s")


def with_odbc() -> None:
    at = urlsplit(URL)
    connection = pyodbc.connect(
        f"Driver={os.environ['ODBC_DRIVER']};Server={at.hostname};Port={at.port};Database=deskfarm;"
        f"Uid={at.username};Pwd={at.password};UseDeclareFetch=1;Fetch=700"
    )
    cursor = connection.cursor()
    tables = [(row.table_name, row.table_type) for row in cursor.tables()]
    assert sorted(tables) == [("/large", "VIEW"), ("/paid", "TABLE")], tables
    columns = [(row.column_name, row.type_name) for row in cursor.columns("/paid")]
    assert columns == list(zip(COLUMNS, ["int8", "date", "numeric", "text"])), columns
    assert not cursor.primaryKeys("/paid").fetchall() and not cursor.foreignKeys("/paid").fetchall()
    assert not cursor.statistics("/paid").fetchall() and not cursor.procedures().fetchall()
    assert cursor.getTypeInfo().fetchall() and not cursor.procedureColumns().fetchall()
    read(cursor, connection.cursor(), "?")


def with_pandas() -> None:
    engine = sqlalchemy.create_engine(URL.replace("postgresql:", "postgresql+psycopg:"))
    listed = sqlalchemy.inspect(engine)
    assert listed.get_table_names() == ["/paid"] and listed.get_view_names() == ["/large"]
    assert [column["name"] for column in listed.get_columns("/paid")] == COLUMNS
    assert len(pd.read_sql_table("/large", engine)) == 1000
    meet_killed_leader()
    frame = pd.read_sql_table("/paid", engine).sort_values("id")
    assert list(frame.id) == list(range(ROWS))
    assert tuple(frame.iloc[1]) == (1, pd.Timestamp(SECOND[1]), 1.25, SECOND[3]), frame.iloc[1]


globals()[f"with_{CLIENT}"]()
