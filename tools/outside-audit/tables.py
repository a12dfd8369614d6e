"""A job's rows of numbers go straight into tables. Every reader must see the text that the job wrote."""
import random

from days import build_jobs
from gateway import Gateway
from office import Office
from samples import Tree, fetch, joined, lines, table, write


def numbers(draw: random.Random, rows: int) -> bytes:
    """Long stretches of one shape, with now and then a line that breaks it."""
    delimiter, upsets = draw.choice(",,;\t|"), draw.choice([0, 0.00002, 0.002])
    columns = [(draw.choice(["", "", "P", "ABCDEFGH", " ", "+", "x."]), draw.choice([0, 0, 2, 10, 16]),
                draw.choice([1, 10, 10**8, 10**16]), draw.choice([0, 1])) for _ in range(draw.choice([2, 3, 9, 60]))]
    text = []
    for _ in range(rows * 4 // len(columns)):
        values = [(prefix, draw.randrange(signed * (1 - most), most), width) for prefix, width, most, signed in columns]
        line = delimiter.join(f"{prefix}{'-' * (value < 0)}{abs(value):0{width}}" for prefix, value, width in values)
        if draw.random() < upsets:
            line = draw.choice(["", "total", f"{line}{delimiter}7", f'"{line}', f"{10**16}{line}", "é" * 9000])
        text.append(line + "\n")
    return "".join(text).encode()


def run(office: Office, draw: random.Random) -> None:
    local = office.folder / "local" / "tables"
    jar = build_jobs(local / "code") / "jobs.jar"
    tree: Tree = {f"f{number:02}": numbers(draw, draw.choice([1, 70, 3000, 40_000])) for number in range(24)}
    mixed = table(draw, 30_000).translate(None, b"\r\0").removeprefix(b"\xef\xbb\xbf") + b"\n"
    tree |= {"long": numbers(random.Random(5), 1_000_000), "mixed": mixed}
    wanted = sorted(joined(tree).split(b"\n"))
    office.must("put", write(local / "in", tree), "/tables/in", "--chunk-size", "200MB")
    digests = set()
    # Each job after the first reads tables, in slices.
    for source, target, maps in (("in", "one", 1), ("one", "two", 97), ("two", "three", 3)):
        report = office.must("run", "--jar", jar, "--class", "Respell", "--maps", maps, "--input", f"/tables/{source}",
                             "--output", f"/tables/{target}", "--json").json()
        digests.add(report["output_digest"])
        got = fetch(office, f"/tables/{target}")[1]
        office.check("2: numbers come back as they were written", sorted(joined(got).split(b"\n")) == wanted, target)
        office.check("the report counts the lines and bytes", (report["output_records"], report["output_bytes"])
                     == (len(wanted) - 1, len(joined(tree))), report)
        with Gateway(office) as gateway:
            office.check("the gateway gives what get does", gateway.folder(f"/tables/{target}", draw) == got, target)
    report = office.must("stream", "--mapper", "cat", "--reducers", 0, "-D", "stream.output.plain=true", "--maps", 11,
                         "--input", "/tables/one", "--output", "/tables/copy", "--json").json()
    office.check("2: a script reads tables as text", lines(fetch(office, "/tables/copy")[1]) == lines(tree), report)
    office.check("the same lines have the same digest", digests == {report["output_digest"]}, (digests, report))
    office.must("fsck")
