package org.deskfarm.client.put;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.deskfarm.client.get.ReadingNote;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.text.OptionMerge;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * How each file of a put is to be read. A file may have had options before: those that {@code get}
 * noted on it, or those of the file that it replaces. None is dropped unasked. Nor is one applied
 * unasked to other bytes, which may have been saved in another way.
 */
public final class PutReadings {
  /** What the user has said of the options that the files had before. */
  public enum Earlier {
    UNSAID,
    KEEP,
    DROP
  }

  public static final PutReadings NONE = new PutReadings(null, Earlier.UNSAID);

  private final @Nullable TextOptions given;
  private final Earlier earlier;
  final boolean forTable;

  /** By name within the put, those that aren't read just as was given. */
  private final Map<String, TextOptions> kept = new HashMap<>();

  /** With none {@code given}, each job says how to read the files. */
  public PutReadings(@Nullable TextOptions given, Earlier earlier) {
    this(given, earlier, false);
  }

  private PutReadings(@Nullable TextOptions given, Earlier earlier, boolean forTable) {
    this.forTable = forTable;
    this.given = given;
    this.earlier = earlier;
  }

  /**
   * These, for files that are on their way into a table with such columns. It sees for itself that
   * each has them.
   */
  public PutReadings forTable(List<TypedColumn> types) {
    UnaryOperator<TextOptions> typed =
        own ->
            own.toBuilder()
                .clearTypes()
                .addAllTypes(types)
                .setHasHeader(own.getColumnsCount() == 0 && !own.hasOutput())
                .build();
    var readings = new PutReadings(typed.apply(givenOrNone()), Earlier.DROP, true);
    Map<TextOptions, TextOptions> shared = new HashMap<>();
    kept.forEach((name, own) -> readings.kept.put(name, shared.computeIfAbsent(own, typed)));
    return readings;
  }

  /** Those of a file's options that decide its rows in a table, and not just whether it is read. */
  public TextOptions decidingRows(String name) {
    return decidingRows(kept.getOrDefault(name, givenOrNone())).toBuilder().clearTypes().build();
  }

  /** Whether a file that was loaded with those needn't be loaded again. */
  public boolean giveRowsOf(TextOptions loaded) {
    return !(givenOrNone().getHasHeader() && loaded.getColumnsCount() > 0)
        && new PutReadings(decidingRows(givenOrNone()), earlier).areMetBy(loaded);
  }

  private static TextOptions decidingRows(TextOptions all) {
    return all.toBuilder().clearAllowed().clearHasHeader().clearShortRows().build();
  }

  private TextOptions givenOrNone() {
    return given == null ? TextOptions.getDefaultInstance() : given;
  }

  /** By the file's name within the put. */
  @Nullable TextOptions of(String name) {
    return kept.containsKey(name) ? kept.get(name) : given;
  }

  public @Nullable TextOptions given() {
    return given;
  }

  /** Whether the successor of a file that is read so has the given options, and no others. */
  public boolean aloneReplace(TextOptions stored) {
    return given != null
        && (earlier == Earlier.DROP || OptionMerge.areAlike(underGiven(stored), given));
  }

  /** Whether a file that is read so has all the options that were given. */
  public boolean areAmong(TextOptions stored) {
    return OptionMerge.areAlike(underGiven(stored), stored);
  }

  /** Whether a file that is read so may stay, if its bytes are the same. */
  public boolean areMetBy(TextOptions stored) {
    return areAmong(stored) && droppedFrom(stored).isEmpty();
  }

  /** Whether a file that is read so would get another value for an option, with no word on that. */
  public boolean contradictUnasked(TextOptions stored) {
    return given != null
        && earlier != Earlier.DROP
        && !OptionMerge.areAlike(underGiven(stored), OptionMerge.of(given, stored));
  }

  /** The options, as they are typed, that the user has asked a file which is read so to lose. */
  public String droppedFrom(TextOptions stored) {
    return earlier == Earlier.DROP ? OptionWords.of(withoutGiven(stored)) : "";
  }

  /**
   * Adds the earlier options that stay.
   *
   * @param replaced empty if the put replaces nothing
   * @throws Refused if the user must say whether some do
   */
  public PutReadings settled(PutSource source, OpenedFiles replaced) throws IOException {
    return settled(source.files, replaced);
  }

