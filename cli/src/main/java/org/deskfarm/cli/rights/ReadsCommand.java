package org.deskfarm.cli.rights;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.RecordedRead;
import org.deskfarm.format.wire.RecordedReads;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code deskfarm admin reads}. It prints a page at a time, since there may be half a million. */
@Command(
    name = "reads",
    description = {
      "List who was given which data, when, and for which job.",
      "With --after, exits 1 if some of the entries after N are gone."
    })
public final class ReadsCommand extends Subcommand implements Callable<Integer> {
  @Option(names = "--after", paramLabel = "N", description = "Only entries with higher numbers.")
  private @Nullable Long after;

  @Mixin private JsonOption format = new JsonOption();

  private boolean anyGone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    long first = after == null ? 0 : after;
    require(first >= 0, "--after must be at least 0");
    try (Cluster cluster = connect()) {
      RecordedReads page = cluster.shares().readsAfter(first);
      // Reads that are made meanwhile are for the next call.
      long last = page.getLast();
      if (first > last) {
        throw new IOException(
            "there is no entry %d: the last is %d. If there was one, the seats have been put back to a backup"
                .formatted(first, last));
      }
      long seen = first;
      writeJson("[");
      while (page.getReadsCount() > 0) {
        print(page.getReadsList(), seen == first);
        for (RecordedRead read : page.getReadsList()) {
          noteGap(seen, read.getNumber());
          seen = read.getNumber();
        }
        page = seen < last ? cluster.shares().readsAfter(seen) : RecordedReads.getDefaultInstance();
      }
      writeJson("]");
      noteGap(seen, last + 1);
    }
    return anyGone && after != null ? ExitStatus.FAILED : ExitStatus.DONE;
  }

  private void noteGap(long seen, long next) {
    if (next > seen + 1) {
      anyGone = true;
      terminal()
          .message(
              "deskfarm: entries %d to %d are gone: they gave way to newer ones, or a recovery passed over their numbers"
                  .formatted(seen + 1, next - 1));
    }
  }

  private void print(List<RecordedRead> reads, boolean firstPage) throws IOException {
    if (format.wanted()) {
      writeJson(
          reads.stream()
              .map(ReadsCommand::json)
              .collect(Collectors.joining(",\n", firstPage ? "" : ",", "")));
      return;
    }
    var table = new TextTable("rllrl");
    if (firstPage) {
      table.row("NUMBER", "TIME", "WHO", "JOB", "PATH");
    }
    for (RecordedRead read : reads) {
      table.row(
          read.getNumber(),
          Units.date(read.getTimeMillis()),
          read.getWho(),
          read.getJob() == 0 ? "-" : Long.toString(read.getJob()),
          read.getPath());
    }
    terminal().result(table);
  }

  private void writeJson(String text) throws IOException {
    if (format.wanted()) {
      terminal().result(text);
    }
  }

  private static String json(RecordedRead read) {
    var json = new JsonObject();
    json.addProperty("number", read.getNumber());
    json.addProperty("time", Instant.ofEpochMilli(read.getTimeMillis()).toString());
    json.addProperty("who", read.getWho());
    json.addProperty("path", read.getPath());
    json.addProperty("job", read.getJob() == 0 ? null : read.getJob());
    return json.toString();
  }
}
