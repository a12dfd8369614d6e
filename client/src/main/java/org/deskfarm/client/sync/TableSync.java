package org.deskfarm.client.sync;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.deskfarm.client.Names;
import org.deskfarm.client.Progress;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.client.table.LoadLedger;
import org.deskfarm.client.table.TableLoader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Spellings;
import org.deskfarm.format.Digests;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TypedColumn;

/**
 * A sync into a declared table. An ordinary sync stages some days' new files, one commit moves
 * their rows into the table, and the staged files are purged. The table notes what it has loaded.
 */
public final class TableSync {
  /** A commit has no more than these, unless one day has. */
  private static final int MOST_FILES = 2_000;

  private static final long MOST_BYTES = 16_000_000_000L;

  /** No commit's files are staged for so long. A sync whose were would only fail. */
  private static final Duration LONGEST_STAGING = Duration.ofHours(12);

  private final Store store;
  private final Names names;
  private final TableLoader loader;
  private final SyncSource source;
  private final String table;
  private final SyncOptions options;
  private final Consumer<IOException> faults;
  private final SyncTally tally = new SyncTally();
  private final Set<String> told = new HashSet<>();

  private final LoadLedger ledger;
  private final String stagingPrefix;

  private final String staging;

  /** It goes on past a bad file, which {@code faults} is told of. */
  public TableSync(
      Store store,
      Names names,
      TableLoader loader,
      SyncSource source,
      String table,
      SyncOptions options,
      Consumer<IOException> faults)
      throws IOException, InterruptedException {
    this.store = store;
    this.names = names;
    this.loader = loader;
    this.source = source;
    this.table = table;
    this.options = options;
    this.faults = faults;
    ledger = loader.ledger();
    stagingPrefix =
        TableNames.stagingPrefix(ledger.head().getLineage().getId())
            + TableNames.letters(Digests.of(source + "\0" + options.part()))
            + "-";
    staging = stagingPrefix + TableNames.letters(new SecureRandom().nextLong());
  }

  /**
   * What was committed stays if this throws.
   *
   * @param reloads a loaded file that has changed takes the place of its rows
   */
  public SyncTally run(boolean reloads, Progress progress)
      throws IOException, InterruptedException {
    SourceListing listing = source.list();
    SyncPlan.requireMarkers(source, listing, options);
    var plan = new LoadPlan(table, ledger.loaded(), topOf(listing), listing, options, reloads);
    if (ledger.head().getPartsCount() > 0
        && ledger.loaded().isEmpty()
        && options.missing() != SyncOptions.Missing.KEEP_BOTH) {
      throw new IOException(
          ("%s has rows that no sync loaded, as after CREATE TABLE AS, and %s may repeat them. If"
                  + " it has only other rows, add --keep-both; or else sync into an empty table")
              .formatted(table, source));
    }
    tally.unchanged = plan.unchanged;
    tally.skippedLinks = listing.skippedLinks;
    tally.leftOut = listing.hidden();
    listing.faults.forEach(
        (name, why) -> {
          if (options.part().has(plan.keyOf(name))) {
            tell(why);
          }
        });
    purgeStaged();
    try {
      Set<String> batch = new TreeSet<>();
      long files = 0;
      long bytes = 0;
      for (var step : plan.steps.entrySet()) {
        List<SourceFile.Rereadable> due = step.getValue().due;
        step.getValue().faults.forEach(this::tell);
        if (!step.getValue().faults.isEmpty()) {
          tally.heldBack += due.size();
        } else if (!due.isEmpty() || !step.getValue().touched.isEmpty()) {
          files += (long) due.size() + step.getValue().touched.size();
          bytes += due.stream().mapToLong(SourceFile::size).sum();
          if (!batch.isEmpty() && (files > MOST_FILES || bytes > MOST_BYTES)) {
            load(plan, batch, ledger.head().getDefinition(), progress);
            batch.clear();
            files = (long) due.size() + step.getValue().touched.size();
            bytes = due.stream().mapToLong(SourceFile::size).sum();
          }
          batch.add(step.getKey());
        }
      }
      load(plan, batch, ledger.head().getDefinition(), progress);
    } finally {
      purgeStaged();
    }
    return tally;
  }

  /** Its whole path, with a slash at its end. */
  private String topOf(SourceListing listing) throws IOException {
    String top =
        listing.root == null
            ? source.toString()
            : listing.root.toRealPath().toString().replace(File.separatorChar, '/');
    return top.endsWith("/") ? top : top + "/";
  }

