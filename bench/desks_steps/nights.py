"""The two nights of a job that keeps its state. The day between them is held back from the claims."""

import json

from fleet_steps import client, layout

from .desk import Desk

FIRST, NEXT = "first-night", "next-night"
OPTIONS = ("--replace", "--incremental", "/state")
DAYS_OF_HISTORY = 1200


def store_after_first(store: str) -> str:
    return f"{store}-kept"


def hold_back_day(desk: Desk) -> None:
    files = [name for name in names(desk, "/claims") if name.startswith("part-")]
    for name in files[-max(1, round(len(files) / DAYS_OF_HISTORY)) :]:
        layout.ask(desk.options, "mv", f"/claims/{name}", f"/day/{name}")


def add_day(desk: Desk) -> None:
    for name in names(desk, "/day"):
        layout.ask(desk.options, "mv", f"/day/{name}", f"/claims/{name}")


def keep(desk: Desk, store: str) -> None:
    """Once the state is protected, as it would be by the next evening."""
    desk.steps.on_client(lambda: client.await_protection(desk.options))
    desk.steps.everywhere(lambda: desk.keep_as(store_after_first(store)))


def names(desk: Desk, folder: str) -> list[str]:
    return [entry["name"] for entry in json.loads(layout.ask(desk.options, "ls", folder, "--json"))]
