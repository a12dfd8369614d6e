package org.deskfarm.format.text;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.GuessedDelimiter;
import org.deskfarm.format.wire.InputTraits;
import org.deskfarm.format.wire.RecordKind;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a job's files fit together, which the reader of one file can't see. A map compares
 * its own files, and the coordinator compares the maps.
 */
public final class InputAgreement {
  private static final int SHOWN_CHARACTERS = 200;

  private final RecordKind records;
  private final InputTraits.Builder known = InputTraits.newBuilder();
  private final Set<Long> utf8Lines = new TreeSet<>();
  private final Set<Long> undecodedLines = new TreeSet<>();
  private final Map<String, GuessedDelimiter> guessedByFolder = new TreeMap<>();

  public InputAgreement(RecordKind records) {
    this.records = records;
  }

  /** Takes in what a reader found, and returns a message for the user if the files disagree. */
  public @Nullable String add(InputTraits found) {
    known.setLineBreakSigns(known.getLineBreakSigns() | found.getLineBreakSigns());
    utf8Lines.addAll(found.getUtf8LinesList());
    undecodedLines.addAll(found.getUndecodedLinesList());
    for (GuessedDelimiter guess : found.getGuessedList()) {
      String folder = guess.getFile().substring(0, guess.getFile().lastIndexOf('/') + 1);
      GuessedDelimiter first = guessedByFolder.computeIfAbsent(folder, _ -> guess);
      if (!first.getDelimiter().equals(guess.getDelimiter())) {
        return ("%s and %s are parts of one output, but seem to have different delimiters. Get the"
                + " folder, and put it again with --columns and --delimiter")
            .formatted(first.getFile(), guess.getFile());
      }
    }
    if (known.getHeaderFile().isEmpty()) {
      known.setHeaderFile(found.getHeaderFile()).addAllHeader(found.getHeaderList());
    } else if (!found.getHeaderFile().isEmpty() && !isKnownHeader(found.getHeaderList())) {
      return ("%s has the header %s, but %s has %s. Name the columns to read with --csv-columns;"
              + " for a file that has no header, give --columns; for a mapper whose library"
              + " reads each file's header, give -D stream.csv.headers.differ=true")
          .formatted(
              found.getHeaderFile(),
              shown(found.getHeaderList()),
              known.getHeaderFile(),
              shown(known.getHeaderList()));
    }
    String utf8 = known.getUtf8File().isEmpty() ? found.getUtf8File() : known.getUtf8File();
    String undecoded =
        known.getUndecodedFile().isEmpty() ? found.getUndecodedFile() : known.getUndecodedFile();
    known.setUtf8File(utf8).setUndecodedFile(undecoded);
    // A log or a crawl may hold any bytes, so one file of lines is never at odds with itself.
    if (utf8.isEmpty()
        || undecoded.isEmpty()
        || (records == RecordKind.LINES && utf8.equals(undecoded))) {
      return null;
    }
    return twoEncodings(undecoded, utf8);
  }

  /** What some of a file's lines held. The rest may yet show that it is a dirty log. */
  public static InputTraits ofLines(String path, boolean utf8, boolean undecoded) {
    return InputTraits.newBuilder()
        .setUtf8File(utf8 && !undecoded ? path : "")
        .setUndecodedFile(undecoded && !utf8 ? path : "")
        .addAllUtf8Lines(utf8 ? List.of(hash(path)) : List.of())
        .addAllUndecodedLines(undecoded ? List.of(hash(path)) : List.of())
        .build();
  }

  /** A map's traits, with its lines left for {@link #conclude} to judge. */
  public static InputTraits judged(InputTraits found) {
    return found.getUtf8LinesCount() + found.getUndecodedLinesCount() == 0
        ? found
        : found.toBuilder().clearUtf8File().clearUndecodedFile().build();
  }

  /**
   * Once all lines are read: a message if one file was all UTF-8, and another all something else.
   */
  public @Nullable String conclude(Iterator<String> paths) {
    String utf8 = null;
    String undecoded = null;
    while (!utf8Lines.isEmpty() && !undecodedLines.isEmpty() && paths.hasNext()) {
      String path = paths.next();
      boolean hadUtf8 = utf8Lines.contains(hash(path));
      boolean hadOther = undecodedLines.contains(hash(path));
      utf8 = hadUtf8 && !hadOther ? path : utf8;
      undecoded = hadOther && !hadUtf8 ? path : undecoded;
      if (utf8 != null && undecoded != null) {
        return twoEncodings(undecoded, utf8);
      }
    }
    return null;
  }

  private static long hash(String path) {
    return path.chars().asLongStream().reduce(0, (sum, next) -> ObjectIds.hash(sum + next));
  }

  private static String twoEncodings(String undecoded, String utf8) {
    return ("%s has text that is not UTF-8, and %s has text that is, so one word could make two"
            + " keys. Put the former with its --encoding, such as windows-1252, or give the job"
            + " --encoding bytes to take all text as it is")
        .formatted(undecoded, utf8);
  }

  /** All that has been found so far. */
  public InputTraits traits() {
    return known
        .clone()
        .addAllUtf8Lines(utf8Lines)
        .addAllUndecodedLines(undecodedLines)
        .addAllGuessed(guessedByFolder.values())
        .build();
  }

  private boolean isKnownHeader(List<String> header) {
    return header.equals(known.getHeaderList())
        || ColumnNames.withoutLayout(header)
            .equals(ColumnNames.withoutLayout(known.getHeaderList()));
  }

  private static String shown(List<String> header) {
    String names = String.join(",", header).replaceAll("\\p{Cc}", " ");
    boolean cut = names.length() > SHOWN_CHARACTERS;
    return "\"" + (cut ? names.substring(0, SHOWN_CHARACTERS) + "..." : names) + "\"";
  }
}
