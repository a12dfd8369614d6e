package org.deskfarm.cli.lab;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.lab.night.Phase;

/** Says where the time of a night at full size went. */
final class NightPhases {
  private final List<Phase> phases;
  private final TextTable table;

  private NightPhases(List<Phase> phases) {
    this.phases = phases;
    table = new TextTable("l" + "r".repeat(phases.size()));
  }

  static TextTable text(List<Phase> phases) {
    return new NightPhases(phases).fill();
  }

  static JsonObject json(List<Phase> phases) {
    var all = new JsonObject();
    for (Phase phase : phases) {
      var json = new JsonObject();
      json.addProperty("half_seconds", phase.half());
      json.addProperty("ninety_seconds", phase.most());
      json.addProperty("last_seconds", phase.last());
      phase
          .shares()
          .forEach((share, part) -> json.addProperty(share.name().toLowerCase(Locale.ROOT), part));
      json.addProperty("tail_began_seconds", phase.tail().began());
      json.addProperty("tail_longest_step", phase.tail().longestStep());
      all.add(phase.name(), json);
    }
    return all;
  }

  private TextTable fill() {
    row("Where the time went", Phase::name);
    row("Half of the PCs had finished at", phase -> seconds(phase.half()));
    row("  90%", phase -> seconds(phase.most()));
    row("  the last", phase -> seconds(phase.last()));
    row("Until the 90%", _ -> "");
    for (Phase.Share share : Phase.Share.values()) {
      row("  " + share.words, phase -> Units.percent(phase.shares().getOrDefault(share, 0.0)));
    }
    row("The last 1% of the tasks", phase -> phase.tail().tasks());
    row("  began at, median", phase -> seconds(phase.tail().began()));
    row("  spent longest", phase -> phase.tail().longestStep() + ": " + phase.tail().count());
    return table;
  }

  private void row(String name, Function<Phase, Object> cell) {
    table.row(Stream.concat(Stream.of(name), phases.stream().map(cell)).toArray());
  }

  private static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%.1f s", seconds);
  }
}
