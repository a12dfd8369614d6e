"""Writes the files that PandasParquetTest reads."""
# mypy: disable-error-code="import"
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

years = pd.DataFrame({"paid": [10, 20, 30]}, pd.RangeIndex(2025, 2020, -2, name="year"))
years.to_parquet("index-pyarrow.parquet", row_group_size=2)
years.to_parquet("index-fastparquet.parquet", engine="fastparquet")
pq.write_table(pa.table(years).slice(1), "index-stale.parquet")

times = pd.to_datetime(["2024-01-01", None]).as_unit("ns")
zoned = pd.DataFrame({"at": times.tz_localize("Europe/Berlin")})
zoned.to_parquet("int96-pyarrow.parquet", flavor="spark")
zoned.to_parquet("int96-fastparquet.parquet", engine="fastparquet", times="int96")

missing = pd.DataFrame({"at": times, "coarse": times.as_unit("ms"), "wait": pd.to_timedelta(["1h", "2h"])})
missing.to_parquet("missing-int64.parquet", engine="fastparquet", has_nulls=False)
missing[["at"]].to_parquet("missing-int96.parquet", engine="fastparquet", has_nulls=False, times="int96")
