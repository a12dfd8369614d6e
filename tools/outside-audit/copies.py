"""Who holds what, as the peers' disks show it. The layout is that of docs/formats/objects.md."""
import os
from dataclasses import dataclass, field
from pathlib import Path

from faults import Outage
from office import Office


def sections(path: Path) -> int:
    """A parity object has one, a chunk two, and a map's output one for each range."""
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

    def outputs(self, ranges: range, start: float, end: float) -> list[Sighting]:
        """One job's map outputs. Jobs that run at the same time must differ in their number of ranges."""
        return [each for each in list(self.seen.values()) if each.sections in ranges and start <= each.time <= end]


def times_stranded(output: Sighting, outages: list[Outage], end: float) -> int:
    """How often three of its first holders were out at once."""
    count = 0
    during = [outage for outage in outages if outage.end >= output.time and outage.start <= end]
    for latest in during:
        out = {peer for outage in during if outage.start <= latest.start
               for peer in (outage.peers if outage.end >= latest.start else outage.lost_disks)}
        count += bool(output.first_holders & latest.peers) and len(output.first_holders & out) >= 3
    return count
