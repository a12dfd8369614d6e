package org.deskfarm.lab.pc;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.node.OutputPlace;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.core.transfer.FetchTries;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TaskOutput;

/** One attempt, after {@code AttemptRun}: fetch the input, compute in a slot, store the output. */
public abstract class AttemptSteps implements ModelTasks.Running {
  private static final long STORE_RETRY_MILLIS = 300;
  private static final int MOST_STORED_AT_ONCE = 4;

  private record Storing(OutputPlace output, ModelWrite write) {}

  public Stage stage = Stage.FETCHING;

  protected final Station station;
  protected final TaskSlots.Ticket ticket;
  protected final AttemptDone.Builder done = AttemptDone.newBuilder();

  private final Activity activity;
  private final List<Storing> unstored = new ArrayList<>(0);
  private long lapStart;
  private boolean over;

  protected AttemptSteps(Station station, TaskSlots.Ticket ticket) {
    this.station = station;
    this.ticket = ticket;
    activity = new Activity(station);
    lapStart = station.loop.now();
    station.chooser.grace().attemptBegan();
  }

  /** Gets the input, by {@link #fetch} for stored objects, and ends with {@link #queue}. */
  protected abstract void getInput();

  /** Is called once the attempt has a slot, and ends with {@link #store} or {@link #close}. */
  protected abstract void compute();

  /** The attempt is over, in whatever way. */
  protected abstract void ended(AttemptDone.Builder result);

  /** What has arrived of the shuffle. */
  protected long gatheredBytes() {
    return 0;
  }

  /** Is called a few times between heartbeats while it computes. */
  protected void tellFraction() {}

  @Override
  public final void start() {
    getInput();
    tellProgressLater();
  }

  /** With no result, the attempt counts against nobody. */
  @Override
  public final void giveUp() {
    close(AttemptDone.newBuilder());
  }

  public final boolean running() {
    return !over && !station.loop.dead();
  }

  protected final void fetch(Collection<Long> objects, Locations recipes, Runnable then) {
    fetch(objects, recipes, new FetchTries(objects.size(), station.loop.now()), then);
  }

  protected final void queue() {
    stage = Stage.QUEUED;
    tellMoved();
    done.getTimesBuilder().setFetchMillis(lap());
    ticket.ready(
        () -> {
          stage = Stage.COMPUTING;
          lap();
          compute();
        });
  }

  protected final void store(StartAttempt order, TaskOutput output) {
    stage = Stage.STORING;
    done.getTimesBuilder().setRunMillis(lap());
    done.getResultBuilder().setOutput(output);
    for (OutputPlace each : OutputPlace.of(order, output, station.chooser.floor())) {
      unstored.add(new Storing(each, new ModelWrite(station, each.object(), each.place())));
    }
    tellMoved();
    ticket.computed();
    var turns = new Turns(MOST_STORED_AT_ONCE);
    Turns.together(
        unstored,
        (each, then) -> {
          StoredObject.Builder stored = done.addStoredBuilder();
          turns.take(ended -> store(each, stored, ended), then);
        },
        () -> {
          done.getTimesBuilder().setStoreMillis(lap());
          close(done);
        });
  }

  /** The step is left out if the attempt is over by then. */
  protected final void after(long millis, Runnable step) {
    activity.after(millis, step);
  }

  protected final void close(AttemptDone.Builder result) {
    if (!over) {
      over = true;
      activity.interrupt();
      unstored.forEach(each -> each.write.interrupt());
      station.chooser.grace().attemptEnded();
      ended(result);
      ticket.close(result.build());
    }
  }

  private void fetch(Collection<Long> objects, Locations known, FetchTries tries, Runnable then) {
    ModelFetch.fetch(
        activity,
        objects,
        known,
        missing -> {
          if (missing.isEmpty()) {
            after(0, then);
          } else if (!tries.again(missing.size(), station.loop.now())) {
            giveUp();
          } else {
            after(
                FetchTries.PAUSE_MILLIS,
                () -> fetch(missing, Locations.getDefaultInstance(), tries, then));
          }
        });
  }

  /** With too few peers or no leader, the output waits here until there are. */
  private void store(Storing object, StoredObject.Builder result, Runnable ended) {
    object.write.store(
        stored -> {
          result.mergeFrom(stored);
          unstored.remove(object);
          activity.endedBytes += object.write.activity.movedBytes();
          ended.run();
        },
        () -> after(STORE_RETRY_MILLIS, () -> store(object, result, ended)));
  }

  private void tellProgress() {
    if (stage == Stage.COMPUTING) {
      tellFraction();
    } else if (stage != Stage.QUEUED) {
      tellMoved();
    }
    tellProgressLater();
  }

  private void tellProgressLater() {
    long beat = Timing.busyBeatMillis(station.directory.size());
    after(Math.max(Timing.BUSY_BEAT_MILLIS, beat / 2), this::tellProgress);
  }

  private void tellMoved() {
    long moved = gatheredBytes() + activity.movedBytes();
    long crossing = 0;
    for (Storing each : unstored) {
      long sent = each.write.activity.movedBytes();
      moved += sent;
      crossing += each.output.crosses() ? Math.max(0, each.output.object().getSize() - sent) : 0;
    }
    ticket.moved(moved);
    ticket.crossing(crossing);
  }

  private long lap() {
    long start = lapStart;
    lapStart = station.loop.now();
    return lapStart - start;
  }
}
