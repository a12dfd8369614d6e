"""Spark on HDFS, on the same machines: one data node and one executor on each, and the masters on the client."""

import shutil
import signal
import socket
import time
from argparse import Namespace
from pathlib import Path

from harness.hadoop import DATA_NODE, NAME_NODE, SHELL, HdfsSetup, install, settings
from harness.spark import HEAP_MB_PER_SLOT, MASTER, PARQUET, SparkSetup
from harness.tools import ROOT, output_of, wait_until

from . import answer, layout, sizes, table
from .bed import Fleet
from .process import Process

SLOTS = 2
# The machines are too busy to load with the short time-outs that suit a storm.
PATIENT = {
    "dfs.client.socket-timeout": "60000",
    "dfs.namenode.stale.datanode.interval": "15000",
    "dfs.namenode.handler.count": "64",
}
DAEMONS = ("namenode", "datanode", "master", "worker")


class Rival:
    def __init__(self, options: Namespace) -> None:
        self.fleet = Fleet(options)
        self.options, self.steps = self.fleet.options, self.fleet.steps
        self.folder: Path = options.folder / "spark"
        floors = layout.floors(options)
        floors |= {socket.gethostbyname(host): floor for host, floor in floors.items()}
        own = {"dfs.datanode.hostname": options.host}
        self.hdfs = HdfsSetup(self.folder / "hdfs", options.client, floors, **PATIENT, **own)

    def daemon(self, name: str) -> Process:
        return Process(self.folder / f"{name}.pid")

    def start(self, name: str, command: list[object]) -> None:
        self.daemon(name).start(command, self.folder / f"{name}.log")

    def await_log(self, name: str, text: str, times: int) -> None:
        log = self.folder / f"{name}.log"
        wait_until(lambda: log.read_text().count(text) >= times, 120, lambda: log.read_text()[-3000:])

    def shell(self, *words: object) -> list[object]:
        return self.hdfs.java(self.options.host, SHELL, *words)

    def load(self) -> None:
        """Each machine generates a share of the same claims, and stores each file as one block."""
        options, steps, hosts = self.options, self.steps, self.fleet.living()
        steps.on_client(lambda: output_of(*self.hdfs.java(options.host, NAME_NODE, "-format")))
        steps.on_client(lambda: self.start("namenode", self.hdfs.java(options.host, NAME_NODE)))
        steps.on_pcs(lambda: self.start("datanode", self.hdfs.java(options.host, DATA_NODE)))
        steps.on_client(lambda: self.await_log("namenode", "Adding a new node", len(hosts)))
        steps.on_client(lambda: output_of(*self.shell("-mkdir", "/claims")))

        def put() -> None:
            share = (round(options.gb * 1000) * 10**6, 1, hosts.index(options.host), len(hosts))
            local = self.folder / "claims"
            output_of(*answer.with_generator(options, ROOT / "bench/ClaimFiles.java"), *share, local)
            output_of(*self.shell("-put", "-t", SLOTS, *local.iterdir(), "/claims"))
            shutil.rmtree(local)

        steps.on_pcs(put)
        steps.on_pcs(lambda: output_of("sync"))

    def run(self) -> None:
        options, steps, hosts = self.options, self.steps, self.fleet.living()
        filled = {"heap": HEAP_MB_PER_SLOT * SLOTS, "reducers": sizes.reducers(options)}
        values = settings("spark/spark.properties", master=options.client, **filled)
        values |= settings("spark/two-floors.properties") | dict(each.split("=", 1) for each in options.set)
        spark = SparkSetup(self.folder, self.hdfs, values)
        named = ["env", f"SPARK_LOCAL_HOSTNAME={options.host}"]
        (self.folder / "master.log").write_text("")
        try:
            steps.on_client(lambda: self.start("master", [*named, *spark.java(*MASTER)]))
            steps.on_client(lambda: self.await_log("master", "elected leader", 1))
            steps.on_pcs(lambda: self.start("worker", [*named, *spark.worker(SLOTS, self.folder / "work")]))
            steps.on_client(lambda: self.await_log("master", "Registering worker", len(hosts)))
            if options.parquet:
                steps.on_client(lambda: spark.submit(PARQUET, options.codec, options.limit, []))
                steps.on_pcs(lambda: output_of("sync"))
            for turn in range(options.jobs):
                self.job(spark, "calm" if turn else "cold", int(values["spark.sql.shuffle.partitions"]))
        finally:
            spark.end_application()
            for name in ("master", "worker"):
                self.daemon(name).signal(signal.SIGKILL)

    def job(self, spark: SparkSetup, name: str, parts: int) -> None:
        options, steps = self.options, self.steps
        output = steps.on_client(lambda: f"/risk-{round(time.time())}")
        seconds = steps.on_client(lambda: spark.submit(output, options.codec, options.limit, []))
        build = "spark on parquet" if options.parquet else "spark"
        record = {"build": build, "run": name, "state": "committed", "client_seconds": seconds}
        record |= {"settings": [options.codec, *options.set], "machines": len(self.fleet.living())}

        def reader(share: range) -> list[object]:
            return self.shell("-text", *(f"{output}/part-{part:05}*" for part in share))

        record["answer"] = self.fleet.verdict(parts, reader)
        steps.on_client(lambda: output_of(*self.shell("-rm", "-r", output)))
        if steps.is_client:
            layout.note(self.fleet.results, record)
            print(table.line(table.row(record).values()), flush=True)


def fetch(_: Namespace) -> None:
    for rival in ("hadoop", "spark"):
        install(rival)


def stop(options: Namespace) -> None:
    rival = Rival(options)
    for name in DAEMONS:
        rival.daemon(name).signal(signal.SIGKILL)
    shutil.rmtree(rival.folder, ignore_errors=True)
