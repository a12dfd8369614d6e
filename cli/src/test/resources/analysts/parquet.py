"""Saves the generated claims in `claims` as Parquet, in several ways, under `parquet`."""
# mypy: disable-error-code="import"
import os
from pathlib import Path

import duckdb
import pyarrow.csv
import pyarrow.parquet as pq

os.mkdir("parquet")
tables = [pyarrow.csv.read_csv(path, parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True))
          for path in sorted(Path("claims").iterdir())]
# Row groups that are much smaller than a chunk, and much larger, and no multiple of a batch.
pq.write_table(tables[0], "parquet/0.parquet", row_group_size=777, compression="gzip", write_page_index=True)
pq.write_table(tables[1], "parquet/1.parquet", row_group_size=9001, data_page_version="2.0", data_page_size=5000)
pq.write_table(tables[1].slice(0, 0), "parquet/empty.parquet")
for number, table in enumerate(tables[2:], 2):
    duckdb.from_arrow(table).write_parquet(f"parquet/{number}.parquet", compression="zstd", row_group_size=4096)
