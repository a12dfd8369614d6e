package org.deskfarm.lab.sim.trial;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.lab.sim.Timeline;
import org.jspecify.annotations.Nullable;

/** What happened in a run, for people, and the first thing that went wrong. */
final class TrialLog {
  private final Timeline timeline;
  private final @Nullable Consumer<String> reader;
  private @Nullable String violation;

  TrialLog(Timeline timeline, @Nullable Consumer<String> reader) {
    this.timeline = timeline;
    this.reader = reader;
  }

  static String object(long id) {
    return "#" + Long.toHexString(id);
  }

  /** The words are only made text if somebody reads them. */
  void note(Object... words) {
    if (reader != null) {
      reader.accept(line(words));
    }
  }

  /** Doesn't throw, since Raft's library would swallow it. The run stops after this step. */
  void require(boolean condition, Object... otherwise) {
    if (!condition && violation == null) {
      violation = line(otherwise).strip();
      note("VIOLATION:", violation);
    }
  }

  @Nullable String violation() {
    return violation;
  }

  private String line(Object... words) {
    return String.format(Locale.ROOT, "%8.3f s  ", timeline.micros() / 1e6)
        + Stream.of(words).map(TrialLog::text).collect(Collectors.joining(" "));
  }

  private static String text(Object word) {
    return switch (word) {
      case MessageOrBuilder message ->
          "{" + TextFormat.printer().emittingSingleLine(true).printToString(message).strip() + "}";
      default -> word.toString();
    };
  }
}
