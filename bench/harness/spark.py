"""Standalone Spark on an office's PCs, reading and writing HDFS."""

import select
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from .hadoop import JAVA, RIVALS, Daemons, Hdfs, HdfsSetup, settings
from .office import pinned
from .storm import Storm
from .tools import CACHE

HOME = CACHE / "spark"
HEAP_MB_PER_SLOT = 1500
PARQUET = "/claims.parquet"
OPENED = ("java.lang.invoke", "java.nio", "java.net", "java.util", "sun.nio.ch", "jdk.internal.ref")
MASTER = ("-Xmx1g", "org.apache.spark.deploy.master.Master")


class SparkSetup:
    """Writes Spark's settings into a folder, and runs its application."""

    def __init__(self, folder: Path, hdfs: HdfsSetup, values: dict[str, str]) -> None:
        self.folder = folder
        self.master = values["spark.master"]
        self.driver: subprocess.Popen[str] | None = None
        self.conf = folder / "conf"
        self.conf.mkdir(parents=True, exist_ok=True)
        for file in (RIVALS / "spark/log4j2.properties", hdfs.conf / "core-site.xml", hdfs.conf / "hdfs-site.xml"):
            shutil.copy(file, self.conf)
        (self.conf / "spark-defaults.conf").write_text("".join(f"{k} {v}\n" for k, v in values.items()))

    def java(self, *words: object) -> list[object]:
        environment = ["env", f"SPARK_HOME={HOME}", f"SPARK_CONF_DIR={self.conf}", "SPARK_SCALA_VERSION=2.13"]
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED]
        scratch = f"-Djava.io.tmpdir={self.folder}"
        return [*environment, *JAVA, *opens, scratch, "-cp", f"{self.conf}:{HOME}/jars/*", *words]

    def worker(self, slots: int, folder: Path) -> list[object]:
        worker = ["-Xmx256m", "-XX:+UseSerialGC", "org.apache.spark.deploy.worker.Worker", "-p", 7078]
        return self.java(*worker, "-c", slots, "-m", "8g", "-d", folder, self.master)

    def submit(self, output: str, codec: str, patience: float, prefix: list[str]) -> float:
        """Returns the seconds from submit to commit. The first job starts the application; later ones reuse it."""
        if self.driver is None:
            submit = self.java("-Xmx4g", "org.apache.spark.deploy.SparkSubmit", "--class", "SparkRisk")
            job = [HOME / "jars/risk.jar", "/claims", codec]
            with (self.folder / "driver.log").open("w") as log:
                words = [*prefix, *map(str, submit + job)]
                pipe = subprocess.PIPE
                self.driver = subprocess.Popen(words, stdin=pipe, stdout=pipe, stderr=log, text=True, cwd=self.folder)
        assert self.driver.stdin and self.driver.stdout
        print(output, file=self.driver.stdin, flush=True)
        if not select.select([self.driver.stdout], [], [], max(0, patience))[0]:
            raise TimeoutError
        if not (seconds := self.driver.stdout.readline()):
            raise ChildProcessError((self.folder / "driver.log").read_text()[-3000:])
        return float(seconds)

    def end_application(self) -> None:
        if self.driver:
            self.driver.kill()
            self.driver.wait()
            self.driver = None


class Spark(Daemons, SparkSetup):
    def __init__(self, hdfs: Hdfs, pcs: list[int]) -> None:
        Daemons.__init__(self, hdfs.office, hdfs.office.scratch / "spark")
        self.hdfs = hdfs
        self.pcs = pcs
        self.workers: dict[int, subprocess.Popen[bytes]] = {}
        heap, reducers = HEAP_MB_PER_SLOT * self.office.slots, 2 * self.office.slots * len(pcs)
        values = settings("spark/spark.properties", master="master", heap=heap, reducers=reducers)
        values |= settings("spark/two-floors.properties") if self.office.capped else {}
        values |= settings("spark/one-floor.properties") if len(pcs) < len(self.office.pcs) else {}
        SparkSetup.__init__(self, self.folder, hdfs, values)
        self.start("master", None, *self.java(*MASTER))
        self.wait_for("master", "elected leader", 1)
        for pc in pcs:
            self.start_on(pc)
        self.wait_for("master", "Registering worker", len(pcs))

    def start_on(self, pc: int) -> None:
        self.workers[pc] = self.start(f"worker{pc}", pc, *self.worker(self.office.slots, self.folder / f"pc{pc}"))

    def risk(self, output: str, patience: float = 900) -> float:
        return self.submit(output, "gzip" if self.office.capped else "none", patience, pinned(self.office.spare_cores))

    def play(self, storm: Storm, over: threading.Event) -> None:
        """Plays the storm on workers and data nodes. A worker that gets notice is decommissioned."""
        start = time.monotonic()
        for at, pc, event in storm.with_deadlines():
            if over.wait(start + at - time.monotonic()):
                return
            if event == "join":
                self.hdfs.start_on(pc)
                if pc in self.pcs:
                    self.start_on(pc)
            elif event == "leave":
                if pc in self.workers:
                    self.workers[pc].send_signal(signal.SIGPWR)
            else:
                self.office.signal(pc, {"sleep": signal.SIGSTOP, "wake": signal.SIGCONT}.get(event, signal.SIGKILL))

    def close(self) -> None:
        self.end_application()
        super().close()
