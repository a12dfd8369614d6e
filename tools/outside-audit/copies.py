"""Who holds what, as the peers' disks show it. The layout is that of docs/formats/objects.md."""
import os
import threading
from dataclasses import dataclass, field
from pathlib import Path

from office import Office

# The bits of an id that lie below its lease, and below its attempt.
LEASE_SHIFT, ATTEMPT_SHIFT = 36, 16


def sections(path: Path) -> int:
    """A parity object has one, a chunk two, and a map's run one for each range of its band."""
    with open(path, "rb") as file:
        file.seek(-8, os.SEEK_END)
        return int.from_bytes(file.read(4), "big")


def tables(path: Path) -> int:
    """How many of an object's frames are stored by column."""
    content, at, count = path.read_bytes(), 18, 0
    while at < len(content):
        count += bool(content[at] & 8)
        at += 16 + int.from_bytes(content[at + 1:at + 4], "big")
    return count


def holders(office: Office) -> dict[str, set[int]]:
    found: dict[str, set[int]] = {}
    for peer in office.peers:
        for path in office.objects(peer):
            found.setdefault(path.name, set()).add(peer)
    return found


@dataclass
class Sighting:
    time: float
    sections: int
    first_holders: set[int] = field(default_factory=set)


class Watcher:
    def __init__(self, office: Office):
        self.office = office
        self.seen: dict[str, Sighting] = {}

    def look(self) -> None:
        for name, peers in holders(self.office).items():
            try:
                if name not in self.seen:
                    self.seen[name] = Sighting(self.office.now(), sections(self.office.copy(min(peers), name)))
            except OSError:  # It was deleted, or its disk lost power.
                continue
            if len(self.seen[name].first_holders) < 3:
                self.seen[name].first_holders |= peers

    def watch(self, stop: threading.Event) -> None:
        while not stop.wait(0.15):
            self.look()

    def outputs(self, ranges: range, start: float, end: float) -> list[list[Sighting]]:
        """The runs of each map of the job whose larger band has so many ranges."""
        attempts: dict[int, list[Sighting]] = {}
        widest: dict[int, int] = {}
        for name, each in list(self.seen.items()):
            if start <= each.time <= end:
                attempts.setdefault(int(name, 16) >> ATTEMPT_SHIFT, []).append(each)
                lease = int(name, 16) >> LEASE_SHIFT
                widest[lease] = max(widest.get(lease, 0), each.sections)
        return [runs for attempt, runs in attempts.items()
                if widest[attempt >> LEASE_SHIFT - ATTEMPT_SHIFT] in ranges and any(run.sections > 2 for run in runs)]
