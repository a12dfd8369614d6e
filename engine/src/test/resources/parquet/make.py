"""Writes this folder's files: one small table, as pyarrow, DuckDB and Spark save it. The argument names the writer."""
# mypy: disable-error-code="import"
import glob
import shutil
import sys
import tempfile
from datetime import date, datetime
from decimal import Decimal

SCHEMA = "id long, paid decimal(9,2), big decimal(30,4), day date, at timestamp, rate double, ok boolean, note string"
ROWS = [
    (1, Decimal("12.50"), Decimal("12345678901234567890.1234"), date(2024, 2, 29), datetime(2024, 5, 31, 13, 45, 0),
     123456789012.0, True, 'a,"b"\né'),
    (2, None, None, None, None, None, None, None),
    (-3, Decimal("-0.01"), Decimal("-0.0001"), date(1969, 12, 31), datetime(1969, 12, 31, 23, 59, 59, 123456),
     0.1, False, ""),
]


def spark() -> None:
    from pyspark.sql import SparkSession
    session = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false") \
        .config("spark.driver.bindAddress", "127.0.0.1").config("spark.driver.host", "127.0.0.1").getOrCreate()
    with tempfile.TemporaryDirectory() as folder:
        session.createDataFrame(ROWS, SCHEMA).write.parquet(folder + "/out")
        shutil.copy(glob.glob(folder + "/out/*.parquet")[0], "spark.parquet")


def others() -> None:
    import duckdb
    import pyarrow as pa
    import pyarrow.parquet as pq
    types = [pa.int64(), pa.decimal128(9, 2), pa.decimal128(30, 4), pa.date32(), pa.timestamp("us"), pa.float64(),
             pa.bool_(), pa.string()]
    table = pa.table([pa.array(values, kind) for values, kind in zip(zip(*ROWS), types)],
                     names=[field.split()[0] for field in SCHEMA.split(", ")])
    pq.write_table(table, "pyarrow.parquet", row_group_size=2, compression="zstd")
    duckdb.from_arrow(table).write_parquet("duckdb.parquet")
    pq.write_table(pa.table({
        "owner": [{"id": 7}], "id": [1], "Policy.Id": ["P1"], "tags": [["a"]],
        "count": pa.array([2**64 - 1], pa.uint64()), "small": pa.array([2**32 - 1], pa.uint32()),
        "utc": pa.array([1_500], pa.timestamp("ms", "UTC")), "time": pa.array([61], pa.time32("s")),
        "single": pa.array([0.1], pa.float32()), "nothing": pa.nulls(1), "nan": [float("nan")],
        "kind": pa.array(["fire"]).dictionary_encode(), "text": ["1.234,5"],
    }), "odd.parquet", compression="lz4")


if __name__ == "__main__":
    {"spark": spark, "others": others}[sys.argv[1]]()
