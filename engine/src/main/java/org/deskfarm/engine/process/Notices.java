package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What shells and the system say on standard error of a PC's shortcomings. A shell hides the status
 * of most of a pipeline, so these may be the only sign, and nobody reads a sound task's log.
 */
public final class Notices {
  private static final Phrases NO_ROOM =
      new Phrases(
          List.of(
              "No space left on device", "Disk quota exceeded", "not enough space on the disk"));

  /**
   * From Bash, from programs that start others, from the loader, from Python, R, Perl, Ruby and
   * Node, and from cmd.exe.
   */
  private static final Phrases MISSING =
      new Phrases(
          List.of(
              ": command not found",
              ": bad interpreter",
              ": cannot execute",
              ": failed to run command ",
              ": failed to execute ",
              "Can't exec \"",
              ": error while loading shared libraries",
              "' not found (required by ",
              ": symbol lookup error: ",
              ": No module named ",
              "there is no package called ",
              "unable to load shared object",
              "cannot load such file -- ",
              ": Cannot find module '",
              ": Cannot find package '",
              "is not recognized as an internal"));

  /** Those of dash and BusyBox, Python and Perl that need more than their words. */
  private static final Map<String, Pattern> LINES =
      Map.of(
          ": not found", Pattern.compile(": (line )?\\d+: [^:]+: not found"),
          ": No such file", Pattern.compile(": (line )?\\d+: [^:]+: No such file"),
          "ModuleNotFoundError", Pattern.compile("^ModuleNotFoundError"),
          "ImportError", Pattern.compile("^ImportError"),
          " in @INC", Pattern.compile("^Can't locate \\S+ in @INC"));

  private static final Phrases PARTS_OF_LINES = new Phrases(LINES.keySet());
  private static final int LONGEST_LINE = 500;

  /** A note for each record must leave room for a complaint of another sort. */
  private static final class Kept {
    private static final int ANY = 8;
    private static final int MOST = 12;

    final Set<String> lines = new LinkedHashSet<>();
    private final Set<String> wordings = new HashSet<>();

    void add(String line) {
      if (lines.size() < MOST && (wordings.add(withoutDigits(line)) || lines.size() < ANY)) {
        lines.add(line);
      }
    }

    private static String withoutDigits(String line) {
      var rest = new StringBuilder();
      line.chars().filter(each -> !Character.isDigit(each)).forEach(rest::appendCodePoint);
      return rest.toString();
    }
  }

  private final StringBuilder line = new StringBuilder();
  private final Kept programs = new Kept();
  private final Kept errors = new Kept();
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

  /**
   * The lines that say that a program or library is missing, or tell of an error or a crash. A
   * shell begins with its script's path, so what lies in these folders of ours keeps only its name,
   * and a temporary file not even that. Or no two attempts would have the same doubts.
   */
  public synchronized List<String> missing(Path... own) {
    examineLine();
    String start =
        Stream.of(own)
            .map(folder -> folder.toAbsolutePath().normalize().toString().getBytes(UTF_8))
            .map(name -> Pattern.quote(new String(name, ISO_8859_1)))
            .collect(Collectors.joining("|", "(", "|/proc/\\S+/fd/\\d+)"));
    return Stream.concat(programs.lines.stream(), errors.lines.stream())
        .map(each -> each.replaceAll(start + "\\S*[/\\\\]tmp[/\\\\][^\\s:'\"]+", "\\$TMPDIR"))
        .map(each -> each.replaceAll(start + "\\S*[/\\\\]", ""))
        .distinct()
        .toList();
  }

  public synchronized boolean noRoom() {
    examineLine();
    return noRoom;
  }

  public static boolean tellsOfNoRoom(String text) {
    return NO_ROOM.anyIn(text, (_, _) -> true);
  }

  private void examineLine() {
    if (line.isEmpty()) {
      return;
    }
    String text = line.toString();
    noRoom = noRoom || tellsOfNoRoom(text);
    if (MISSING.anyIn(text, (_, _) -> true)
        || PARTS_OF_LINES.anyIn(
            text, (part, _) -> requireNonNull(LINES.get(part)).matcher(text).find())) {
      programs.add(text);
    } else if (SystemTexts.anyIn(text)) {
      errors.add(text);
    }
  }
}
