package org.deskfarm.client;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.Request;
import org.deskfarm.transfer.Transfers;

/** Stores files as release 0.4.0 did where it found no total. */
public final class OldPuts {
  private OldPuts() {}

  public static void put(Path profile, Path local, String remote, int chunkSize)
      throws IOException, InterruptedException {
    try (var connection = new Connection(profile)) {
      Requests requests = connection.requests(Duration.ofMinutes(1));
      Requests old = request -> requests.ask(((Request) aged(request.build())).toBuilder());
      new Store(old, new Transfers(connection.transport.streams(), requests, ""))
          .put(
              PutSource.of(local), remote, PutOptions.forFiles(chunkSize, false), Progress.IGNORED);
    }
  }

  private static Object aged(Object value) {
    return switch (value) {
      case FileSummary summary ->
          summary.toBuilder()
              .clearJudge()
              .setVerdict(summary.getVerdict().toBuilder().clearTotalLines())
              .build();
      case Message message -> {
        Message.Builder copy = message.toBuilder();
        message.getAllFields().forEach((field, each) -> copy.setField(field, aged(each)));
        yield copy.build();
      }
      case List<?> values -> values.stream().map(OldPuts::aged).toList();
      default -> value;
    };
  }
}