  private void load(LoadPlan plan, Set<String> keys, TableDefinition definition, Progress progress)
      throws IOException, InterruptedException {
    Map<String, StampedFile> staged = stage(plan, keys, definition, progress);
    boolean explained = tally.faults > 0;
    TableLoader.Fit fit = staged.isEmpty() ? TableLoader.Fit.NONE : loader.fit(staging, definition);
    List<List<TableLoader.Arriving>> days = new ArrayList<>();
    for (String key : keys) {
      LoadPlan.Step step = requireNonNull(plan.steps.get(key));
      List<TableLoader.Arriving> day = new ArrayList<>();
      for (SourceFile.Rereadable file : step.due) {
        StampedFile copy = staged.get(Spellings.composed(file.name()));
        try {
          if (copy != null && Stamp.on(copy, file) != null) {
            if (fit.hasRows(Paths.join(staging, copy.getName()))) {
              plan.forerunners.requireNoTwin(file);
            }
            day.add(new TableLoader.Arriving(plan.entry(file), plan.earlier(file.name()), copy));
          } else if (!explained) {
            throw new IOException(file.origin() + " didn't reach the store; sync again");
          }
        } catch (IOException fault) {
          tell(fault);
        }
      }
      if (day.size() < step.due.size()) {
        tally.heldBack += day.size();
        day.clear();
      }
      for (SourceFile.Rereadable file : step.touched) {
        day.add(new TableLoader.Arriving(plan.renewed(file), plan.earlier(file.name()), null));
      }
      if (!day.isEmpty()) {
        days.add(day);
      }
    }
    for (String misfit : fit.misfits().keySet()) {
      var _ = names.remove(misfit, false, true);
    }
    commit(days);
    purgeStaged();
  }

  /** Only a job can find a bad row, so the days of one that fails are tried again in halves. */
  private void commit(List<List<TableLoader.Arriving>> days)
      throws IOException, InterruptedException {
    List<TableLoader.Arriving> files = days.stream().flatMap(List::stream).toList();
    if (files.isEmpty()) {
      return;
    }
    try {
      QueryStatus loaded = loader.load(store, staging, files);
      tally.changedRows += loaded.getChangedRows();
      tally.barredRows += loaded.getBarredRows();
      for (TableLoader.Arriving file : files) {
        tally.stored += file.staged() == null ? 0 : 1;
        tally.storedBytes += file.staged() == null ? 0 : file.entry().getSize();
      }
    } catch (NotATable why) {
      if (days.size() > 1) {
        commit(days.subList(0, days.size() / 2));
        commit(days.subList(days.size() / 2, days.size()));
      } else {
        String others = files.size() > 1 ? " or another file of its day" : "";
        tell(
            new IOException(
                Paths.join(staging, files.getFirst().entry().getName())
                    + others
                    + " can't be loaded: "
                    + why.getMessage()));
      }
    }
  }

  /** Gives what has been staged, by composed name. */
  private Map<String, StampedFile> stage(
      LoadPlan plan, Set<String> keys, TableDefinition definition, Progress progress)
      throws IOException, InterruptedException {
    List<SourceFile.Rereadable> due = plan.dueOf(keys);
    Map<String, StampedFile> staged = new HashMap<>();
    if (due.isEmpty()) {
      return staged;
    }
    var part = new PartOfSource(source, plan, keys, due);
    // The put then refuses any value that its column can't hold as it is written.
    List<TypedColumn> types =
        definition.getColumnsList().stream()
            .filter(column -> ColumnTypes.DECLARABLE.contains(column.getType()))
            .toList();
    var asStaged =
        new SyncOptions(
            options.put().readAs(plan.readings.forTable(types)),
            SyncOptions.Missing.KEEP,
            Set.of(),
            Set.of(),
            false,
            options.unended(),
            options.together(),
            SyncOptions.Part.ALL,
            options.settle());
    SyncTally sent = store.sync(part, staging, asStaged).run(progress, this::tell);
    tally.heldBack += sent.heldBack;
    tally.emptyRows = tally.emptyRows.plus(sent.emptyRows);
    names.stamps(staging).forEach(file -> staged.put(Spellings.composed(file.getName()), file));
    return staged;
  }

  /** Also what an interrupted run of this very sync has left, and what any other left long ago. */
  private void purgeStaged() throws IOException, InterruptedException {
    long abandoned = System.currentTimeMillis() - LONGEST_STAGING.toMillis();
    for (Entry entry : names.list(Paths.ROOT)) {
      if (entry.getPath().startsWith(stagingPrefix)) {
        var _ = names.remove(entry.getPath(), true, true);
      } else if (TableNames.isStaging(entry.getPath()) && entry.getCreatedMillis() < abandoned) {
        try {
          var _ = names.remove(entry.getPath(), true, true);
        } catch (Refused _) {
          // It is another user's, or another sync has just purged it.
        }
      }
    }
  }

  private void tell(IOException fault) {
    String message = String.valueOf(fault.getMessage());
    if (told.add(message)) {
      tally.faults++;
      faults.accept(
          message.contains(staging) || message.contains("--types")
              ? new IOException(
                  message.replace(staging, source.toString()).replace("--types", table))
              : fault);
    }
  }
}
