"""HDFS and MapReduce on an office's PCs. The masters have the spare cores, and are never harmed."""

import contextlib
import math
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Mapping
from pathlib import Path
from xml.sax.saxutils import escape

from . import oracle
from .office import Office, pinned
from .tools import CACHE, ROOT, output_of, wait_until

RIVALS = ROOT / "bench" / "rivals"
JAVA = ["java", "-Djava.net.preferIPv4Stack=true", "-XX:-UsePerfData", "--add-opens=java.base/java.lang=ALL-UNNAMED"]
# Four blocks to a file of generated claims, as in deskfarm.
BLOCK_BYTES = 22_000_000
CHECKSUM_BYTES = 512
SERVER = "org.apache.hadoop.{}.server.{}"
NAME_NODE = SERVER.format("hdfs", "namenode.NameNode")
DATA_NODE = SERVER.format("hdfs", "datanode.DataNode")
SHELL = "org.apache.hadoop.fs.FsShell"


def install(rival: str) -> None:
    """Fetches a rival's jars, and compiles its job in among them. This needs the real network."""
    home = CACHE / rival
    if not (home / "RELEASE").exists():
        copy = ("dependency:copy-dependencies", "-DincludeScope=runtime", f"-DoutputDirectory={home}/jars")
        output_of("mvn", "-q", "-B", "-f", RIVALS / rival, *copy)
        (home / "RELEASE").touch()
    sources = [RIVALS / "Transaction.java", *(RIVALS / rival).glob("*.java")]
    output_of("javac", "-proc:none", "-cp", f"{home}/jars/*", "-d", home / "classes", *sources)
    output_of("jar", "cf", home / "jars/risk.jar", "-C", home / "classes", ".")


def settings(name: str, **values: object) -> dict[str, str]:
    """Reads a file of `name = value` lines from bench/rivals, and fills in its {blanks}."""
    lines = (RIVALS / name).read_text().format(**values).splitlines()
    return dict(line.split(" = ", 1) for line in lines if line and not line.startswith("#"))


class Daemons:
    """One system's processes, with a log each."""

    def __init__(self, office: Office, folder: Path) -> None:
        self.office = office
        self.folder = folder
        self._started: list[subprocess.Popen[bytes]] = []
        folder.mkdir()

    def start(self, name: str, pc: int | None, *command: object) -> subprocess.Popen[bytes]:
        where = pinned(self.office.spare_cores) if pc is None else self.office.on(pc)
        with (self.folder / f"{name}.log").open("ab") as log:
            words = [*where, *map(str, command)]
            self._started.append(subprocess.Popen(words, stdout=log, stderr=log, start_new_session=True))
        return self._started[-1]

    def wait_for(self, name: str, text: str, times: int) -> None:
        log = self.folder / f"{name}.log"
        wait_until(lambda: log.read_text().count(text) >= times, 120, lambda: log.read_text()[-3000:])

    def close(self) -> None:
        for process in self._started:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)


class HdfsSetup:
    """Writes HDFS's settings into a folder, given the floor of each data node's name and address."""

    def __init__(self, folder: Path, master: str, floors: Mapping[str, object], **changes: str) -> None:
        self.conf = folder / "conf"
        for page in ("hdfs", "datanode", "static"):
            (self.conf / "webapps" / page).mkdir(parents=True, exist_ok=True)
        shutil.copy(RIVALS / "hadoop/log4j.properties", self.conf)
        (self.conf / "floors").write_text("".join(f"{name} /floor{floor}\n" for name, floor in floors.items()))
        self.jars = ":".join(map(str, sorted((CACHE / "hadoop/jars").iterdir())))
        for site in ("core", "hdfs"):
            self.configure(site, settings("hadoop/hdfs.properties", folder=folder, master=master) | changes)

    def configure(self, site: str, values: dict[str, str]) -> None:
        body = "".join(f"<property><name>{k}</name><value>{escape(v)}</value></property>" for k, v in values.items())
        (self.conf / f"{site}-site.xml").write_text(f"<configuration>{body}</configuration>")

    def java(self, host: str, *words: object) -> list[object]:
        return [*JAVA, "-Xmx1g", "-XX:+UseSerialGC", f"-Dhost={host}", "-cp", f"{self.conf}:{self.jars}", *words]


