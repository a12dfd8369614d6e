"""Promise 4 in a storm: each map that ran again must be explained by an output whose holders were all out."""
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from client import Client, Outage
from copies import Sighting, Watcher
from faults import Weather
from office import Office
from storm import Job, Storm


def times_stranded(output: Sighting, outages: list[Outage], end: float) -> int:
    """How often three of its first holders were out at once."""
    count = 0
    during = [outage for outage in outages if outage.end >= output.time and outage.start <= end]
    for latest in during:
        out = {peer for outage in during if outage.start <= latest.start
               for peer in (outage.peers if outage.end >= latest.start else outage.lost_disks)}
        count += bool(output.first_holders & latest.peers) and len(output.first_holders & out) >= 3
    return count


def judge(client: Client, job: Job, outputs: list[list[Sighting]], outages: list[Outage]) -> None:
    reruns = job.report["finished_maps_rerun"]
    stranded = sum(max(times_stranded(run, outages, job.end) for run in runs) for runs in outputs)
    client.counts.update({"finished maps run again": reruns, "map outputs with all holders out": stranded,
                          "finished reduces run again": job.report["finished_reduces_rerun"],
                          "jobs with no excuse for a rerun": not stranded})
    evidence = f"job {job.report['id']}, from {job.start:.0f} s: {reruns} ran again, {stranded} were stranded"
    if reruns:
        client.note("jobs with a rerun", evidence)
    client.check("4: a map runs again only if its three holders were out together", reruns <= stranded, evidence)


def watched_storm(office: Office, draw: random.Random, play: Callable[[Weather], None]) -> None:
    storm, watcher, stop = Storm(office, draw, len(office.peers)), Watcher(office), threading.Event()
    weather = Weather(office, random.Random(draw.random()))
    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watcher.watch, stop)
        try:
            storm.run(lambda: play(weather))
        finally:
            stop.set()
        watching.result()
    for job in storm.jobs:
        outputs = watcher.outputs(job.ranges, job.start, job.end)
        floors = [{office.floor(peer) for peer in run.first_holders} for runs in outputs for run in runs]
        office.counts["jobs that kept to one floor"] += len(set[int]().union(*floors)) == 1
        office.counts["map outputs sent across floors"] += sum(len(each) > 1 for each in floors)
        judge(office, job, outputs, office.outages)
