"""Files to put, and ways to tell whether they came back."""
import random
import shutil
from pathlib import Path
from typing import Callable

from client import Answer, Client

Tree = dict[str, bytes]

ODD = ["", " ", "0", "-0", "+1", "00", "007", "-007", "1.50", "1.", ".5", "-", "--1", "1-", "1e+05", "(12)", "1 234",
       " 5", "5 ", "9999999999999999", "10000000000000000", "-9999999999999999", "9223372036854775807",
       "-9223372036854775808", "9223372036854775808", "1" * 40, "0" * 17, "0000-00-00", "0000-01-01", "2023-02-29",
       "2024-02-29", "2024-13-01", "2024-00-10", "2024-01-32", "2024-16-01", "2024-1-01", "9999-12-31", "2024/02/01",
       "20240201", "2024-02-01 00:00", "-024-02-01", "2024-02-0:", "12:", "/1", "P", "P-0", "P-1", "P00000000001",
       "Q0000000001", "é1", "١٢", "\x00", "\x001", 'a"b', '"', "a\nb", "a\r\nb", "a\rb", "\n",
       ",", ";", "\t", "|", "NULL"]


def column(draw: random.Random) -> Callable[[int], str]:
    """A regular column, of a kind that a store might pack."""
    width = draw.choice([1, 2, 8, 10, 15, 16, 17, 19])
    prefix = draw.choice(["P", "INV-", "-", "+", "0x", "1.", "é", "ABCDEFGH", "ABCDEFGHI", "A1B", " ", "2024-01-"])
    few = draw.sample(ODD, draw.choice([1, 2, 5, 30]))
    kinds: list[Callable[[int], str]] = [
        str, lambda row: str(draw.randrange(-10**width, 10**width)), lambda row: f"{draw.randrange(1000):0{width}}",
        lambda row: f"{draw.randrange(-99, 99):0{width}}", lambda row: f"{prefix}{draw.randrange(10**6):0{width}}",
        lambda row: f"{prefix}{draw.randrange(-50, 5000)}", lambda row: f"{draw.random() * 1000:.2f}",
        lambda row: f"{draw.randrange(1990, 2030)}-{draw.randint(1, 12):02}-{draw.randint(1, 28):02}",
        lambda row: f"{draw.randrange(10000):04}-{draw.randint(0, 15):02}-{draw.randint(0, 31):02}",
        lambda row: f"{draw.randrange(1990, 2030)}{draw.randint(1, 12):02}{draw.randint(1, 31):02}",
        lambda row: draw.choice(few), lambda row: f"code{draw.randrange(250 + width)}x",
        lambda row: f"note {draw.random()}{draw.choice(few)}"]
    return draw.choice(kinds)


def table(draw: random.Random, rows: int, malformed: bool = False) -> bytes:
    """Columns c0 to c5, regular but for a rare odd field. Only a malformed one breaks RFC 4180."""
    delimiter, ending = draw.choice(",,,;\t|"), draw.choice(["\n", "\n", "\r\n"])
    columns = [(column(draw), draw.random() < 0.2, draw.choice([0, 0, 0.0001, 0.0005, 0.02])) for _ in range(6)]
    upsets = draw.choice([0, 0.0001, 0.001]) + 0.0002 * malformed
    lines = [draw.choice(["", "\ufeff"]) + delimiter.join(f"c{number}" for number in range(6)) + ending]
    for row in range(rows):
        fields = []
        for make, quoted, oddness in columns:
            text = draw.choice(ODD) if draw.random() < oddness else make(row)
            if quoted or draw.random() < oddness or any(mark in text for mark in delimiter + '"\r\n'):
                text = '"' + text.replace('"', '""') + '"'
            fields.append(text)
        line, end = delimiter.join(fields), ending
        if draw.random() < upsets:
            end = draw.choice(["\n", "\r\n", "\r", ending * 2, ending + delimiter * 5 + ending])
            if malformed:
                line += draw.choice([delimiter, '"', 'x"y', '"x', "\udcff", ending + "short", delimiter * 300])
        lines.append(line + end)
    text = "".join(lines)
    return (text.rstrip("\r\n") if draw.random() < 0.4 else text).encode(errors="surrogateescape")


def tiny_files(draw: random.Random, count: int, label: str) -> Tree:
    """Numbered lines, in files on both sides of the size up to which they share objects."""
    tree = {}
    for number in range(count):
        size = draw.choice([65535, 65536, 65537]) if draw.random() < 0.03 else draw.choice([0, 1, 40, 700, 3000])
        text = "".join(f"{label}.{number}.{line}.{draw.getrandbits(40)}\n" for line in range(size // 12 + 1))
        tree[f"d{number % 3}/f{number:04}.txt"] = text.encode()[:size]
    return tree


def write(folder: Path, tree: Tree) -> Path:
    shutil.rmtree(folder, ignore_errors=True)
    for name, content in tree.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(content)
    return folder


def read(folder: Path) -> Tree:
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def fetch(client: Client, remote: str, *options: str) -> tuple[Answer, Tree]:
    local = client.folder / "local" / f"got-{random.getrandbits(60)}"
    local.parent.mkdir(exist_ok=True)
    answer = client.call("get", remote, local, *options)
    client.check("a failed get leaves nothing", answer.status == 0 or not local.exists(), remote)
    tree = read(local)
    shutil.rmtree(local, ignore_errors=True)
    return answer, tree


def expect(client: Client, promise: str, remote: str, tree: Tree) -> None:
    answer, got = fetch(client, remote)
    wrong = sorted(name for name in tree.keys() | got.keys() if tree.get(name) != got.get(name))
    client.check(promise, not wrong, f"{remote}: {len(wrong)} files differ, as {wrong[:3]}; {answer.error[-400:]}")


def joined(tree: Tree) -> bytes:
    return b"".join(tree[name] for name in sorted(tree))


def lines(tree: Tree) -> list[bytes]:
    return sorted(line for content in tree.values() for line in content.removeprefix(b"\xef\xbb\xbf").splitlines())


def echoed(client: Client, remote: str) -> list[bytes]:
    """The lines that a script copied, less the tab that each has gained."""
    return [line.removesuffix(b"\t") for line in lines(fetch(client, remote)[1])]
