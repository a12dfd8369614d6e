"""A declared table with its writers and readers, and stored simulations, all at once and through faults."""
import itertools
import random
from functools import partial
from typing import Callable

from client import Client
from faults import Weather
from ledger import Ledger
from ledger_readers import Readers
from lies import Liar, Lie, truth
from office import Office
from roles import Role, Roles
from simulations import Simulations
from workday_lies import doctored_output, left_undone, reworded


class Bank:
    def __init__(self, client: Client, draw: random.Random):
        label = f"b{draw.getrandbits(20)}"
        self.ledger = Ledger(client, label)
        self.readers, self.simulations = Readers(client, self.ledger, label), Simulations(client, label)
        self.transfer = partial(self.ledger.transfer, user=self.ledger.owner)


def in_turn(*roles: Role) -> Role:
    turns = itertools.cycle(roles)
    return lambda draw: next(turns)(draw)


def run(office: Office, draw: random.Random, play: Callable[[Weather], None]) -> None:
    bank = Bank(office, draw)
    ledger, readers = bank.ledger, bank.readers
    roles: list[Role] = [
        bank.transfer, partial(ledger.transfer, user=ledger.clerk),
        in_turn(ledger.load, ledger.erase, ledger.load, ledger.compact),
        in_turn(readers.snapshot, readers.query, readers.script, readers.turn_rights, readers.query, readers.fetch),
        readers.driver, in_turn(readers.driver, readers.bucket), bank.simulations.run]
    with readers.gateway:
        Roles(office, draw, rest=0.5).play(lambda: play(Weather(office, random.Random(draw.random()))), roles)
    readers.finish(draw)
    office.check("simulation: one is run after the faults", bank.simulations.run(draw), "")


def run_lies(office: Office, draw: random.Random) -> None:
    """Checks the checker, as `lies` does. Each lie has a bank of its own, since it may spoil the table."""
    def twice(bank: Bank) -> None:
        for _ in range(8):
            bank.transfer(draw)

    def erase(bank: Bank) -> None:
        bank.ledger.load(draw)
        bank.ledger.erase(draw)
    lies: list[tuple[Lie, Callable[[Bank], object], str]] = [
        (left_undone("sql MERGE"), lambda bank: bank.transfer(draw), "every acknowledged change"),
        (reworded("sql", "^--token$", "--name"), twice, "each once"),
        (reworded("sql", r"t\.amount \+", "1 +"), lambda bank: bank.transfer(draw), "whole changes"),
        (left_undone("table erase"), erase, "no erased row"),
        (doctored_output("sql FROM", lambda old: old + b"1,0\n"), lambda _: None, "each once")]
    for lie, deed, verdict in lies:
        told: list[Lie] = [truth]
        liar = Liar(office, f"bank-{draw.getrandbits(20)}", lambda call, words: told[-1](call, words))
        bank = Bank(liar, draw)
        with bank.readers.gateway:
            told.append(lie)
            deed(bank)
            bank.readers.query(draw)
        office.check("the checker catches a lie", any(verdict in each for each in liar.violations), liar.violations)
