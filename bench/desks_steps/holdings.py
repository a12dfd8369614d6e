"""Who holds what, from a listing of each PC's disk."""

from collections import defaultdict
from collections.abc import Collection


class Holdings:
    def __init__(self, listings: list[dict[str, int]]) -> None:
        self.sizes: dict[str, int] = {}
        self.holders: dict[str, set[int]] = defaultdict(set)
        for pc, listing in enumerate(listings):
            self.sizes |= listing
            for name in listing:
                self.holders[name].add(pc)
        # Parity is known by its having fewer than three copies.
        self.data = {name for name, holders in self.holders.items() if len(holders) >= 3}

    def bytes(self) -> int:
        return sum(size * len(self.holders[name]) for name, size in self.sizes.items())

    def data_bytes(self, besides: Collection[str] = ()) -> int:
        """Of one copy."""
        return sum(self.sizes[name] for name in self.data if name not in besides)

    def share_missing_from(self, pcs: set[int], besides: Collection[str] = ()) -> float:
        missing = (name for name in self.data if name not in besides and not self.holders[name] & pcs)
        return sum(self.sizes[name] for name in missing) / max(1, self.data_bytes(besides))
