"""Clients that each repeat one role for as long as faults are played."""
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from client import Client, wait_until

Role = Callable[[random.Random], object]


class Roles:
    def __init__(self, client: Client, draw: random.Random, rest: float = 0):
        self.client, self.draw, self.rest, self.over = client, draw, rest, threading.Event()

    def play(self, faults: Callable[[], object], roles: list[Role]) -> None:
        """Returns once the store is sound again."""
        with ThreadPoolExecutor(len(roles)) as pool:
            work = [pool.submit(self.repeat, role, random.Random(self.draw.random())) for role in roles]
            try:
                faults()
            finally:
                self.over.set()
            for each in work:
                each.result()
        self.client.check("1: protection is restored", wait_until(120, self.client.protected), "not after 120 s")
        self.client.must("fsck")

    def repeat(self, role: Role, draw: random.Random) -> None:
        while not self.over.wait(self.rest):
            role(draw)
