"""A cluster whose peers each have a network namespace and a file system."""
import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import threading
from pathlib import Path

from client import Client, wait_until

# Stops a file system without writing its journal or its dirty pages.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_DEVICE = 0x8004587D, 2, 7


def groups_below(process: int) -> set[int]:
    """The process groups of all that descends from a process. Workers and scripts have their own."""
    groups: set[int] = set()
    with contextlib.suppress(OSError):
        for listing in Path(f"/proc/{process}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for child in map(int, listing.read_text().split()):
                    groups |= {os.getpgid(child)} | groups_below(child)
    return groups


def system(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


class Office(Client):
    """Must be made inside new network and mount namespaces, which then act as the switch and the clients' PC."""

    def __init__(self, command: Path, folder: Path, size: int):
        super().__init__(command, folder, folder / "farm" / "profile")
        self.farm, self.peers = folder / "farm", list(range(size))
        self.farm.mkdir()
        self.asking = threading.Lock()
        self.asked_at, self.last_present = 0.0, set[int]()

    def open(self, trunk: int) -> None:
        """A local cluster is founded in an empty folder, so its peers move to their own disks afterwards."""
        self.wire(trunk)
        up = ("local", "up", self.farm, "--peers", len(self.peers), "--slots", 2)
        self.must(*up)
        self.must("local", "down", self.farm)
        for peer in self.peers:
            self.disk(peer).rename(self.backup(peer))
            self.new_disk(peer)
            self.restore(peer)
        self.must(*up)

    def floor(self, peer: int) -> int:
        return 2 * peer // len(self.peers)

    def present(self) -> set[int]:
        """Callers that wait together share one answer, since each costs a JVM."""
        wanted_at = self.now()
        with self.asking:
            if self.asked_at < wanted_at:
                self.asked_at, status = self.now(), self.status()
                peers = status["peers"] if status.get("quorum") else []
                self.last_present = {int(peer["name"]) for peer in peers if peer["state"] == "present"}
            return self.last_present

    def all_present(self) -> bool:
        return self.present() == set(self.peers)

    def wire(self, trunk: int) -> None:
        Path("/run/netns").mkdir(exist_ok=True)
        system("mount", "-t", "tmpfs", "none", "/run/netns")
        for line in ("link set lo up", "link add hub type bridge", "addr add 10.9.0.1/24 dev hub", "link set hub up"):
            system("ip", *line.split())
        tuning = ["version = 1", "disk_reserve_bytes = 0", f"trunk_bits_per_second = {trunk}"]
        for peer in self.peers:
            for line in (f"netns add pc{peer}", f"link add v{peer} type veth peer name eth0 netns pc{peer}",
                         f"link set v{peer} master hub up", f"-n pc{peer} addr add 10.9.0.{peer + 10}/24 dev eth0",
                         f"-n pc{peer} link set eth0 up", f"-n pc{peer} link set lo up"):
                system("ip", *line.split())
            tuning += [f"{peer}.prefix = nsenter --net=/run/netns/pc{peer}", f"{peer}.host = 10.9.0.{peer + 10}"]
        (self.farm / "tuning.properties").write_text("\n".join(tuning) + "\n")

    def set_links(self, sender: int, receivers: list[int], working: bool) -> None:
        """A wrong hardware address loses packets in silence, and in one direction only."""
        line = "neigh del {} dev eth0" if working else "neigh replace {} dev eth0 lladdr 02:0:0:0:0:ff nud permanent"
        subprocess.run(["ip", "-n", f"pc{sender}", "-batch", "-"], check=True, text=True,
                       input="".join(line.format(f"10.9.0.{receiver + 10}") + "\n" for receiver in receivers))

    def plug(self, peer: int, connected: bool) -> None:
        system("ip", "link", "set", f"v{peer}", *(["master", "hub"] if connected else ["nomaster"]))

    def disk(self, peer: int) -> Path:
        return self.farm / "peers" / str(peer)

    def image(self, peer: int) -> Path:
        return self.folder / f"disk-{peer}.img"

    def backup(self, peer: int) -> Path:
        return self.folder / f"backup-{peer}"

    def restore(self, peer: int) -> None:
        system("cp", "-aT", self.backup(peer), self.disk(peer))
        system("sync", "--file-system", self.disk(peer))
        shutil.rmtree(self.backup(peer))

    def copy(self, peer: int, name: str) -> Path:
        return self.disk(peer) / "store" / "objects" / name

    def objects(self, peer: int) -> list[Path]:
        try:
            return list(self.copy(peer, "").iterdir())
        except OSError:  # The disk has lost its power.
            return []

    def new_disk(self, peer: int) -> None:
        self.image(peer).unlink(missing_ok=True)
        system("truncate", "-s", "2G", self.image(peer))
        system("mkfs.ext4", "-q", "-J", "size=16", self.image(peer))
        self.disk(peer).mkdir(parents=True, exist_ok=True)
        self.mount(peer)
        (self.disk(peer) / "lost+found").rmdir()

    def mount(self, peer: int) -> None:
        system("mount", "-o", "loop,discard,commit=60,noauto_da_alloc,noinit_itable", self.image(peer), self.disk(peer))

    def unmount(self, peer: int) -> None:
        if not wait_until(60, lambda: subprocess.run(["umount", self.disk(peer)], capture_output=True).returncode == 0):
            raise RuntimeError(f"a process of peer {peer} still uses its disk")

    def drop_unsynced(self, peer: int) -> None:
        descriptor = os.open(self.disk(peer), os.O_RDONLY)
        try:
            if os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE or not self.disk(peer).is_mount():
                raise RuntimeError(f"{self.disk(peer)} is not one of the audit's disks")
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def send(self, peer: int, what: signal.Signals) -> bool:
        """Signals the peer and its tasks, and says whether it was running."""
        try:
            group = int((self.farm / "pids" / str(peer)).read_text().split()[0])
            if str(self.farm) not in os.readlink(f"/proc/{group}/cwd"):
                return False
            tasks = groups_below(group) - {group}
            os.killpg(group, what)
            for task in tasks:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(task, what)
            return True
        except (OSError, IndexError):
            return False

    def start(self, peers: list[int]) -> None:
        trace = self.folder / f"join-{threading.get_ident()}.csv"
        trace.write_text("at_s,peer,event\n" + "".join(f"0,{peer},join\n" for peer in peers))
        self.must("local", "churn", self.farm, trace)

    def close(self) -> None:
        self.call("local", "down", self.farm)
        for peer in self.peers:
            self.unmount(peer)
            if not self.violations:
                self.image(peer).unlink()
        if not self.violations:
            shutil.rmtree(self.folder / "local", ignore_errors=True)
