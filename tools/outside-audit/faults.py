"""Steady churn, exoduses and spells. After a spell every peer must return, and a lost disk be repaired."""
import random
import shutil
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor

from client import Outage, wait_until
from office import Office, system

ABSENCES = ["crash", "leave", "sleep", "power", "unplug"]
KINDS = ["crash", "leave", "sleep", "cut", "one-way cut", "power", "blackout", "empty disk", "old disk",
         "blackout and empty disk", "blackout and old disk"]


def cut_power(office: Office, peers: list[int]) -> None:
    for peer in peers:
        office.send(peer, signal.SIGSTOP)
    for peer in peers:
        office.drop_unsynced(peer)
    for peer in peers:
        office.send(peer, signal.SIGKILL)
    for peer in peers:
        office.unmount(peer)
        office.mount(peer)


def empty_disk(office: Office, peer: int) -> None:
    office.unmount(peer)
    office.new_disk(peer)


def await_recovery(office: Office) -> bool:
    return office.check("every peer rejoins", wait_until(120, office.all_present), "not after 120 s")


def await_repair(office: Office) -> bool:
    def repaired() -> bool:
        answer = office.call("fsck", "--quick", "--json")
        return answer.status == 0 and not answer.json()["under_replicated"]
    return office.check("1: lost copies are made again", wait_until(120, repaired), "not after 120 s")


class Weather:
    def __init__(self, office: Office, draw: random.Random):
        self.office, self.draw = office, draw

    def churn(self, seconds: float, most: int) -> None:
        """Peers come and go independently, with so many out at once. No disk is lost."""
        end = self.office.now() + seconds
        absences: dict[int, Future[None]] = {}
        with ThreadPoolExecutor(most) as pool:
            while self.office.now() < end:
                time.sleep(self.draw.uniform(0, 1.5))
                for peer in [peer for peer, absence in absences.items() if absence.done()]:
                    absences.pop(peer).result()
                if len(absences) < most:
                    peer = self.draw.choice([peer for peer in self.office.peers if peer not in absences])
                    kind = self.draw.choice(ABSENCES)
                    absences[peer] = pool.submit(self.absence, peer, kind, self.draw.choice([0.1, 1, 3, 8]))
        for absence in absences.values():
            absence.result()
        await_recovery(self.office)

    def exoduses(self, seconds: float) -> None:
        """30% go at once, each in its own way and for its own time. Every other time the leader is among them."""
        office, end, with_leader = self.office, self.office.now() + seconds, False
        while office.now() < end:
            time.sleep(self.draw.uniform(5, 15))
            victims = self.draw.sample(office.peers, round(0.3 * len(office.peers)))
            leader = office.status().get("leader")
            if with_leader and leader and int(leader) not in victims:
                victims[0] = int(leader)
            with_leader = not with_leader
            with ThreadPoolExecutor(len(victims)) as pool:
                for absence in [pool.submit(self.absence, peer, self.draw.choice(ABSENCES), self.draw.uniform(10, 35))
                                for peer in victims]:
                    absence.result()
        await_recovery(office)

    def absence(self, peer: int, kind: str, pause: float) -> None:
        outage = Outage(self.office.now(), {peer}, set())
        self.office.outages.append(outage)
        self.office.note(f"fault {kind}", f"[{peer}] for {pause} s")
        self.take_away(kind, [peer], [], pause)
        self.office.check("every peer rejoins", wait_until(120, lambda: peer in self.office.present()), peer)
        outage.end = self.office.now()

    def spells(self, seconds: float) -> None:
        end = self.office.now() + seconds
        kinds: list[str] = []
        while self.office.now() < end:
            time.sleep(self.draw.uniform(1, 7))
            kinds = kinds or list(KINDS)
            if not self.spell(kinds.pop(self.draw.randrange(len(kinds)))):
                return

    def victims(self, kind: str, leader: int, seats: list[int]) -> list[int]:
        peers = self.office.peers
        few = self.draw.sample(peers, 2 if len(peers) >= 5 else 1)
        choices = [few, list({leader, *few[1:]})]
        if "disk" not in kind:
            choices += [self.draw.sample(seats, len(seats) // 2 + 1), peers[:len(peers) // 2],
                        self.draw.sample(peers, len(peers) // 3)]
        return self.draw.choice(choices)

    def spell(self, kind: str) -> bool:
        office = self.office
        status = office.status()
        if not status.get("quorum"):
            return await_recovery(office)
        seats = [int(seat) for seat in status["seats"]]
        victims = self.victims(kind, int(status["leader"]), seats)
        if "old disk" in kind:
            self.back_up(victims)
        down = office.peers if "blackout" in kind else victims
        outages = [Outage(office.now(), set(down), set(victims) if "disk" in kind else set())]
        others = [peer for peer in office.peers if peer not in victims]
        if "cut" in kind and 2 * len(set(victims) & set(seats)) > len(seats):
            outages.append(Outage(office.now(), set(others), set()))
        self.office.outages += outages
        pause = self.draw.choice([0, 0.5, 2, 5, 12])
        office.note(f"fault {kind}", f"{victims} for {pause} s; seats {seats}, leader {status['leader']}")
        office.counts["peers hit"] += len(down)
        if "cut" in kind:
            self.cut(victims, others, kind == "cut", pause + 1)
        else:
            self.take_away(kind, self.draw.sample(down, len(down)), victims, pause)
        recovered = await_recovery(office)
        for outage in outages:
            outage.end = office.now()
        return recovered and ("disk" not in kind or await_repair(office))

    def signal(self, peers: list[int], what: signal.Signals, pause: float) -> None:
        for peer in peers:
            self.office.check("no peer stops by itself", self.office.send(peer, what), peer)
        time.sleep(pause)

    def cut(self, victims: list[int], others: list[int], both_ways: bool, pause: float) -> None:
        links = [(victim, others) for victim in victims] + [(other, victims) for other in others if both_ways]
        for working in (False, True):
            for sender, receivers in links:
                self.office.set_links(sender, receivers, working)
            time.sleep(0 if working else pause)

    def take_away(self, kind: str, down: list[int], victims: list[int], pause: float) -> None:
        office = self.office
        if kind == "sleep":
            self.signal(down, signal.SIGSTOP, pause + 1)
            self.signal(down, signal.SIGCONT, 0)
            return
        if kind == "unplug":
            for connected in (False, True):
                for peer in down:
                    office.plug(peer, connected)
                time.sleep(0 if connected else pause + 1)
            return
        if kind == "leave":
            self.signal(down, signal.SIGTERM, 2)
            for peer in down:
                office.send(peer, signal.SIGKILL)
        elif kind == "power" or "blackout" in kind:
            cut_power(office, down)
        else:
            self.signal(down, signal.SIGKILL, 0.2)
        for peer in victims if "disk" in kind else []:
            empty_disk(office, peer)
            if "old" in kind:
                office.restore(peer)
        time.sleep(pause)
        office.start(down)

    def back_up(self, peers: list[int]) -> None:
        """Copies the disks of frozen peers, and lets the copies grow old."""
        outage = Outage(self.office.now(), set(peers), set())
        self.office.outages.append(outage)
        self.signal(peers, signal.SIGSTOP, 0.2)
        for peer in peers:
            shutil.rmtree(self.office.backup(peer), ignore_errors=True)
            system("cp", "-a", self.office.disk(peer), self.office.backup(peer))
        self.signal(peers, signal.SIGCONT, 1)
        await_recovery(self.office)
        outage.end = self.office.now()
        time.sleep(self.draw.uniform(1, 8))
