"""Keeps the machines in step. All run the same program, and only its results pass between them."""

import contextlib
import json
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any, TextIO

PORT = 7400
ARRIVAL_SECONDS = 120
STRAGGLER_SECONDS = 10
SILENCE_SECONDS = 40
TCP_USER_TIMEOUT: int = getattr(socket, "TCP_USER_TIMEOUT")  # Older type stubs lack it.


class Failed(SystemExit):
    """A step failed on some machine. Every machine raises this, so they stay in step."""


class Lockstep:
    def __init__(self, host: str, client: str, pcs: list[str], spare: int = 0) -> None:
        """Up to `spare` PCs may be missing, or be lost on the way."""
        self.host = host
        self.fewest = len(pcs) - spare
        self.is_client = host == client
        self.links = accept(host, pcs, spare) if self.is_client else {client: connect(host, client)}

    def on_client(self, step: Callable[[], Any]) -> Any:
        """Returns the client's result on every machine."""
        return self._announce(self._attempt(step) if self.is_client else {})

    def on_pcs(self, step: Callable[[], Any]) -> list[Any]:
        """Returns the PCs' results, in their order, on the client, and none elsewhere."""
        outcomes = []
        for host, link in list(self.links.items()):
            if self.is_client:
                with self._unless_lost(host):
                    outcomes.append(receive(host, link))
            else:
                send(link, self._attempt(step))
        self._announce(next((each for each in outcomes if "failure" in each), {}))
        return [each["result"] for each in outcomes]

    def everywhere(self, step: Callable[[], object]) -> None:
        own = self._attempt(step) if self.is_client else {}
        self.on_pcs(step)
        self._announce(own)

    @contextlib.contextmanager
    def _unless_lost(self, host: str) -> Iterator[None]:
        try:
            yield
        except (OSError, SystemExit):
            del self.links[host]
            if len(self.links) < self.fewest:
                raise
            print(f"{host} is lost", flush=True)

    def _attempt(self, step: Callable[[], Any]) -> dict[str, Any]:
        try:
            return {"result": step()}
        except (Exception, SystemExit) as failure:
            return {"failure": f"{self.host}: {type(failure).__name__}: {failure}"}

    def _announce(self, outcome: dict[str, Any]) -> Any:
        for host, link in list(self.links.items()):
            if self.is_client:
                with self._unless_lost(host):
                    send(link, outcome)
            else:
                outcome = receive(host, link)
        if "failure" in outcome:
            raise Failed(outcome["failure"])
        return outcome.get("result")


def accept(host: str, pcs: list[str], spare: int) -> dict[str, TextIO]:
    links: dict[str, TextIO] = {}
    with socket.create_server((host, PORT), backlog=len(pcs)) as server:
        # Connections inherit these, so that a machine that vanishes is noticed.
        server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            server.setsockopt(socket.IPPROTO_TCP, option, STRAGGLER_SECONDS)
        server.setsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT, 1000 * SILENCE_SECONDS)
        while missing := [pc for pc in pcs if pc not in links]:
            server.settimeout(ARRIVAL_SECONDS if len(missing) > spare else STRAGGLER_SECONDS)
            try:
                link = server.accept()[0].makefile("rw")
            except TimeoutError:
                if len(missing) <= spare:
                    break
                raise SystemExit(f"the command was not given on {', '.join(missing)}") from None
            links[receive("a PC", link)] = link
    return {pc: links[pc] for pc in pcs if pc in links}


def connect(host: str, client: str) -> TextIO:
    deadline = time.monotonic() + ARRIVAL_SECONDS
    while time.monotonic() < deadline:
        try:
            link = socket.create_connection((client, PORT)).makefile("rw")
            send(link, host)
            return link
        except ConnectionRefusedError:
            time.sleep(0.2)
    raise SystemExit(f"the command was not given on {client}")


def send(link: TextIO, value: object) -> None:
    link.write(json.dumps(value) + "\n")
    link.flush()


def receive(host: str, link: TextIO) -> Any:
    if line := link.readline():
        return json.loads(line)
    raise SystemExit(f"the command has ended on {host}")
