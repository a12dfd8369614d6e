package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Python's {@code farm.map} gives what a new process on the analyst's own PC would. */
final class FreshTasksIT extends InOwnFolders {
  private static final Map<String, String> VARIABLES = new HashMap<>();

  @BeforeEach
  void installOnce() throws Exception {
    AnalystTools.assumeInstalled();
    if (VARIABLES.isEmpty()) {
      VARIABLES.putAll(AnalystTools.installWheel(folder));
      VARIABLES.put("DESKFARM_PROFILE", farm.profile().toString());
    }
  }

  @Test
  @KnownBug(
      slug = "map_runs_old_version_of_package",
      rank = Rank.WRONG_ANSWER,
      summary =
          "After a package is upgraded on the PCs, `farm.map` goes on running its old version for"
              + " as long as the analyst keeps working.",
      failsWith = "but was: \"\\[3")
  void anUpgradedPackageIsUsedAtOnce() throws Exception {
    String program =
        """
        def edition(_):
            import tariff
            return tariff.EDITION
        print(sorted(set(farm.map(edition, range(12), python=os.path.abspath("pcs/bin/python")))))
        """;
    Path tariff = installOnPcs("tariff", "EDITION = 3\n");
    assertThat(python(program)).contains("[3]");
    Files.writeString(tariff, "EDITION = 40\n");
    assertThat(python(program)).isEqualTo("[40]");
  }

  @Test
  @KnownBug(
      slug = "map_tasks_repeat_random_draws",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Tasks of `farm.map` draw the same random numbers from a package that seeds itself when"
              + " it is imported.",
      failsWith = "but was: \"\\d+\"")
  void eachTaskImportsAPackageForItself() throws Exception {
    installOnPcs("weather", "import random\nSOURCE = random.Random()\n");
    String program =
        """
        def storm(_):
            import weather
            return weather.SOURCE.getrandbits(62)
        print(len(set(farm.map(storm, range(30), python=os.path.abspath("pcs/bin/python")))))
        """;
    assertThat(python(program)).isEqualTo("30");
  }

  @Test
  @KnownBug(
      slug = "map_ignores_setting_of_own_module",
      rank = Rank.WRONG_ANSWER,
      summary =
          "If a function for `farm.map` sets a variable in one of the analyst's own modules, that"
              + " module's functions still see the old value.",
      failsWith = "but was: \"\\[200, 200\\]\"")
  void aModulesFunctionsSeeWhatIsSetOnIt() throws Exception {
    file("pricing.py", "LOADING = 0\ndef premium():\n    return 200 + LOADING\n");
    String program =
        """
        import pricing
        def loaded(loading):
            pricing.LOADING = loading
            return pricing.premium()
        print(farm.map(loaded, [10, 35]))
        """;
    assertThat(python(program)).isEqualTo("[210, 235]");
  }

  @Test
  @KnownBug(
      slug = "map_items_get_other_globals",
      rank = Rank.WRONG_ANSWER,
      summary =
          "The methods of the items of `farm.map` don't see a global variable that its function"
              + " sets.",
      failsWith = "but was: \"\\[200, 200\\]\"")
  void itemsShareTheFunctionsGlobals() throws Exception {
    String program =
        """
        LOADING = 0
        class House:
            def premium(self):
                return 200 + LOADING
        def loaded(item):
            global LOADING
            house, LOADING = item
            return house.premium()
        print(farm.map(loaded, [(House(), 10), (House(), 35)]))
        """;
    assertThat(python(program)).isEqualTo("[210, 235]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pandas.Series({'opened': datetime.date(2023, 3, 9), 'houses': 640})",
        "pandas.DataFrame([[4, 7]], columns=[False, True])"
      })
  @KnownBug(
      slug = "map_alters_returned_pandas_values",
      rank = Rank.WRONG_ANSWER,
      summary =
          "`farm.map` changes some pandas results: a count beside a date becomes a date, and the"
              + " labels False and True both become True.",
      failsWith = "came back as")
  void pandasValuesComeBackAsTheyWereMade(String value) throws Exception {
    String program =
        """
        import datetime, pandas
        def make(_):
            return %s
        here, there = repr(make(0)), repr(farm.map(make, [0])[0])
        print("same" if here == there else f"{here} came back as {there}")
        """
            .formatted(value);
    assertThat(python(program)).isEqualTo("same");
  }

  @Test
  @KnownBug(
      slug = "map_fails_on_cached_function",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "`farm.map` fails if its function calls one of the analyst's own that has"
              + " `@functools.cache` or `@functools.lru_cache`.",
      failsWith = "can't run the function")
  void aFunctionMayCallACachedOne() throws Exception {
    String program =
        """
        import functools
        @functools.cache
        def cube(side):
            return side ** 3
        print(farm.map(lambda side: cube(side) + 1, [2, 3]))
        """;
    assertThat(python(program)).isEqualTo("[9, 28]");
  }

  /** Makes the environment {@code pcs} with one more module, and gives that module's file. */
  private Path installOnPcs(String module, String source) throws Exception {
    String packages =
        shell(
            "python -m venv --without-pip --system-site-packages pcs; echo"
                + " pcs/lib/*/site-packages");
    return file(packages + "/" + module + ".py", source);
  }

  /** What a program prints, which finds {@code farm} connected. */
  private String python(String program) throws Exception {
    file("program.py", "import os, deskfarm\nfarm = deskfarm.connect()\n" + program);
    return shell("python program.py");
  }

  private String shell(String script) throws Exception {
    return AnalystTools.bash(Files.createDirectories(local("")), VARIABLES, script).out().strip();
  }
}