class Hdfs(Daemons, HdfsSetup):
    def __init__(self, office: Office) -> None:
        Daemons.__init__(self, office, office.scratch / "hdfs")
        floors = {name: office.floor(pc) for pc in office.pcs for name in (office.address(pc), f"pc{pc}")}
        HdfsSetup.__init__(self, self.folder, "master", floors)
        output_of(*self.java("master", NAME_NODE, "-format"))
        self.start("namenode", None, *self.java("master", NAME_NODE))
        for pc in office.pcs:
            self.start_on(pc)
        self.wait_for("namenode", "Adding a new node", len(office.pcs))

    def client(self, *words: object) -> str:
        return output_of(*pinned(self.office.spare_cores), *self.java("master", *words))

    def start_on(self, pc: int) -> None:
        self.start(f"datanode{pc}", pc, *self.java(f"pc{pc}", DATA_NODE))

    def shell(self, *words: object) -> str:
        return self.client(SHELL, *words)

    def put(self, local: Path, remote: str, block_scale: float = 1) -> None:
        checksums = math.ceil(BLOCK_BYTES * block_scale / CHECKSUM_BYTES)
        self.shell(f"-Ddfs.blocksize={checksums * CHECKSUM_BYTES}", "-put", "-t", 8, local, remote)

    def take_fingerprint(self, remote: str) -> str:
        """Also deletes the output."""
        local = self.office.local / Path(remote).name
        self.shell("-get", "-t", 8, remote, local)
        self.shell("-rm", "-r", remote)
        try:
            return oracle.of_files(local / "part-*")
        finally:
            shutil.rmtree(local)

    def holders(self, remote: str) -> list[set[int]]:
        """The PCs that hold each block."""
        report = self.client("org.apache.hadoop.hdfs.tools.DFSck", remote, "-files", "-blocks", "-locations")
        blocks = [line for line in report.splitlines() if " len=" in line]
        return [{pc for pc in self.office.pcs if f"[{self.office.address(pc)}:" in block} for block in blocks]


class MapReduce(Daemons):
    def __init__(self, hdfs: Hdfs) -> None:
        super().__init__(hdfs.office, hdfs.office.scratch / "yarn")
        self.hdfs = hdfs
        office = hdfs.office
        archive = self.folder / "classes.jsa"
        java = " ".join([*JAVA[1:], "-XX:+UseSerialGC", "-cp", f"{hdfs.jars}:{hdfs.conf}:."])
        values = settings("hadoop/mapreduce.properties", folder=self.folder, java=java, reducers=len(office.cores))
        values |= settings("hadoop/two-floors.properties") if office.capped else {}
        hdfs.configure("yarn", values)
        hdfs.configure("mapred", values)
        home = Path(os.path.realpath(shutil.which("java") or "")).parents[1]
        self.start("manager", None, *hdfs.java("master", SERVER.format("yarn", "resourcemanager.ResourceManager")))
        self.wait_for("manager", "Transitioned to active state", 1)
        # A task needs one core and 1 MB, and a job's master 100 MB, so each fits only where it should.
        for pc, cores, memory in [(None, 1, 100), *((pc, office.slots, office.slots) for pc in office.pcs)]:
            host = "master" if pc is None else f"pc{pc}"
            node = (f"-Dcores={cores}", f"-Dmemory={memory}", SERVER.format("yarn", "nodemanager.NodeManager"))
            self.start(host, pc, "env", f"JAVA_HOME={home}", *hdfs.java(host, *node))
        self.wait_for("manager", "registered with capability", 1 + len(office.pcs))
        # One tiny job records the classes that tasks load, so that each later JVM starts faster.
        hdfs.put(RIVALS / "hadoop/pom.xml", "/training")
        record = f"-Dmapreduce.map.java.opts={java} -Xmx512m -XX:ArchiveClassesAtExit={archive}"
        self.risk("/training", "/trained", record, "-Dmapreduce.job.reduces=1")
        hdfs.shell("-rm", "-r", "/training", "/trained")
        wait_until(archive.exists, 30, lambda: "Hadoop's tasks left no class archive")

    def risk(self, source: str, output: str, *options: str) -> None:
        self.hdfs.client("HadoopRisk", *options, source, output)

    def stream(self, *words: object) -> None:
        self.hdfs.client("org.apache.hadoop.streaming.HadoopStreaming", *words)

    def last_job_seconds(self) -> float:
        """From submit to commit, by Hadoop's own record."""
        summaries = self.hdfs.shell("-cat", "/tmp/hadoop-yarn/staging/history/done_intermediate/*/*.summary")
        submitted, committed = (int(re.findall(f",{at}Time=(\\d+)", summaries)[-1]) for at in ("submit", "finish"))
        return (committed - submitted) / 1000
