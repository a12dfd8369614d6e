package org.deskfarm.transfer;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.transfer.SumPlan;
import org.deskfarm.format.wire.HolderFailure;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.deskfarm.net.BulkStream;
import org.deskfarm.net.PooledThread;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds an object from a recipe that has spares. Every block of the recipe is streamed apart,
 * and each stretch is decoded from those that bring it first, so a source that is slow or goes
 * delays nothing, and another holder of its block takes its place. As with any {@link Resumption},
 * the result must have checksums of its own. See journal/rebuild-race.md.
 */
final class BlockRace implements Bytes {
  private static final Logger log = LoggerFactory.getLogger(BlockRace.class);

  private final Holders holders;
  private final Recipe recipe;
  private final long start;
  private final long length;
  private final Consumer<HolderFailure> dropped;
  private final List<Runner> runners;

  // Guarded by this.
  private long position;
  private int running;
  private int failures;
  private @Nullable IOException failure;

  /** {@code dropped} hears of each holder that goes, but for one that ends the race. */
  BlockRace(
      Holders holders, Recipe recipe, long start, long length, Consumer<HolderFailure> dropped) {
    this.holders = holders;
    this.recipe = recipe;
    this.start = start;
    this.length = length;
    this.dropped = dropped;
    runners = SumPlan.runners(recipe).stream().map(Runner::new).toList();
    position = start;
    running = runners.size();
  }

  @Override
  public void writeTo(BulkStream.Sink sink) throws IOException {
    List<PooledThread> threads = runners.stream().map(PooledThread::start).toList();
    long begunAt = System.nanoTime();
    long firstNanos = 0;
    long waitedNanos = 0;
    try {
      var sum = new SumBlock();
      for (long at = start; at < length; at += BLOCK_BYTES) {
        long askedAt = System.nanoTime();
        List<Runner> first = awaitFirst(at);
        waitedNanos += System.nanoTime() - askedAt;
        firstNanos = at == start ? waitedNanos : firstNanos;
        int[] coefficients =
            SumPlan.coefficients(recipe, first.stream().map(runner -> runner.term).toList());
        sum.clear();
        for (int i = 0; i < coefficients.length; i++) {
          sum.add(coefficients[i], first.get(i).block, count(at));
        }
        advance();
        sink.accept(sum.view(count(at)));
        sum.verify(count(at));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      end(firstNanos, waitedNanos, System.nanoTime() - begunAt);
      threads.forEach(PooledThread::interrupt);
      threads.forEach(PooledThread::interruptAndJoin);
    }
  }

  private int count(long at) {
    return (int) Math.min(length - at, BLOCK_BYTES);
  }

  private synchronized List<Runner> awaitFirst(long at) throws IOException, InterruptedException {
    while (failure == null) {
      List<Runner> first =
          runners.stream().filter(each -> each.holds == at).limit(recipe.getTermsCount()).toList();
      if (first.size() == recipe.getTermsCount()) {
        first.forEach(runner -> runner.used = true);
        return first;
      }
      wait();
    }
    throw failure;
  }

  private synchronized void advance() {
    position += BLOCK_BYTES;
    notifyAll();
  }

  private synchronized void end(long firstNanos, long waitedNanos, long nanos) {
    log.debug(
        "A race got {} bytes in {} ms, of which it waited {} for the first and {} for the rest;"
            + " {} sources failed",
        Math.min(position, length) - start,
        nanos / 1_000_000,
        firstNanos / 1_000_000,
        (waitedNanos - firstNanos) / 1_000_000,
        failures);
    position = Long.MAX_VALUE;
  }

  /** The runner's block stays as it is until that stretch has been decoded. */
  private synchronized void offer(Runner runner, long at) throws InterruptedException {
    runner.holds = at;
    if (at == position
        && runners.stream().filter(each -> each.holds == at).count() == recipe.getTermsCount()) {
      notifyAll();
    }
    while (position <= at) {
      wait();
    }
  }

  /** Returns where the runner is to carry on with another holder of its block, or -1. */
  private synchronized long afterFailure(Runner runner, IOException cause) {
    if (failure != null || position >= length) {
      return -1;
    }
    // What a bad copy has given may be wrong.
    if (cause instanceof Sum.TermFailed term && !(runner.used && term.failure().getObject() != 0)) {
      Term others = SumPlan.without(term.failure().getPeer(), runner.term);
      boolean carriesOn = others.getHoldersCount() > 0 && !others.equals(runner.term);
      if (carriesOn || --running >= recipe.getTermsCount()) {
        dropped.accept(term.failure());
        runner.term = others;
        failures++;
        return carriesOn ? position : -1;
      }
    }
    failure = cause;
    notifyAll();
    return -1;
  }

  private final class Runner implements Runnable {
    final SumBlock block = new SumBlock();

    // Guarded by the race.
    Term term;
    long holds = -1;
    boolean used;

    Runner(Term term) {
      this.term = term;
    }

    @Override
    public void run() {
      try {
        for (long from = start; from >= 0; ) {
          try {
            stream(from);
            return;
          } catch (IOException e) {
            from = afterFailure(this, e);
          } catch (RuntimeException e) {
            from = afterFailure(this, new IOException(e));
          }
        }
      } catch (InterruptedException _) {
        // The race is over.
      }
    }

    private void stream(long from) throws IOException, InterruptedException {
      List<Summand> opened = new ArrayList<>();
      new Sum(holders, Recipe.newBuilder().addTerms(term).build(), from, length)
          .hasty(true)
          .open(opened);
      try (Summand source = opened.getFirst()) {
        for (long at = from; at < length; at += BLOCK_BYTES) {
          source.read(block, count(at));
          offer(this, at);
        }
      }
    }
  }
}
