"""Seeded models against their references: a new process for each item, and another that reads what was stored."""

import json
import os
import random
import subprocess
import sys
import tempfile
import unittest
import zipfile
from pathlib import Path
from typing import Any

SEEDS = range(int(os.environ.get("SEEDS", 2)))

HEAD = """
import abc, collections, dataclasses, datetime, decimal, enum, functools, sys, threading, typing, numpy, pandas
T = typing.TypeVar("T")
"""

# Each defines `step`, which changes what it can reach and tells what it sees. # stands for its number.
TRAITS = ["""
class Peril#:
    listed = []
    def __init_subclass__(cls, rate): cls.listed.append(rate)
class Wind#(Peril#, rate=3): pass
class Fire#(Peril#, rate=2): pass
class Hail#(Wind#, rate=5): pass
def step(n): return Fire#.listed, [each.__name__ for each in Peril#.__subclasses__() + Wind#.__subclasses__()]
""", """
class Counting#(abc.ABCMeta):
    made = []
    def __init__(cls, *parts): super().__init__(*parts); cls.made.append(cls.__name__)
class Rule#(typing.Generic[T], metaclass=Counting#):
    @abc.abstractmethod
    def rate(self): pass
class Flat#(Rule#[int]):
    def rate(self): return super().rate() or 4
def step(n): return Counting#.made, Flat#().rate(), sorted(Rule#.__abstractmethods__), isinstance(Flat#(), Rule#)
""", """
class Basis#: young = 9; middle = 3; elderly = 5
class Guaranteed#(Basis#): young = 9
def step(n):
    Basis#.young += n
    return Guaranteed#.young, [each for each in vars(Basis#).items() if each[0][0] != "_"]
""", """
zed#, abe#, lock# = 1.5, 2.5, threading.Lock() if __name__ == "__main__" else None
def step(n): return abe#, [name for name, each in globals().items() if type(each) is float]
""", """
late# = 7
def step(n): return getattr(sys.modules[__name__], "late" + "#", None)
""", """
class Line#(enum.Enum):
    MOTOR = 1, "m"; CAR = 1, "m"; HOME = 2, "h"
    def __init__(self, code, letter): self.letter = letter
class Cover#(enum.IntFlag): FIRE = 1; FLOOD = 2
class Tag#(str, enum.Enum): A = "a"
class Close#(datetime.date, enum.Enum): Q4 = 2024, 12, 31
rates# = {Line#.HOME: 2}
def step(n):
    return (list(Line#.__members__), Line#.CAR.letter, rates#[Line#((2, "h"))], repr(Cover#(n % 4) | Cover#.FIRE),
            Tag#("a") is Tag#.A, Tag#.A.upper(), Tag#.A.value, Close#.Q4.isoformat())
""", """
def open#():
    reserve = 1000
    def pay(n):
        nonlocal reserve
        reserve -= n
    return pay, lambda: reserve
pay#, left# = open#()
def step(n): return pay#(n), left#()
""", """
flows# = numpy.zeros((4, 2))
paid#, due# = flows#.T
back# = flows#[::-1, 1:].view("i8")
frame# = pandas.DataFrame({"a": [1.0, 2.0]})
copy# = frame#.copy(deep=int(pandas.__version__[0]) < 3)
def step(n):
    paid#[1:] += n; due#[0] = -n; copy#.iloc[0, 0] = n
    return flows#.tolist(), back#.tolist(), frame#.a.tolist()
""", """
@dataclasses.dataclass(slots=True)
class Slim#: paid: int = 0
class Pair#(typing.NamedTuple): low: int; high: int = 2
class Row#(typing.TypedDict): paid: int
slim# = Slim#(4)
def step(n):
    slim#.paid += n
    return slim#, hasattr(slim#, "__dict__"), Pair#(n), Row#(paid=n)
""", """
def step(n):
    from pandas.tseries.holiday import Holiday, get_calendar
    get_calendar("USFederalHolidayCalendar").rules.append(Holiday("closed", month=3, day=n + 1))
    return len(get_calendar("USFederalHolidayCalendar").rules)
""", """
def step(n):
    import vendor
    if n % 2: import vendor.newer
    return vendor.EDITION, vendor.TABLE.read()
""", """
from statistics import variance
def step(n):
    from plain import basis
    if n % 2: from plain.deeper import stress
    if n > 2: __import__("shock")
    basis.RATES.append(n)
    return basis.RATES, variance([0, n])
""", """
class Table#:
    def __getstate__(self): return sys.executable
    def __setstate__(self, path): self.file = open(path, "rb")
table# = Table#(); table#.__setstate__(sys.executable)
def step(n): return table#.file.read(4)
"""]

FILES = {
    "statistics.py": "def variance(values): return 'the firm has its own'",
    "shock.py": "import plain.basis\nplain.basis.RATES.append('shocked')",
    "plain/basis.py": "RATES = [1]",
    "plain/deeper/stress.py": "from .. import basis\nbasis.RATES.append('stressed')",
}

VENDOR = {"vendor/__init__.py": "EDITION, TABLE = 1, open(__file__)",
          "vendor/newer.py": "import vendor\nvendor.EDITION = 2"}

