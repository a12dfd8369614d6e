"""Awkward CSV comes back byte for byte, and jobs read it as Python's csv module does."""
import csv
import datetime
import gzip
import io
import math
import random
import re
from pathlib import Path

from copies import holders, tables
from office import Office, system
from samples import Tree, expect, fetch, joined, lines, table, write


def rows(content: bytes) -> dict[int, list[str]]:
    """The records of a sample table, by the line on which each starts."""
    text = content.decode("utf-8-sig")
    reader = csv.reader(io.StringIO(text, newline=""), delimiter=text[2], strict=True)
    next(reader)
    found, line = {}, 2
    for row in reader:
        if any(row):
            found[line] = row
        line = reader.line_num + 1
    return found


def agrees(field: str, readings: str) -> bool:
    whole, date, text, *_ = readings.split(",")
    if re.fullmatch(r"[-+]?[0-9]{1,18}", field) and whole != str(int(field)):
        return False
    if re.fullmatch(r"[1-9][0-9]{3}-[0-9]{2}-[0-9]{2}", field):
        try:
            expected = str(datetime.date.fromisoformat(field))
        except ValueError:
            expected = "?"
        if date != expected:
            return False
    return text == field.encode().hex()


def may_be_total(found: dict[int, list[str]], line: int) -> bool:
    """By the manual, a row with a sum is a total. By the known issues, so may be one with no label."""
    def figure(field: str) -> float:
        return float(field) if re.fullmatch(r"-?[0-9]+(\.[0-9]+)?", field) else 0
    above = zip(*(row for start, row in found.items() if start < line))
    return not found[line][0].strip() or any(
        figure(field) and math.isclose(figure(field), sum(map(figure, column)), rel_tol=1e-12)
        for field, column in zip(found[line], above))


def dump(office: Office, tree: Tree, remote: str, *options: object) -> list[bytes]:
    job = ("run", "--jar", office.folder / "dump.jar", "--class", "Dump", "--input", remote,
           "--output", "/dump", *options)
    answer = office.call(*job)
    if total := re.search(r"(\w+\.csv), line (\d+).*looks like a total", answer.error):
        office.check("a record is taken for a total only if it has a sum or no label",
                     may_be_total(rows(tree[total[1]]), int(total[2])), total[0])
        answer = office.call(*job, "--allow", "totals")
    office.check("a sound request succeeds", answer.status == 0, answer.error[-600:])
    output = lines(fetch(office, "/dump")[1])
    office.call("rm", "-r", "--purge", "/dump")
    return output


def check_against_python(office: Office, tree: Tree, output: list[bytes]) -> None:
    expected = {(name, line): row for name, content in tree.items() for line, row in rows(content).items()}
    wrong = []
    for printed in output:
        name, line, *readings = printed.decode().split("\t")
        row = expected.pop((name, int(line)), None)
        if row is None or not all(map(agrees, row, readings)):
            wrong.append((row, printed))
    office.counts["rows compared with Python's"] += len(output)
    office.check("a job reads each CSV row once, as written", not wrong and not expected,
                 f"{len(wrong)} wrong, as {wrong[:2]}; {len(expected)} missing, as {list(expected.items())[:2]}")


def run(office: Office, draw: random.Random) -> None:
    local, classes = office.folder / "local" / "texts", office.folder / "classes"
    api = next(office.command.parent.glob("api/**/deskfarm-api-*[0-9].jar"))
    system("javac", "-cp", api, "-d", classes, Path(__file__).with_name("Dump.java"))
    system("jar", "cf", office.folder / "dump.jar", "-C", classes, ".")

    broken = {f"b{number}.csv": table(draw, 14000, malformed=True) for number in range(30)}
    sound = {f"s{number}.csv": table(draw, 14000) for number in range(30)}
    # Compressed files are never stored by column, so they show what each reading is of plain text.
    office.must("put", write(local, {name: gzip.compress(text, 1) for name, text in sound.items()}), "/zipped")
    plain = dump(office, sound, "/zipped")
    check_against_python(office, sound, plain)
    write(local, {f"{name[0]}/{name}": text for name, text in (broken | sound).items()})
    for size, maps in ((22_000_000, 90), (draw.randrange(280_000, 500_000), 7)):
        earlier = holders(office)
        office.must("put", local, f"/{size}", "--chunk-size", size)
        office.counts["frames stored by column"] += sum(
            tables(office.copy(min(peers), name)) for name, peers in holders(office).items() if name not in earlier)
        expect(office, "1: any text reads back identical", f"/{size}/b", broken)
        expect(office, "1: any text reads back identical", f"/{size}/s", sound)
        stored = dump(office, sound, f"/{size}/s", "--maps", maps)
        office.check("a job reads a table as it reads text", stored == plain,
                     [pair for pair in zip(stored, plain) if pair[0] != pair[1]][:2])
        office.must("stream", "--mapper", "od -An -v -tx1 -w1000000", "--reducers", 0, "--encoding", "bytes",
                    "--input", f"/{size}/b/b[0-3].csv", "--output", f"/hex{size}", "--maps", maps)
        seen = bytes.fromhex(joined(fetch(office, f"/hex{size}")[1]).decode())
        office.check("a script gets each line once", lines({"": seen}) == lines(dict(list(broken.items())[:4])), size)
        for name in draw.sample(sorted(broken), 3):
            answer = office.call("run", "--jar", office.folder / "dump.jar", "--class", "Dump",
                                 "--input", f"/{size}/b/{name}", "--output", f"/{size}{name}", "--allow", "totals")
            office.check("a malformed row fails the job, with its file and line",
                         answer.status == 1 and f"{name}, line" in answer.error or well_formed(broken[name]),
                         answer.error)


def well_formed(content: bytes) -> bool:
    try:
        return all(len(row) == 6 for row in rows(content).values())
    except (csv.Error, UnicodeError):
        return False
