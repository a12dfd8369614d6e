"""Brings the classes under each module's target up to date, without Maven where only Java has been edited."""
import os
import re
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
POM = ElementTree.parse(ROOT / "pom.xml")
# Each comes after those that it uses.
MODULES = [module.text or "" for module in POM.iterfind("{*}modules/{*}module")]
JAVA_BIN = Path(
    subprocess.check_output(["bash", "-c", '. tools/find-java.sh; printf %s "$JAVA_HOME"'], cwd=ROOT, text=True), "bin"
)
# Lists the sources of the last build, and is dated when that began.
STAMP = ROOT / "target/compiled"
DEPENDENCIES = "target/dependencies"


def version() -> str:
    return POM.findtext("{*}version", "")


def class_path(module: str) -> str:
    own = [str(ROOT / module / "target" / folder) for folder in ("test-classes", "classes")]
    # Maven names another module by its jar, if it has just packed one.
    others = re.sub(r"(?<=/target/)deskfarm-[^/]*?\.jar", "classes", (ROOT / module / DEPENDENCIES).read_text())
    return os.pathsep.join([*own, others])


def recompile() -> None:
    if not STAMP.exists() or not all(map(is_built, MODULES)):
        return build_with_maven("-q", "-Dquick", "test-compile")
    present, built = sources(), {Path(line) for line in STAMP.read_text().splitlines()}
    edited = [path for path in present if path not in built or path.stat().st_mtime > STAMP.stat().st_mtime]
    if built - set(present) or any(path.suffix != ".java" for path in edited):
        return build_with_maven("-q", "-Dquick", "test-compile")
    if edited:
        stamp = new_stamp()
        compile_users_of(edited, present)
        stamp.replace(STAMP)


def is_built(module: str) -> bool:
    """Maven deletes a module's classes before it compiles them, so a failed build leaves none."""
    return (ROOT / module / DEPENDENCIES).exists() and any((ROOT / module / "target/classes").rglob("*.class"))


def build_with_maven(*arguments: str) -> None:
    stamp = new_stamp()
    STAMP.unlink(missing_ok=True)
    execute("mvn", "-B", "-T1C", *arguments, "dependency:build-classpath", f"-Dmdep.outputFile={DEPENDENCIES}")
    stamp.replace(STAMP)


def compile_users_of(edited: list[Path], present: list[Path]) -> None:
    """A class that names an edited one may hold a copy of its constants."""
    mention = re.compile(rb"\b(%s)\b" % "|".join(path.stem for path in edited).encode())
    stale = [path for path in present if path.suffix == ".java" and mention.search(path.read_bytes())]
    for module in MODULES:
        for tree, classes in (("src/main/java", "target/classes"), ("src/test/java", "target/test-classes")):
            if files := [str(path) for path in stale if path.is_relative_to(ROOT / module / tree)]:
                options = ["-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-g", "-proc:none", "-implicit:none"]
                output = ["-d", str(ROOT / module / classes)]
                execute(str(JAVA_BIN / "javac"), *options, "-cp", class_path(module), *output, *files)


def sources() -> list[Path]:
    files = [path for module in MODULES for path in (ROOT / module / "src").rglob("*") if path.is_file()]
    poms = [ROOT / folder / "pom.xml" for folder in ("", *MODULES)]
    return [path for path in files if "__pycache__" not in path.parts] + poms


def new_stamp() -> Path:
    draft = STAMP.with_suffix(f".{os.getpid()}")
    draft.parent.mkdir(exist_ok=True)
    draft.write_text("".join(f"{path}\n" for path in sources()))
    return draft


def execute(*command: str) -> None:
    if subprocess.run(command, cwd=ROOT).returncode != 0:
        sys.exit("The build failed.")