RUN = """
def item(n): return repr([each(n) for each in STEPS])
if sys.argv[1:]:
    sys.path.append("installed")
    print(item(int(sys.argv[1])))
else:
    import deskfarm
    print(*deskfarm.connect().map(item, [1, 2, 3, 4] * 2, tasks=1, env="vendor.zip"), sep="\\n")
"""

CLASSES = HEAD + """
class Line(enum.Enum): MOTOR = 1; HOME = 2
class Cover(enum.IntFlag): FIRE = 1; FLOOD = 2
@dataclasses.dataclass(slots=True)
class Slim: paid: object
@dataclasses.dataclass(frozen=True, slots=True)
class Key: year: int
class Policy:
    def __init__(self, paid): self.paid = paid
class Pair(typing.NamedTuple): mean: object; worst: object
class Totals(dict):
    def __setitem__(self, key, value): super().__setitem__(key, [value])
class Claims(list): pass
class Tags(set): pass
class Cents(int):
    def __new__(cls, pounds): return super().__new__(cls, pounds * 100)
class Money(float): pass
class Exact(decimal.Decimal): pass
class Ranked(collections.OrderedDict): pass
class Curve(numpy.ndarray): pass
class Triangle(pandas.DataFrame): pass
"""

# A later edition of the script, in which the names mean other things.
CHANGED = HEAD + """
class Line(enum.Enum): HOME = 1; MOTOR = 2
class Pair(typing.NamedTuple): worst: object; mean: object
@dataclasses.dataclass
class Slim: due: object = 0
class Money: pass
"""

VALUES = """
import json, random, deskfarm
def made(seed):
    draw = random.Random(seed)
    def value(depth):
        n = draw.randrange(9)
        if not depth:
            curve, money = numpy.arange(n).view(Curve), Money(n)
            curve.basis = money.currency = "GBP"
            return draw.choice([n, Line.MOTOR, Cover(3), Cents(n), money, Exact(n), Tags([n]), curve,
                                Triangle({"a": [n]}), {Key(n): 1, Key(9): 2}, {Policy(n): 1, Policy(n): 2}])
        a, b = value(depth - 1), value(depth - 1)
        return draw.choice([Slim(a), Policy(b), Pair(a, b), Totals(paid=a), Claims([a, b]), Ranked(z=a, a=b)])
    return value(draw.randrange(4))
def seen(value):
    kind = type(value).__name__
    names = {"Line": "name", "Cover": "value", "Slim": "paid", "Policy": "paid", "Key": "year", "Pair": "mean worst",
             "Money": "real currency", "Curve": "basis size", "Triangle": "shape", "Cents": "real"}.get(kind)
    if names: return kind, [seen(getattr(value, name)) for name in names.split()]
    if isinstance(value, dict): return kind, [seen(list(each)) for each in value.items()]
    return kind, [seen(each) for each in value] if isinstance(value, (list, set)) else str(value)
"""


def python(folder: Path, program: str, *arguments: str) -> Any:
    (folder / "program.py").write_text(program)
    return subprocess.check_output([sys.executable, "program.py", *arguments], cwd=folder, text=True).splitlines()


def write(folder: Path, files: dict[str, str]) -> None:
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)


class References(unittest.TestCase):
    maxDiff = None

    def test_each_item_gives_what_a_new_process_gives(self) -> None:
        for seed in SEEDS:
            # Every pair of seeds has each trait once in the script, and once in a module.
            draw, folder = random.Random(seed // 2), Path(tempfile.mkdtemp(dir="."))
            script, files = HEAD + "STEPS = []\n", dict(FILES)
            for number, trait in draw.sample(list(enumerate(TRAITS)), len(TRAITS)):
                source = trait.replace("#", str(number))
                if (draw.randrange(2) + seed) % 2:
                    files[f"model{number}.py"] = HEAD + source
                    source = draw.choice([f"from model{number} import step\n"] * 2
                                         + [f"import model{number}\nstep = lambda n: model{number}.step(n)\n"])
                script += source + "STEPS.append(step)\n"
            write(folder, files)
            write(folder / "installed", VENDOR)
            with zipfile.ZipFile(folder / "vendor.zip", "w") as archive:
                for name, text in VENDOR.items():
                    archive.writestr(name, text)
            with self.subTest(seed):
                alone = [line for item in "1234" for line in python(folder, script + RUN, item)]
                self.assertEqual(python(folder, script + RUN), alone * 2)

    def test_any_process_reads_what_was_stored(self) -> None:
        folder = Path(tempfile.mkdtemp(dir="."))
        items = range(40 * len(SEEDS))
        show = "print(json.dumps(list(map(seen, {}))))\n".format
        given, back = python(folder, CLASSES + VALUES + show(f"map(made, {items})")
                             + show(f"deskfarm.connect().map(made, {items}, output='/references', replace=True)"))
        self.assertEqual(json.loads(back), json.loads(given))
        for classes in [CLASSES, CHANGED, HEAD]:
            [read] = python(folder, classes + VALUES + show("deskfarm.connect().results('/references')"))
            self.assertEqual(json.loads(read), json.loads(given))
