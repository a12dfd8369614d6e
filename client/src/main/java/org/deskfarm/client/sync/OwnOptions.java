package org.deskfarm.client.sync;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.TextOptions;

/**
 * Tells a day that was given options of its own from a folder whose options are being corrected.
 */
final class OwnOptions {
  /** The given options that some stored file has already, and that so correct nothing. */
  private final List<PutReadings> usual;

  OwnOptions(StoredFolder stored, SyncOptions options) {
    List<PutReadings> given = options.put().readings().oneByOne();
    List<TextOptions> readings =
        given.isEmpty()
            ? List.of()
            : telling(stored, options).map(StampedFile::getReading).distinct().toList();
    usual = given.stream().filter(one -> readings.stream().anyMatch(one::areAmong)).toList();
  }

  boolean wouldBeLostBy(TextOptions stored) {
    return usual.stream().anyMatch(option -> option.contradictUnasked(stored));
  }

  /** Other parts may have been corrected already, so they count only if this one is a lone step. */
  private static Stream<StampedFile> telling(StoredFolder stored, SyncOptions options) {
    List<StampedFile> all =
        stored.files.values().stream().filter(file -> file.getSize() > 0).toList();
    if (options.part().equals(SyncOptions.Part.ALL)) {
      return all.stream();
    }
    Map<String, List<StampedFile>> own =
        all.stream()
            .collect(groupingBy(file -> options.together().keyOf(stored.path, file.getName())));
    own.keySet().removeIf(key -> !options.part().has(key));
    return own.size() > 1 ? own.values().stream().flatMap(List::stream) : all.stream();
  }
}
