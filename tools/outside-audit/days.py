"""Days of claims in every format that a job reads, the audit's own jobs, and their answers worked out plainly."""
import collections
import csv
import gzip
import os
import random
import zipfile
from dataclasses import dataclass
from pathlib import Path

from office import system
from samples import write

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
HEADER = "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents,note\n"
FORMATS = ["csv", "csv", "csv", "tiny", "gz", "zip", "zst", "parquet"]
CONVERT = """import sys, pyarrow, pyarrow.csv, pyarrow.parquet
source, target = sys.argv[1:]
if target.endswith("zst"):
    with pyarrow.CompressedOutputStream(target, "zstd") as out: out.write(open(source, "rb").read())
else:
    table = pyarrow.csv.read_csv(source, parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True))
    pyarrow.parquet.write_table(table, target, row_group_size=1500)
"""
# The same as Tally.java, with no combiner.
SCRIPTS = {"map.sh": rb"""#!/bin/sh
awk -F, -v rate="$(cat rate)" 'BEGIN { file = ENVIRON["mapreduce_map_input_file"]
  day = substr(file, index(file, "/day") + 4, 4) + 0 }
{ printf "%s\t%.0f\t%d\n", $1, rate * $2, day }'
""", "reduce.sh": rb"""#!/bin/sh
awk 'function flush() { if (rows) printf "%s,%d,%.0f,%d,%s\n", key, rows, paid, days, ENVIRON["night"] }
$1 != key { flush(); key = $1; rows = paid = days = 0
  if (key == "P0000000001" && system("while [ -e $gates/hold ]; do sleep 0.1; done; [ ! -e $gates/fail ]")) exit 9 }
{ rows++; paid += $2; days += $3 }
END { flush() }'
"""}


@dataclass
class Day:
    """What is put, and for each of its files the same rows as plain CSV."""
    folder: Path
    plain: dict[str, Path]


def claims(draw: random.Random, rows: int) -> bytes:
    """Claims recur from day to day, so that folding has work to do. Policy 1, the gate, is in every file."""
    lines = [HEADER]
    for row in range(rows):
        policy = draw.randrange(2, 3000) if row else 1
        note = f'"a, ""b""\n{row}"' if row % 50 == 9 else f"{draw.getrandbits(256):x}"
        lines.append(f"{draw.randrange(1, 2**62)},P{policy:010},{policy * 4 + row % 3},{2020 + policy % 3}-02-01,"
                     f"2024-{draw.randint(1, 12):02}-{draw.randint(1, 28):02},{draw.randrange(-10**5, 10**7)},"
                     f"{draw.randrange(10**7)},{note}\n")
    return "".join(lines).encode()


def make_day(folder: Path, draw: random.Random, form: str, files: int = 0) -> Day:
    """A compressed file is over 1 MiB, from which its text is stored too."""
    count, rows = {"csv": (2, 3000), "tiny": (25, 8), "parquet": (1, 8000)}.get(form, (1, 22000))
    plain = write(folder / "plain", {f"f{number}.csv": claims(draw, rows) for number in range(files or count)})
    if form in ("csv", "tiny"):
        return Day(plain, {path.name: path for path in sorted(plain.iterdir())})
    source, target = plain / "f0.csv", folder / "packed" / f"f0.{form}"
    target.parent.mkdir()
    if form == "gz":
        text = source.read_bytes()
        target.write_bytes(gzip.compress(text[:999], 1) + gzip.compress(text[999:], 1))
    elif form == "zip":
        with zipfile.ZipFile(target, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
            archive.write(source, source.name)
    else:
        system(ROOT / "target" / "analyst-tools" / "bin" / "python", "-c", CONVERT, source, target)
    return Day(target.parent, {target.name: source})


def tally(files: dict[str, Path], rate: int, night: int) -> list[bytes]:
    sums: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
    for name, path in files.items():
        day = int(name.partition("/day")[2][:4])
        with open(path, newline="") as file:
            for row in csv.DictReader(file):
                total = sums[row["policy_id"]]
                total[:] = total[0] + 1, total[1] + rate * int(row["paid_cents"]), total[2] + day
    return sorted(f"{policy},{rows},{paid},{days},{night}".encode() for policy, (rows, paid, days) in sums.items())


def build_jobs(folder: Path) -> Path:
    """Fills the folder with jobs.jar and the scripts."""
    tools, api = Path(os.environ["JAVA_HOME"]) / "bin", ROOT / "api" / "target" / "classes"
    write(folder, SCRIPTS)
    system(tools / "javac", "-cp", api, "-d", folder / "classes", HERE / "Tally.java", HERE / "Respell.java")
    system(tools / "jar", "cf", folder / "jobs.jar", "-C", folder / "classes", ".")
    return folder
