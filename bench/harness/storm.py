"""A bad office hour, squeezed into `span` seconds and repeated until morning. A seed gives the trace."""

import heapq
import random
from typing import NamedTuple

SHORTEST_SPAN = 20
SPANS_UNTIL_MORNING = 10
NOTICE_SECONDS = 2
RETURNS = ("join", "wake")
DEPARTURES = ("leave", "crash")
# Shares of the peers: in each span, and once.
AWAY_SHARE, ASLEEP_SHARE, HOME_SHARE = 0.15, 0.05, 0.3
NAP_SECONDS = (20, 90)
# How far into the first span the exodus starts, for seeds 1, 2, 3 and so on in turn.
EXODUS_STARTS = (0.1, 0.45, 0.8)
SHORTEST_EXODUS = 10
# A peer needs about this long to stop or to start.
SETTLING_SECONDS = 3


class Event(NamedTuple):
    at: float
    peer: int
    what: str


class Storm:
    def __init__(self, peers: int, span: float, seed: int) -> None:
        self.peers = peers
        self.span = max(span, SHORTEST_SPAN)
        self.morning = SPANS_UNTIL_MORNING * self.span
        self.name = f"seed {seed}"
        draw = random.Random(f"{peers} peers, seed {seed}")
        leavers = draw.sample(range(peers), round(HOME_SHARE * peers))
        start = EXODUS_STARTS[(seed - 1) % len(EXODUS_STARTS)] * self.span
        length = max(SHORTEST_EXODUS, self.span / 6)
        self._home_at = {peer: start + length * draw.random() for peer in leavers}
        self.events = self._absences(draw)
        for turn, peer in enumerate(leavers):
            self.events += [Event(self._home_at[peer], peer, DEPARTURES[turn % 2]), Event(self.morning, peer, "join")]
        self.events.sort()

    def _absences(self, draw: random.Random) -> list[Event]:
        """Each strikes a peer that is there, and ends before that peer goes home."""
        count = round((AWAY_SHARE + ASLEEP_SHARE) * self.peers * SPANS_UNTIL_MORNING)
        sleeps_every = round((AWAY_SHARE + ASLEEP_SHARE) / ASLEEP_SHARE)
        here = set(range(self.peers))
        returning: list[tuple[float, int]] = []
        events = []
        for turn in range(count):
            at = self.morning * draw.uniform(turn, turn + 1) / count
            while returning and returning[0][0] <= at:
                here.add(heapq.heappop(returning)[1])
            asleep = turn % sleeps_every == 0
            lasts = draw.choice(NAP_SECONDS) if asleep else SETTLING_SECONDS + draw.uniform(0.3, 1) * self.span
            settled = at + lasts + SETTLING_SECONDS
            if staying := sorted(peer for peer in here if self._home_at.get(peer, settled) >= settled):
                peer = draw.choice(staying)
                here.remove(peer)
                heapq.heappush(returning, (settled, peer))
                events.append(Event(at, peer, "sleep" if asleep else draw.choice(DEPARTURES)))
                events.append(Event(at + lasts, peer, "wake" if asleep else "join"))
        return events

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
        return self._home_at

    def share_present(self, seconds: float) -> float:
        """The mean over the storm's first seconds."""
        away = sum((seconds - at) * (-1 if what in RETURNS else 1) for at, _, what in self.events if at < seconds)
        return 1 - away / (self.peers * seconds)
