package org.deskfarm.engine.process;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What shells and the system say on standard error of a PC's shortcomings. A shell hides the status
 * of most of a pipeline, so these may be the only sign, and nobody reads a sound task's log.
 */
public final class Notices {
  public static final Pattern NO_ROOM =
      Pattern.compile("No space left on device|Disk quota exceeded|not enough space on the disk");

  /**
   * From Bash, from dash and BusyBox, from programs that start others, from the loader, from
   * Python, R, Perl, Ruby and Node, and from cmd.exe.
   */
  private static final Pattern MISSING =
      Pattern.compile(
          ": command not found|: bad interpreter|: cannot execute|: (line )?\\d+: [^:]+: (not"
              + " found|No such file)|: failed to (run"
              + " command|execute) |Can't exec \"|: error while loading shared libraries"
              + "|' not found \\(required by |: symbol lookup error: "
              + "|^(ModuleNotFound|Import)Error|: No module named |there is no package called "
              + "|unable to load shared object|^Can't locate \\S+ in @INC|cannot load such file -- "
              + "|: Cannot find (module|package) '|is not recognized as an internal");

  private static final int LONGEST_LINE = 500;
  private static final int MOST_KEPT = 8;

  private final StringBuilder line = new StringBuilder();
  private final Set<String> missing = new LinkedHashSet<>();
  private boolean noRoom;

  synchronized void read(byte[] bytes, int offset, int count) {
    for (int at = offset; at < offset + count; at++) {
      if (bytes[at] == '\n') {
        examineLine();
        line.setLength(0);
      } else if (line.append((char) (bytes[at] & 0xFF)).length() == LONGEST_LINE) {
        examineLine();
        line.delete(0, LONGEST_LINE / 2);
      }
    }
  }

  /** The lines that say that a program or library is missing, or tell of an error or a crash. */
  public synchronized List<String> missing() {
    examineLine();
    return List.copyOf(missing);
  }

  public synchronized boolean noRoom() {
    examineLine();
    return noRoom;
  }

  private void examineLine() {
    noRoom = noRoom || NO_ROOM.matcher(line).find();
    if (missing.size() < MOST_KEPT && !line.isEmpty()) {
      String text = line.toString();
      if (MISSING.matcher(text).find() || SystemTexts.anyIn(text)) {
        missing.add(text);
      }
    }
  }
}
