"""A PC's routes to the other floor, which keep packets to 1,500 bytes and count what arrives."""

import contextlib
import socket
import struct
from collections.abc import Iterator
from pathlib import Path

from harness.tools import output_of

from .desk import Desk


def realm(desk: Desk) -> int:
    """The kernel counts bytes by a route's realm. Network namespaces share the 255 counters."""
    return 1 + desk.index % 255


@contextlib.contextmanager
def routes(desk: Desk) -> Iterator[None]:
    own = desk.floors.get(desk.options.host)
    far = [socket.gethostbyname(pc) for pc, floor in desk.floors.items() if own and floor != own]
    for address in far:
        words = output_of("ip", "route", "get", address).split()
        way = [word for key in ("via", "dev") if key in words for word in (key, words[words.index(key) + 1])]
        output_of("ip", "route", "replace", address, *way, "mtu", "lock", 1500, "realm", realm(desk))
    try:
        yield
    finally:
        for address in far:
            output_of("ip", "route", "del", address)


def received(desk: Desk) -> int:
    """Bytes from the other floor, with their headers, modulo 2^32."""
    return int(struct.unpack_from("4I", Path("/proc/net/rt_acct").read_bytes(), 16 * realm(desk))[2])
