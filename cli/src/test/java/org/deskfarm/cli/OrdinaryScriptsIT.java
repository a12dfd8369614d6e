package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import org.deskfarm.engine.process.Platform;
import org.junit.jupiter.api.Test;

/** Scripts that do ordinary things with their files and their input. */
final class OrdinaryScriptsIT extends OnOneFarm {
  @Test
  void aScriptsCopyOfAShippedFolderIsWritable() throws Exception {
    write("model/rates", "1\n");

    mapOneLine(
            "copy",
            "--files=model",
            "--mapper=sh -c 'cat >/dev/null; cp -rL model run; stat -c %A run'")
        .expect(0);

    assertThat(farm.lines("/copy.out").getFirst()).startsWith("drw");
  }

  @Test
  void aScriptThatCouldMissAToolUnseenIsWarnedOf() throws Exception {
    String mapper = "--mapper=sh -c 'cat 2>/dev/null'";

    assertThat(mapOneLine("unguarded", "--name=unguarded", mapper).expect(0).err())
        .contains("without `set -e`");
  }

  @Test
  void aScriptThatHasAnErrorOnEveryPcMustAllowIt() throws Exception {
    String mapper = "--mapper=sh -c 'no-such-tool; cat'";

    assertThat(mapOneLine("strict", "--name=strict", mapper).expect(1).err())
        .contains("no-such-tool: not found", "--allow errors");
    mapOneLine("lenient", "--allow=errors", mapper).expect(0);

    assertThat(farm.lines("/lenient.out")).hasSize(1);
  }

  @Test
  void aLargeShippedDatabaseCanBeRead() throws Exception {
    write(
        "make.py",
        """
        import sqlite3
        base = sqlite3.connect("rates.db")
        base.executescript("pragma journal_mode = wal; create table rates as select zeroblob(20000000)")
        base.close()
        """);
    write(
        "read.py",
        """
        import sqlite3, sys
        sys.stdin.read()
        print(*sqlite3.connect("rates.db").execute("select count(*) from rates").fetchone())
        """);
    bash("python3 make.py").expect(0);

    mapOneLine("base", "--files=rates.db,read.py", "--mapper=python3 read.py").expect(0);

    assertThat(farm.lines("/base.out")).map(String::strip).containsExactly("1");
  }

  @Test
  void aChangeOutsideThatTouchesOneSplitIsNotMissed() throws Exception {
    write("rate", "old\n");
    write(
        "rate.sh",
        "while read -r line; do case $line in *special) cat '%s/rate';; esac; done\n"
            .formatted(folder));
    farm.ok(
        "put", write("days", "usual\n".repeat(20) + "special\n" + "usual\n".repeat(20)), "/days");
    Object[] night = {
      "stream",
      "--files=rate.sh",
      "--mapper=sh rate.sh",
      "--reducer=cat",
      "--lines-per-map=1",
      "--input=/days",
      "--output=/rated",
      "--replace",
      "--incremental=/rated.state"
    };
    farm.ok(night);
    write("rate", "new\n");

    farm.ok(night);

    assertThat(farm.lines("/rated")).map(String::strip).containsExactly("new");
  }

  @Test
  void aMapThatNeedsAnOutsideTableReusesNothing() throws Exception {
    assumeTrue(Platform.CURRENT.canBeHermetic(), "this kernel has Landlock");
    write("table", "usual 1\n");
    farm.ok("put", write("kinds", "usual\n"), "/kinds");
    Object[] night = {
      "stream",
      "--mapper=join - " + folder.resolve("table"),
      "--reducer=cat",
      "--input=/kinds",
      "--output=/joined",
      "--replace",
      "--incremental=/joined.state",
      "--json"
    };
    farm.ok(night);

    assertThat(farm.ok(night).out()).contains("outside the job", "table: Permission denied");
  }

  private static Deskfarm.Result mapOneLine(String name, String files, String mapper)
      throws Exception {
    farm.ok("put", write(name + ".in", "a\n"), "/" + name);
    return farm.run(
        "stream", files, mapper, "--reducers=0", "--input=/" + name, "--output=/" + name + ".out");
  }
}
