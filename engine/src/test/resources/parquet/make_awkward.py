"""Writes the files that AwkwardParquetTest and AwkwardFilesIT read."""
# mypy: disable-error-code="import"
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq


def write(name: str, *batches: object, **options: object) -> Path:
    """One row group for each batch, of which the first gives the schema."""
    tables = [pa.table(batch) for batch in batches]
    with pq.ParquetWriter(name + ".parquet", tables[0].schema, **options) as writer:
        for table in tables:
            writer.write_table(table.cast(tables[0].schema))
    return Path(name + ".parquet")


def patch(file: Path, old: bytes, new: bytes) -> None:
    content = file.read_bytes()
    assert old in content
    file.write_bytes(content.replace(old, new, 1))


def claims(first: int, count: int) -> dict[str, object]:
    return {"settled": pa.array([True] * count, pa.bool_()), "claim": pa.array(range(first, first + count), pa.int64())}


PLAIN = {"compression": "none", "use_dictionary": False, "write_statistics": False, "store_schema": False}

write("zoned", {"loss": pd.to_datetime(["2025-01-01"]).tz_localize("Asia/Tokyo")})
write("period", pd.DataFrame({"year": pd.PeriodIndex(["2025"], freq="Y")}))
write("seconds", {"delay": pa.array([60], pa.duration("s"))})
write("nanoseconds", {"delay": pa.array([60 * 10**9], pa.duration("ns"))})
write("large-double", {"id": [2.0**60]})
write("unnamed-column", {"": [1], "paid": [70]})
write("empty-group-nested", {"claim.id": [4, 5], "tags": [["a"], []]}, {"claim.id": [], "tags": []})
write("empty-group", claims(0, 4), claims(4, 4), claims(8, 4), claims(12, 0), claims(12, 4))
pd.DataFrame({"paid": [10.0, 4.25]}).to_parquet("fastparquet.parquet", engine="fastparquet", has_nulls="infer",
                                                compression=None)

# No current writer packs levels by the bit. For 32 nulls and 32 values, both encodings take eight bytes.
levels = write("bit-packed", {"paid": [None] * 32 + list(range(32))}, **PLAIN)
patch(levels, b"\x15\x00\x15\x06\x15\x06", b"\x15\x00\x15\x08\x15\x08")
patch(levels, b"\x04\x00\x00\x00\x40\x00\x40\x01", bytes(4) + b"\xff" * 4)

# The page's header says that it has 62 bytes, where its column has room for 30.
patch(write("overlong-page", {"claim": [1, 2, 3]}, **PLAIN), b"\x15\x3c\x15\x3c", b"\x15\x3c\x15\x7c")

# As DuckDB writes 'infinity' and '-infinity'.
write("infinite", {"day": pa.array([2**31 - 1, 1 - 2**31], pa.date32()),
                   "at": pa.array([2**63 - 1, 1 - 2**63], pa.timestamp("us"))})

write("accents", {"broker": ["Zoë"]})
write("one-column", {"paid": [10, None, 30]})
# From 32,767 categories on, fastparquet gives each row's category in 32 bits.
pd.DataFrame({"policy": pd.Categorical([5], range(33_000))}).to_parquet("many-categories.parquet", engine="fastparquet",
                                                                        compression="zstd")

# A page as Hadoop frames LZ4: two lengths, and a block as long as the 20 bytes that it unpacks to, which are 7, 7, 8, 9
# and 5. It takes the place of a plain page of seven numbers, and the header and footer are then corrected.
framed = write("lz4-framed", pa.table([[0x55555555] * 7], pa.schema([pa.field("digit", pa.int32(), False)])), **PLAIN)
block = b"\x40\x07\0\0\0\x04\0" + b"\xc0\x08\0\0\0\x09\0\0\0\x05\0\0\0"
patch(framed, b"\x55" * 28, b"\0\0\0\x14" * 2 + block)
patch(framed, b"\x15\x38\x15\x38\x2c\x15\x0e", b"\x15\x28\x15\x38\x2c\x15\x0a")
patch(framed, b"digit\x15\x00", b"digit\x15\x0a")
framed.write_bytes(framed.read_bytes().replace(b"\x16\x0e", b"\x16\x0a"))
assert pq.read_table(framed)["digit"].to_pylist() == [7, 7, 8, 9, 5]

write("wide", {name: [0.5] * 200_000 for name in ["paid.total", "paid", *map(str, range(30))]}, compression="zstd")

# Row r of column c has r // 1000 + c, as text in odd columns; null if that is a multiple of 7.
steps = [[n if n % 7 else None for n in range(column, column + 20) for _ in range(1000)] for column in range(400)]
write("scenarios", {f"p{n}": pa.array(step).cast("string" if n % 2 else "int64") for n, step in enumerate(steps)},
      write_statistics=False, store_schema=False)

# Spark's older calendar has 0001-01-01 two days before everyone else's.
days = {"opened": pa.array([-719164, 19000], pa.date32()), "closed": pa.array([-141427, 19000], pa.date32())}
write("spark-legacy", pa.table(days).replace_schema_metadata({"org.apache.spark.legacyDateTime": ""}))

# The schema says that the column of UUIDs has 32-bit integers.
uuids = write("uuid-of-integers", {"claim": pa.array([bytes(16)], pa.uuid())}, **PLAIN)
patch(uuids, b"\x15\x0e\x15\x20", b"\x15\x02\x15\x20")

# The library decodes these two. AwkwardParquetTest damages them at known places.
write("flags", {"v": [n % 4 == 1 for n in range(90)]}, **PLAIN)
write("deltas", {"v": [None if n % 5 == 2 else n * n % 71 for n in range(90)]}, column_encoding="DELTA_BINARY_PACKED",
      **PLAIN)
