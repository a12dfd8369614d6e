package org.deskfarm.format.text;

import java.util.List;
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

  public InputAgreement(RecordKind records) {
    this.records = records;
  }

  /** Takes in what a reader found, and returns a message for the user if the files disagree. */
  public @Nullable String add(InputTraits found) {
    if (known.getHeaderFile().isEmpty()) {
      known.setHeaderFile(found.getHeaderFile()).addAllHeader(found.getHeaderList());
    } else if (!found.getHeaderFile().isEmpty() && !isKnownHeader(found.getHeaderList())) {
      return ("%s has the header %s, but %s has %s. Name the columns to read with --csv-columns;"
              + " for a file that has no header, give --columns")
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
    return ("%s has text that is not UTF-8, and %s has text that is, so one word could make two"
            + " keys. Put the former with its --encoding, such as windows-1252, or give the job"
            + " --encoding bytes to take all text as it is")
        .formatted(undecoded, utf8);
  }

  /** All that has been found so far. */
  public InputTraits traits() {
    return known.build();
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
