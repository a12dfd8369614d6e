package org.deskfarm.engine.stage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.DataInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.function.Interpreter;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;

/**
 * A map of {@code farm.map}: each split is a share of the function's items. It stops early, and
 * keeps what it has, if they prove slow or one raises. The next map then begins with that one.
 */
public final class ItemTask implements Interpreter.Receiver {
  /** Twice as long as the leader means a map to take. */
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(20);

  private final FunctionOutput output;
  private boolean inMidShare;

  private ItemTask(Workload workload) {
    output = FunctionOutput.of(workload);
  }

  public static TaskOutput run(Workload workload, TaskContext context, Interpreter python)
      throws IOException {
    context.start();
    return new ItemTask(workload).run(workload.getTask().getMap(), context, python);
  }

  private TaskOutput run(MapTask map, TaskContext context, Interpreter python) throws IOException {
    List<Split> shares = map.getSplitsList();
    long stopAt = System.nanoTime() + LONG_ENOUGH.toNanos();
    int done = 0;
    do {
      inMidShare = false;
      try {
        python.apply(Integer.toString(shares.get(done).getSlice()).getBytes(US_ASCII), this);
      } catch (Interpreter.Raised raised) {
        if (done == 0 || inMidShare || !map.getMayStopEarly()) {
          throw raised;
        }
        context.stoppedBy(raised.failure.failure());
        break;
      }
      context.progress((double) ++done / shares.size());
    } while (done < shares.size() && !(map.getMayStopEarly() && System.nanoTime() - stopAt > 0));
    return output.finish().setInputRecords(done).setSplitsLeft(shares.size() - done).build();
  }

  @Override
  public void message(DataInputStream content, int length) throws IOException {
    inMidShare = true;
    output.message(content, length);
  }
}
