"""What a committed run had to work with, and the roofline that follows from it."""

from typing import Any

from . import roofline
from .desk import Desk
from .holdings import Holdings

ROUNDS = 4


def figures(desk: Desk, report: Any, before: Holdings, after: Holdings, left: dict[int, float]) -> dict[str, Any]:
    """`left` says when each PC went, in seconds from the submit."""
    at_start = [{pc for pc in floor if left.get(pc, 1) > 0} for floor in desk.by_floor]
    lacking = [before.share_missing_from(pcs) for pcs in at_start]
    nowhere = before.share_missing_from(at_start[0] | at_start[1])
    only = [lacking[1] - nowhere, lacking[0] - nowhere]
    output = after.data_bytes(besides=before.sizes)
    reused = report.get("reused_input_bytes", 0) / report["input_bytes"]
    work = roofline.Work(report["input_bytes"], before.data_bytes(), report["shuffle_bytes"], output, reused)
    least = report["seconds"]
    for _ in range(ROUNDS):
        # A PC counts for the part of that time for which it stayed.
        present = [sum(min(1, left.get(pc, least) / least) for pc in pcs) for pcs in at_start]
        least = roofline.seconds(work, present, only, desk.trunk)
    return {"roofline": least, "lacking": [*lacking, nowhere], "stored_output": output}
