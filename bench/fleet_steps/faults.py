"""The errors that one machine's peers have logged, with their stack traces."""

import json
import re
from argparse import Namespace

HALT = "Stopping on an internal error"
# An entry runs until the next line that starts with a date. What the JVM itself prints has none.
ERROR = re.compile(r"^(?:\d{4}-\S+ \S+ \[[^\n]*?\] ERROR |Exception in |# A fatal ).*?(?=^\d{4}-|\Z)", re.M | re.S)
LONGEST = 8_000


def new_errors(options: Namespace) -> list[str]:
    """Those since the last call. They go to the client at once, since a machine may be lost with its logs."""
    marks = options.records / "read.json"
    read = json.loads(marks.read_text()) if marks.exists() else {}
    found = []
    for log in sorted(options.records.glob("*.log")):
        with log.open("rb") as file:
            file.seek(read.get(log.name, 0))
            text = file.read().decode(errors="replace")
            read[log.name] = file.tell()
        found += [f"peer {log.stem} on {options.host}: {entry[:LONGEST]}" for entry in ERROR.findall(text)]
    marks.write_text(json.dumps(read))
    return found
