package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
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
