"""PCs on two floors, each with its own cores, network namespace and host name."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .tools import output_of

PORT_BITS_PER_SECOND = 1_000_000_000
TRUNK_BITS_PER_SECOND = 120_000_000
PAUSE_SECONDS = 20


def isolate(install: Callable[[], None]) -> Path:
    """Starts this program again in namespaces of its own, and there returns a scratch folder.

    So nothing listens on the real network, and every process ends when the program does.
    """
    if "DESKFARM_BED" in os.environ:
        return Path(os.environ["DESKFARM_BED"])
    if os.geteuid() != 0:
        raise SystemExit("This benchmark makes network namespaces, so it must run as root.")
    install()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="deskfarm-bench-", ignore_cleanup_errors=True) as scratch:
        unshare = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
        # The shell stays as process 1, to reap orphans.
        reaper = ["bash", "-c", '"$@"; exit', "bed", sys.executable, "-u"]
        try:
            status = subprocess.call([*unshare, *reaper, *sys.argv], env={**os.environ, "DESKFARM_BED": scratch})
        except KeyboardInterrupt:
            raise SystemExit("Interrupted.") from None
    raise SystemExit(status)


def run(command: str) -> str:
    return output_of(*command.split())


class Office:
    """Make it only after `isolate`. Clients and the rivals' masters are on floor 0, as `master`."""

    sites = range(1)
    floors = range(2)
    masters_bridge = "floor0"

    def __init__(self, scratch: Path, pcs: int, slots: int, capped: bool, trunk: float = TRUNK_BITS_PER_SECOND) -> None:
        self.trunk = round(trunk)
        self.scratch = scratch
        self.pcs = range(pcs)
        self.slots = slots
        self.capped = capped
        cores = sorted(os.sched_getaffinity(0))
        self.cores = [cores[slot % len(cores)] for slot in range(pcs * slots)]
        self.spare_cores = sorted(set(cores) - set(self.cores)) or cores
        # Local files stay in memory, which leaves the disk to the systems' copies.
        self.local = scratch / "local"
        self.local.mkdir()
        run(f"mount -t tmpfs tmpfs {self.local}")
        self._wire()

    def floor(self, pc: int) -> int:
        return len(self.floors) * pc // len(self.pcs)

    def address(self, pc: int) -> str:
        return f"10.42.{self.floor(pc)}.{10 + pc}"

    def on(self, pc: int) -> list[str]:
        """The words that run a command on a PC."""
        return ["nsenter", f"--net={self.local}/net{pc}", f"--uts={self.local}/uts{pc}", *pinned(self._cores_of(pc))]

    def _cores_of(self, pc: int) -> list[int]:
        return self.cores[pc * self.slots : (pc + 1) * self.slots]

    def signal(self, pc: int, number: int) -> None:
        """Signals the bed's processes on one PC, whichever groups they have moved to."""
        network = (self.local / f"net{pc}").stat().st_ino
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (process / "ns/net").stat().st_ino == network:
                    os.kill(int(process.name), number)

    def settle(self) -> None:
        """Every system gets this between loading and its first job, so that the disk has caught up."""
        run(f"sync --file-system {self.scratch}")
        time.sleep(PAUSE_SECONDS)

    def trunk_bytes(self) -> int:
        """What has crossed between the floors so far, both ways, with packet headers."""
        return sum(bytes_through("trunk0"))

    @contextlib.contextmanager
    def caps(self, ports_only: bool = False) -> Iterator[None]:
        """Holds the links to their speeds, if this bed has any. Loading and checking run without."""
        links = [("tc", end, rate) for end, rate in self._trunk_ends().items() if not ports_only]
        links += [("tc", end, PORT_BITS_PER_SECOND) for end in ("eth0", "port")]
        for pc in self.pcs:
            links.append(("tc", f"port{pc}", PORT_BITS_PER_SECOND))
            links.append((f"nsenter --net={self.local}/net{pc} tc", "eth0", PORT_BITS_PER_SECOND))
        links = links if self.capped or ports_only else []
        for tc, link, rate in links:
            run(f"{tc} qdisc add dev {link} root tbf rate {rate}bit burst 256kb latency 50ms")
        try:
            yield
        finally:
            for tc, link, _ in links:
                run(f"{tc} qdisc del dev {link} root")

    def _trunk_ends(self) -> dict[str, int]:
        return {"trunk0": self.trunk, "trunk1": self.trunk}

    def _join_floors(self) -> None:
        cable({"trunk0": "floor0", "trunk1": "floor1"})

    def _wire(self) -> None:
        hosts = "".join(f"{self.address(pc)} pc{pc}\n" for pc in self.pcs)
        (self.local / "hosts").write_text(f"127.0.0.1 localhost\n10.42.0.1 master\n{hosts}")
        run(f"mount --bind {self.local}/hosts /etc/hosts")
        run("hostname master")
        run("ip link set dev lo up")
        for floor in self.floors:
            run(f"ip link add name floor{floor} up type bridge")
        self._join_floors()
        # Otherwise the bridges would answer for the master's address, and its traffic would skip the caps.
        Path("/proc/sys/net/ipv4/conf/all/arp_ignore").write_text("1")
        run("ip link add name eth0 up type veth peer name port")
        run(f"ip link set dev port master {self.masters_bridge} up")
        run("ip address add 10.42.0.1/16 dev eth0")
        for pc in self.pcs:
            net, uts = self.local / f"net{pc}", self.local / f"uts{pc}"
            net.touch()
            uts.touch()
            run(f"unshare --net={net} --uts={uts} hostname pc{pc}")
            run(f"ip link add name port{pc} type veth peer name eth0 netns {net}")
            run(f"ip link set dev port{pc} master floor{self.floor(pc)} up")
            for setting in ("link set dev lo up", "link set dev eth0 up", f"addr add {self.address(pc)}/16 dev eth0"):
                run(f"nsenter --net={net} ip {setting}")


def cable(bridges_by_end: dict[str, str]) -> None:
    run("ip link add name {} type veth peer name {}".format(*bridges_by_end))
    for end, bridge in bridges_by_end.items():
        run(f"ip link set dev {end} master {bridge} up")


def bytes_through(end: str) -> tuple[int, int]:
    """What this end of a cable has received and sent, with packet headers."""
    rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
    return next((int(row[1]), int(row[9])) for row in rows if row[0] == f"{end}:")


def pinned(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]
