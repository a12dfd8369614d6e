package org.deskfarm.client.direct;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.DirectResult;
import org.deskfarm.format.wire.DirectResult.Outcome;
import org.deskfarm.format.wire.DirectTask;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.TransferRequest;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.Streams;

/** Offers a task to one peer after another. It changes nothing, so any number may run it. */
final class HostCalls {
  /** Three of a connection's pings. */
  private static final Duration PATIENCE = Duration.ofMillis(1_500);

  private static final long SHUNNED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_HOSTS = 12;

  private final Streams streams;

  /** When each last fell silent or broke a call off. */
  private final Map<String, Long> failures = new ConcurrentHashMap<>();

  HostCalls(Streams streams) {
    this.streams = streams;
  }

  /**
   * Gives a result that is DONE.
   *
   * @param deadline by {@link System#nanoTime}. A host may answer pings and yet hang on its disk
   */
  DirectResult run(DirectTask task, List<Contact> preferred, long deadline) throws IOException {
    long now = System.nanoTime();
    failures.values().removeIf(time -> now - time > SHUNNED_NANOS);
    List<String> shunned = List.copyOf(failures.keySet());
    List<Contact> hosts =
        preferred.stream()
            .sorted(Comparator.comparing(host -> shunned.contains(host.getName())))
            .limit(MOST_HOSTS)
            .toList();
    for (boolean patient : List.of(false, true)) {
      byte[] request =
          TransferRequest.newBuilder()
              .setDirect(task.toBuilder().setPatient(patient))
              .build()
              .toByteArray();
      if (request.length > BulkStream.MAX_MESSAGE_BYTES) {
        throw new NeedsJob("a task is too long to send");
      }
      List<Contact> busy = new ArrayList<>();
      for (Contact host : hosts) {
        DirectResult result = call(host, request, deadline);
        switch (result.getOutcome()) {
          case DONE -> {
            return result;
          }
          case BUSY -> busy.add(host);
          case NOT_HERE -> {}
          default -> throw new NeedsJob("a task failed on " + host.getName());
        }
      }
      if (busy.isEmpty()) {
        throw new NeedsJob("no peer took a task");
      }
      hosts = busy;
    }
    throw new Refused(
        Refusal.Reason.UNAVAILABLE,
        "the office is answering as many queries as it can; ask again in a moment");
  }

  private DirectResult call(Contact host, byte[] request, long deadline)
      throws InterruptedIOException, NeedsJob {
    if (deadline - System.nanoTime() <= 0) {
      throw new NeedsJob("it takes too long");
    }
    var over = new CompletableFuture<Boolean>();
    try (BulkStream stream = streams.open(host, PATIENCE)) {
      var _ =
          over.completeOnTimeout(false, deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
              .thenAccept(
                  inTime -> {
                    if (!inTime) {
                      stream.close();
                    }
                  });
      stream.sendMessage(request);
      return DirectResult.parseFrom(stream.receiveMessage());
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException left) {
      failures.put(host.getName(), System.nanoTime());
      return DirectResult.newBuilder().setOutcome(Outcome.NOT_HERE).build();
    } finally {
      over.complete(true);
    }
  }
}
