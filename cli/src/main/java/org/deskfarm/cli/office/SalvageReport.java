package org.deskfarm.cli.office;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.salvage.Salvager.Findings;
import org.deskfarm.core.store.state.RecoveredFolders;

/** What {@code admin recover} says of the files that the catalogue had lost. */
final class SalvageReport {
  static final String ADVICE = "PCs that are off may hold more. Run this again when they are back.";

  static final String TRASH_IS_HELD =
      "Anything that was restored lately may be in the trash again. What is there now stays until"
          + " this is run with --discard-unnamed.";

  private static final int NAMES_SHOWN = 20;

  private SalvageReport() {}

  /** Whether there is any sign of a lost file. */
  static boolean showsLoss(Findings found) {
    return found.files() + found.nameless() + found.incomplete().size() + found.doubts().size() > 0;
  }

  static String of(Findings found, boolean done, boolean incompleteToo) {
    List<String> lines = new ArrayList<>();
    if (found.files() > 0) {
      lines.add(
          "%s that the catalogue lacked %s, with the old path below %s, or %s for what was in the trash. Some may have been moved, replaced or removed since: check them, then move them into place with `deskfarm mv`."
              .formatted(
                  Units.count(found.files(), "file"),
                  done ? "came back" : "can come back",
                  RecoveredFolders.WHOLE,
                  RecoveredFolders.TRASH));
    }
    if (found.files() > 0) {
      lines.add(
          "A snapshot that the catalogue lacked does not come back."
              + (found.snapshots().isEmpty()
                  ? ""
                  : " Below %s, these have only the files that nothing but their snapshot had: %s."
                      .formatted(RecoveredFolders.TRASH, some(found.snapshots()))));
    }
    if (!found.uncertain().isEmpty()) {
      lines.add(
          "These are whole, but their put or job may not have been committed: "
              + some(found.uncertain())
              + ".");
    }
    if (!found.incomplete().isEmpty()) {
      lines.add(
          "These lack a chunk or a file, and are left out: " + some(found.incomplete()) + ".");
    }
    if (found.waiting() > 0) {
      String where = "below " + RecoveredFolders.INCOMPLETE;
      lines.add(
          Units.count(found.waiting(), "whole file")
              + " of those "
              + (done && incompleteToo
                  ? "came back " + where + "."
                  : "can come back " + where + ": add --incomplete once no more PCs will return."));
    }
    if (found.nameless() > 0) {
      lines.add(
          "Only later chunks were found of " + Units.count(found.nameless(), "unknown file") + ".");
    }
    found.doubts().forEach(doubt -> lines.add("Passed over some tags: " + doubt + "."));
    if (found.otherObjects() > 0) {
      lines.add("No name refers to " + Units.count(found.otherObjects(), "other object") + ".");
    }
    if (!found.absent().isEmpty()) {
      lines.add("These did not answer: " + some(found.absent()) + ".");
    }
    return String.join("\n", lines);
  }

  private static String some(Collection<String> names) {
    String shown = String.join(", ", names.stream().limit(NAMES_SHOWN).toList());
    int more = names.size() - NAMES_SHOWN;
    return more > 0 ? shown + " and " + more + " more" : shown;
  }
}