  /** The same for some files. */
  public PutReadings settled(List<? extends SourceFile> files, OpenedFiles replaced)
      throws IOException {
    if (earlier == Earlier.DROP) {
      return this;
    }
    var settled = new PutReadings(given, earlier);
    var old = new Replaced(replaced);
    Map<TextOptions, TextOptions> shared = new HashMap<>();
    for (SourceFile file : files) {
      TextOptions staying = staying(file, old);
      if (staying != null) {
        settled.kept.put(
            file.name(), shared.computeIfAbsent(forAnyBytes(staying), this::underGiven));
      }
    }
    return settled;
  }

  /** Without what nobody checks when reading, since a copy of an output may have been edited. */
  private static TextOptions forAnyBytes(TextOptions reading) {
    return reading.hasOutput()
        ? reading.toBuilder().setOutput(reading.getOutput().toBuilder().clearTabInCsv()).build()
        : reading;
  }

  private @Nullable TextOptions staying(SourceFile file, Replaced old) throws IOException {
    if (file instanceof SourceFile.Regular local) {
      ReadingNote note = ReadingNote.read(local.path());
      if (note != null) {
        return note.current() && given == null
            ? note.reading()
            : asSaid(note.reading(), local.path() + " was fetched with");
      }
    }
    NamedFile before = old.byName.get(file.name());
    if (before == null && (file.size() > 0 || old.byReading.size() == 1)) {
      before = example(file, old);
    }
    if (before == null || !before.getManifest().hasReading()) {
      return null;
    }
    TextOptions reading = before.getManifest().getReading();
    boolean empty = file instanceof SourceFile.Rereadable && file.size() == 0;
    return empty ? reading : asSaid(reading, before.getPath() + " is read with");
  }

  /** The file that a new one is to be read like. The given options must settle any differences. */
  private @Nullable NamedFile example(SourceFile file, Replaced old) {
    NamedFile latest = null;
    for (NamedFile next : old.byReading.values()) {
      if (latest != null) {
        TextOptions one = notGiven(latest.getManifest().getReading());
        TextOptions other = notGiven(next.getManifest().getReading());
        if (!OptionMerge.areAlike(one, other)) {
          throw new Refused(
              Refusal.Reason.INVALID,
              ("the files in %s are read in different ways, some with [%s] and some with [%s], and"
                      + " %s is new among them. Store it by itself, with its options")
                  .formatted(old.base, OptionWords.of(one), OptionWords.of(other), file.name()));
        }
      }
      latest = next;
    }
    return latest;
  }

  private @Nullable TextOptions asSaid(TextOptions before, String origin) {
    if (earlier == Earlier.KEEP) {
      return before;
    }
    String dropped = OptionWords.of(notGiven(before));
    if (!dropped.isEmpty()) {
      throw new Refused(
          Refusal.Reason.INVALID,
          ("%s %s, which this put doesn't give. Add --keep-options if the new content is saved in"
               + " the same way, or else --drop-options. That acts on every file of the source, so"
               + " leave out any that are to keep theirs")
              .formatted(origin, dropped));
    }
    return before.getLineBreakSigns() != 0 ? OptionsInForce.signsAlone(before) : null;
  }

  /** Without those whose loss can only cause a refusal, and what a job found out by itself. */
  private TextOptions notGiven(TextOptions before) {
    TextOptions.Builder rest = decidingRows(before).toBuilder();
    if (before.hasOutput()) {
      rest.clearDelimiter().clearQuoting();
    }
    return withoutGiven(rest.build());
  }

  private TextOptions withoutGiven(TextOptions before) {
    return given == null ? before : OptionMerge.onlyIn(before, given);
  }

  private TextOptions underGiven(TextOptions before) {
    return given == null ? before : OptionMerge.of(before, given);
  }

  /** The replaced files that tell how anything is read: an empty one with no options doesn't. */
  private static final class Replaced {
    final String base;
    final Map<String, NamedFile> byName = new HashMap<>();
    final Map<TextOptions, NamedFile> byReading = new LinkedHashMap<>();

    Replaced(OpenedFiles opened) {
      base = opened.getBase();
      for (NamedFile file : opened.getFilesList()) {
        if (file.getManifest().hasReading() || file.getManifest().getSize() > 0) {
          byName.put(Comparison.within(base, file.getPath()), file);
          byReading.putIfAbsent(file.getManifest().getReading(), file);
        }
      }
    }
  }
}
