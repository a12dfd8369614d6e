package org.deskfarm.client.get;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TextOptions;

/**
 * Stored files whose bytes were copied.
 *
 * @param noted whether each copy has its {@link ReadingNote}, if the file has options
 */
public record Copied(List<NamedFile> files, boolean noted) {
  /** For people: the options that the bytes don't tell of. An output's mean what they say. */
  public String remark() {
    Map<TextOptions, String> paths = new LinkedHashMap<>();
    for (NamedFile file : files) {
      TextOptions reading = file.getManifest().getReading();
      if (OptionsInForce.any(reading) && !reading.hasOutput()) {
        paths.putIfAbsent(reading, file.getPath());
      }
    }
    if (paths.isEmpty()) {
      return "";
    }
    var first = paths.entrySet().iterator().next();
    return "%s is read with the options `%s`%s. %s"
        .formatted(
            first.getValue(),
            OptionWords.of(first.getKey()),
            paths.size() > 1 ? ", and other files with others" : "",
            noted
                ? "A put of this copy keeps them, but other programs won't"
                : "This copy doesn't keep them; --table would apply them");
  }
}
