"""A cluster whose peers each have a network namespace and a file system, and the record of what its clients saw."""
import collections
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

# Stops a file system without writing its journal or its dirty pages.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_DEVICE = 0x8004587D, 2, 7


def system(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


def wait_until(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


@dataclass
class Answer:
    status: int
    out: bytes
    error: str
    start: float
    end: float

    def json(self) -> Any:
        return json.loads(self.out)


class Office:
    """Must be made inside new network and mount namespaces, which then act as the switch and the clients' PC."""

    def __init__(self, command: Path, folder: Path, size: int):
        self.command, self.folder, self.peers = command, folder, list(range(size))
        self.farm = folder / "farm"
        self.counts: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []
        self.lock = threading.Lock()
        self.began = time.monotonic()
        self.farm.mkdir(parents=True)
        self.history = open(folder / "history.txt", "w", buffering=1)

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

    def now(self) -> float:
        return time.monotonic() - self.began

    def note(self, kind: str, text: object = "") -> None:
        with self.lock:
            self.counts[kind] += 1
            self.history.write(f"{time.strftime('%T')} {self.now():8.2f} {kind}: {text}\n")

    def check(self, promise: str, kept: object, evidence: object) -> bool:
        self.note(f"check {promise}", "kept" if kept else f"VIOLATION {evidence}")
        if not kept:
            self.violations.append(f"{promise}: {evidence}")
            print(f"VIOLATION at {self.now():.0f} s of {promise}: {str(evidence)[:900]}", flush=True)
        return bool(kept)

    def launch(self, *words: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen([str(word) for word in (self.command, *words)], stdin=subprocess.DEVNULL,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                                env={**os.environ, "DESKFARM_PROFILE": str(self.farm / "profile")})

    def call(self, *words: object) -> Answer:
        start = self.now()
        process = self.launch(*words)
        try:
            out, error = process.communicate(timeout=400)
        except subprocess.TimeoutExpired:
            process.kill()
            out, error = process.communicate()
            self.check("every command ends", False, words)
        answer = Answer(process.returncode, out, error.decode(errors="replace"), start, self.now())
        self.note(f"call {words[0]} -> {answer.status}",
                  f"from {start:.2f} {' '.join(map(str, words))} | {len(out)} bytes | {answer.error[-400:]!r}")
        return answer

    def must(self, *words: object) -> Answer:
        answer = self.call(*words)
        self.check("a sound request succeeds", answer.status == 0, f"{words} {answer.error[-600:]}")
        return answer

    def status(self) -> Any:
        answer = self.call("status", "--json")
        return answer.json() if answer.out else {}

    def present(self) -> set[int]:
        status = self.status()
        peers = status["peers"] if status.get("quorum") else []
        return {int(peer["name"]) for peer in peers if peer["state"] == "present"}

    def all_present(self) -> bool:
        return self.present() == set(self.peers)

    def protected(self) -> bool:
        answer = self.call("fsck", "--quick", "--json")
        return answer.status == 0 and not answer.json()["under_replicated"] and not answer.json()["unprotected"]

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

    def set_link(self, sender: int, receiver: int, working: bool) -> None:
        """A wrong hardware address loses packets in silence, and in one direction only."""
        entry = [f"10.9.0.{receiver + 10}", "dev", "eth0"]
        change = ["del", *entry] if working else ["replace", *entry, "lladdr", "02:00:00:00:00:ff", "nud", "permanent"]
        system("ip", "-n", f"pc{sender}", "neigh", *change)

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
            os.killpg(group, what)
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
