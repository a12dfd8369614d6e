"""Makes a store of claims on the PCs themselves, and keeps it for the runs to copy."""

import time
from argparse import Namespace

from fleet_steps import client, machine

from . import answer
from .desk import Desk
from .holdings import Holdings

# Repair keeps to a share of the speeds that are stated, and nothing is capped yet.
UNCAPPED_PORT_BITS = 1e10
UNCAPPED_TRUNK_BITS = 1e12


def load(options: Namespace) -> None:
    desk = Desk(options)
    steps, began = desk.steps, time.time()
    with desk.using(options.build, options.upgrade, f"load-{options.build}"):
        answer.expect(desk)
        if not options.upgrade:
            token = steps.on_client(lambda: client.token(desk.options))
            desk.options.token.write_text(token)
            steps.on_pcs(lambda: machine.enrol(desk.options, desk.index))
        desk.start_everyone(UNCAPPED_PORT_BITS, UNCAPPED_TRUNK_BITS)
        if not options.upgrade:
            steps.on_client(lambda: client.retire_founder(desk.options))
            steps.on_client(lambda: client.await_everyone(desk.options))
            steps.on_client(lambda: client.generate(desk.options))
        steps.on_client(lambda: client.await_protection(desk.options))
        share_profile(desk)
        held = Holdings(steps.on_pcs(desk.objects))
        steps.everywhere(lambda: desk.keep_as(options.build))
    if steps.is_client:
        stored = f"{held.data_bytes() / 1e9:.1f} GB stored, {held.bytes() / held.data_bytes():.2f} copies' worth"
        print(f"loaded {options.build} in {time.time() - began:.0f} s: {stored}")


def share_profile(desk: Desk) -> None:
    """Every PC reads a share of each answer."""
    admin = desk.live / "admin"
    files = desk.steps.on_client(lambda: {file.name: file.read_bytes().hex() for file in admin.glob("profile*")})
    admin.mkdir(exist_ok=True, mode=0o700)
    for name, content in files.items():
        (admin / name).write_bytes(bytes.fromhex(content))
