"""A bad office hour, squeezed into `span` seconds and repeated until morning. The traces are in bench/storms."""

import csv
from typing import NamedTuple

from .tools import ROOT

SHORTEST_SPAN = 20
SPANS_UNTIL_MORNING = 10
NOTICE_SECONDS = 2
RETURNS = ("join", "wake")


class Event(NamedTuple):
    at: float
    peer: int
    what: str


class Storm:
    """The trace for this many peers whose span is nearest, stretched to the span."""

    def __init__(self, peers: int, span: float, seed: int) -> None:
        self.peers = peers
        self.span = max(span, SHORTEST_SPAN)
        self.morning = SPANS_UNTIL_MORNING * self.span
        self.name = f"seed {seed}"
        files = {int(file.name.split("-")[2]): file for file in ROOT.glob(f"bench/storms/{peers}-peers-*.csv")}
        nearest = min(files, key=lambda each: abs(each - self.span), default=0)
        rows = csv.DictReader(files[nearest].read_text().splitlines()) if files else []
        self.events = [
            Event(float(row["at_s"]) / nearest * self.span, int(row["peer"]), row["event"])
            for row in rows
            if int(row["seed"]) == seed
        ]
        if not self.events:
            raise SystemExit(f"bench/storms has no trace for {peers} peers with seed {seed}.")

    def csv(self, since: float = 0) -> str:
        """What came before `since` happens at once."""
        rows = (f"{max(0, at - since):.1f},{peer},{what}\n" for at, peer, what in self.events)
        return "at_s,peer,event\n" + "".join(rows)

    def with_deadlines(self) -> list[Event]:
        """The events, and a crash for each peer whose notice runs out."""
        ends = [Event(at + NOTICE_SECONDS, peer, "crash") for at, peer, what in self.events if what == "leave"]
        return sorted(self.events + ends)

    def exodus(self) -> dict[int, float]:
        """When each peer that stays away until morning goes."""
        last_event = {peer: at for at, peer, _ in self.events if at < self.morning}
        return {peer: last_event[peer] for at, peer, what in self.events if (at, what) == (self.morning, "join")}

    def share_present(self, seconds: float) -> float:
        """The mean over the storm's first seconds."""
        away = sum((seconds - at) * (-1 if what in RETURNS else 1) for at, _, what in self.events if at < seconds)
        return 1 - away / (self.peers * seconds)
