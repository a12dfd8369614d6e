"""One machine's part in the bed, for one build. Each build has a cluster of its own."""

import shutil
from argparse import Namespace
from collections.abc import Callable

from . import answer, client, faults, layout, machine
from .lockstep import Lockstep

SMALL_INPUT = "/small"
SPARE_SHARE = 0.1


class Fleet:
    def __init__(self, options: Namespace) -> None:
        self.options = Namespace(**vars(options))
        self.options.folder = options.folder / options.build
        self.options.token = self.options.folder / "token"
        self.options.records = options.records / options.build
        self.results = options.records / "runs.jsonl"
        for folder in (self.options.folder, self.options.records):
            folder.mkdir(parents=True, exist_ok=True)
        self.pcs = list(layout.floors(options))
        self.steps = Lockstep(options.host, options.client, self.pcs, int(SPARE_SHARE * len(self.pcs)))
        self.steps.everywhere(lambda: install(options, self.options))

    def living(self) -> list[str]:
        """The machines that have not been lost."""
        hosts = self.steps.on_pcs(lambda: self.options.host)
        return list(self.steps.on_client(lambda: hosts))

    def lost_peers(self) -> int:
        return (len(self.pcs) - len(self.steps.links)) * int(self.options.peers_each)

    def start_everyone(self) -> None:
        self.steps.on_pcs(lambda: machine.start(self.options))
        self.steps.on_client(lambda: client.await_everyone(self.options, self.lost_peers()))

    def keep_errors(self) -> dict[str, int]:
        """Gives the client the stack traces that peers have logged since the last call, and counts them."""
        errors = [error for each in self.steps.on_pcs(lambda: faults.new_errors(self.options)) for error in each]
        if errors:
            with (self.options.records / "errors.txt").open("a") as file:
                file.writelines(errors)
        return {"errors": len(errors), "halts": sum(faults.HALT in error for error in errors)}

    def share_profile(self) -> None:
        admin = self.options.folder / "admin"
        files = self.steps.on_client(lambda: {file.name: file.read_text() for file in admin.iterdir()})
        admin.mkdir(exist_ok=True)
        self.steps.on_pcs(lambda: [(admin / name).write_text(text) for name, text in files.items()])

    def verdict(self, parts: int, reader: Callable[[range], list[object]]) -> str:
        """One reader would take minutes, so each machine reads a share of an answer's parts."""
        options, readers = self.options, self.living()[:parts]

        def read() -> list[str]:
            share = range(readers.index(options.host), parts, len(readers)) if options.host in readers else range(0)
            return answer.add_up(options, reader(share)) if share else []

        def judge() -> str:
            if len(shares) < len(readers):
                return "a reader was lost"
            return "right" if answer.is_right(options, shares) else "WRONG"

        shares = [share for share in self.steps.on_pcs(read) if share]
        return str(self.steps.on_client(judge))


def install(options: Namespace, into: Namespace) -> None:
    into.package = machine.install(options.builds, options.build, options.installed or options.folder / "builds")


def expect(options: Namespace) -> None:
    install(options, options)
    answer.expect(options)


def load(options: Namespace) -> None:
    fleet = Fleet(options)
    own, steps = fleet.options, fleet.steps
    own.token.write_text(steps.on_client(lambda: client.token(own)))
    fleet.start_everyone()
    steps.on_client(lambda: client.retire_founder(own, fleet.lost_peers()))
    steps.on_client(lambda: client.generate(own))
    steps.on_client(lambda: layout.ask(own, "gen", "claims", SMALL_INPUT, "--remote", "--size", "200MB"))
    steps.on_client(lambda: client.await_protection(own))
    errors = fleet.keep_errors()
    steps.on_client(lambda: print("{errors} errors were logged, and {halts} peers halted".format(**errors)))


def stop(options: Namespace) -> None:
    fleet = Fleet(options)
    fleet.steps.on_pcs(lambda: machine.stop(fleet.options))
    if options.delete:
        shutil.rmtree(fleet.options.folder, ignore_errors=True)
