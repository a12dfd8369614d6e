"""A bad office hour, squeezed into `span` seconds and repeated until morning."""

import math
import random
from typing import NamedTuple

SHORTEST_SPAN = 20
SPANS_UNTIL_MORNING = 10
EXODUS_AT = {"early": 0.1, "mid": 0.45, "late": 0.8}
REST_SECONDS = 3


class Absence(NamedTuple):
    peer: int
    how: str
    start: float
    end: float


class Storm:
    """In each span, 15% of the peers go for a while and 5% sleep. Once, 30% go home."""

    def __init__(self, peers: int, span: float, seed: int) -> None:
        self.peers = peers
        self.span = max(span, SHORTEST_SPAN)
        self.morning = SPANS_UNTIL_MORNING * self.span
        self.exodus = list(EXODUS_AT)[(seed - 1) % len(EXODUS_AT)]
        self.name = f"seed {seed} {self.exodus}"
        self.absences: list[Absence] = []
        self._dice = random.Random(seed)
        self.gone_home = self._dice.sample(range(peers), round(0.3 * peers))
        self._send_home()
        self.exodus_over = max(absence.start for absence in self.absences)
        for turn in range(round(0.2 * peers * SPANS_UNTIL_MORNING)):
            self._interrupt(turn)

    def events(self) -> list[tuple[float, int, str]]:
        going = [(each.start, each.peer, each.how) for each in self.absences]
        coming = [(each.end, each.peer, "wake" if each.how == "sleep" else "join") for each in self.absences]
        return sorted(going + coming)

    def csv(self) -> str:
        return "at_s,peer,event\n" + "".join(f"{at:.1f},{peer},{event}\n" for at, peer, event in self.events())

    def share_present(self, seconds: float) -> float:
        """The mean over the storm's first seconds."""
        away = sum(max(0.0, min(each.end, seconds) - each.start) for each in self.absences)
        return 1 - away / (self.peers * seconds)

    def _send_home(self) -> None:
        first = EXODUS_AT[self.exodus] * self.span
        for place, peer in enumerate(self.gone_home):
            start = self._dice.uniform(first, first + max(10, self.span / 6))
            self.absences.append(Absence(peer, "leave" if place % 2 else "crash", start, self.morning))

    def _interrupt(self, turn: int) -> None:
        start = (turn + self._dice.random()) * self.span / (0.2 * self.peers)
        if turn % 4 == 1:
            how, seconds = "sleep", float(self._dice.choice((20, 90)))
        else:
            how = self._dice.choice(("crash", "leave"))
            seconds = REST_SECONDS + self._dice.uniform(0.3, 1) * self.span
        taken = {
            each.peer
            for each in self.absences
            if each.start < start + seconds + REST_SECONDS
            and start < (math.inf if each.end == self.morning else each.end + REST_SECONDS)
        }
        if free := sorted(set(range(self.peers)) - taken):
            self.absences.append(Absence(self._dice.choice(free), how, start, start + seconds))
