"""PCs in three sites of four floors, with a cap on every link and a delay between the sites."""

import os
import shutil
import subprocess
from pathlib import Path

from .office import Office, bytes_through, cable, run

SITES = range(3)
FLOORS_PER_SITE = 4
FLOOR_BITS_PER_SECOND = 500_000_000
ROUND_TRIP_MILLIS = 5
DELAYS_PER_ROUND_TRIP = 4


def require_wirefilter() -> None:
    if not all(map(shutil.which, ("vde_switch", "wirefilter"))):
        raise SystemExit("The links are delayed by wirefilter: apt-get install vde-switch vde-wirefilter")


class Campus(Office):
    """Clients are between the sites, so they reach whichever are left."""

    sites = SITES
    floors = range(len(SITES) * FLOORS_PER_SITE)
    masters_bridge = "core"

    def __init__(self, scratch: Path, pcs: int, site_bits_per_second: int) -> None:
        self.wires_core, *self.pcs_cores = sorted(os.sched_getaffinity(0))
        self.site_link = site_bits_per_second
        self._filters: list[subprocess.Popen[bytes]] = []
        super().__init__(scratch, pcs, slots=1, capped=True, trunk=FLOOR_BITS_PER_SECOND)

    def pcs_of(self, site: int) -> list[int]:
        return [pc for pc in self.pcs if self.floor(pc) // FLOORS_PER_SITE == site]

    def site_bytes(self) -> list[tuple[int, int]]:
        """What has entered and left each site so far."""
        return [bytes_through(f"outof{site}") for site in SITES]

    def cut_off(self, site: int) -> None:
        """Its packets are dropped without a word, until `reconnect`."""
        run(f"ip link set dev into{site} nomaster")

    def reconnect(self) -> None:
        """Joins all sites through their delays. Until it is first called they have none, for quick loading."""
        for site in SITES:
            run(f"ip link set dev into{site} master far{site}")

    def _cores_of(self, pc: int) -> list[int]:
        """The PCs share all but one, or the links would stand still whenever the PCs were busy."""
        return self.pcs_cores

    def _trunk_ends(self) -> dict[str, int]:
        floors = {f"{way}{floor}": self.trunk for floor in self.floors for way in ("rise", "fall")}
        return floors | {f"{way}{site}": self.site_link for site in SITES for way in ("into", "outof")}

    def _join_floors(self) -> None:
        run("ip link add name core up type bridge")
        for site in SITES:
            run(f"ip link add name site{site} up type bridge")
            cable({f"outof{site}": f"site{site}", f"into{site}": "core"})
            self._lay_delay(site)
        for floor in self.floors:
            cable({f"rise{floor}": f"floor{floor}", f"fall{floor}": f"site{floor // FLOORS_PER_SITE}"})

    def _lay_delay(self, site: int) -> None:
        """Between a bridge `far` and the core. Unlike netem, this needs nothing of the kernel but taps."""
        run(f"ip link add name far{site} up type bridge")
        for tap, bridge in ((f"fartap{site}", f"far{site}"), (f"coretap{site}", "core")):
            run(f"ip tuntap add dev {tap} mode tap")
            run(f"ip link set dev {tap} master {bridge} up")
        hub = self.local / f"hub{site}"
        quiet = subprocess.DEVNULL
        pin = f"taskset -c {self.wires_core}"
        switch = f"{pin} vde_switch --daemon --hub --tap fartap{site} --sock {hub}"
        subprocess.run(switch.split(), stdin=quiet, stdout=quiet, stderr=quiet, check=True)
        delay = f"{pin} wirefilter -v {hub}:tap://coretap{site} -d {ROUND_TRIP_MILLIS / DELAYS_PER_ROUND_TRIP}"
        self._filters.append(subprocess.Popen(delay.split(), stdin=subprocess.PIPE, stdout=quiet, stderr=quiet))
