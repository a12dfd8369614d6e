package org.deskfarm.client.table;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.client.get.ViewFound;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.jspecify.annotations.Nullable;

/** Finds the views among the names that statements read, and those that these read in turn. */
final class ViewFinder {
  /** Throws {@link ViewFound} for a view. */
  interface Opener {
    void open(String path) throws IOException, InterruptedException;
  }

  private final QueryPlanner planner;
  private final Opener opener;
  private final Map<String, TableDefinition> views = new HashMap<>();
  private final Map<String, Long> versions = new HashMap<>();
  private final Map<String, Long> dates = new HashMap<>();

  ViewFinder(QueryPlanner planner, Opener opener) {
    this.planner = planner;
    this.opener = opener;
  }

  /** For {@code SubmitJob.read}. */
  Map<String, Long> versions() {
    return versions;
  }

  /** Those that are read by way of these paths, each after any that it reads. */
  Map<String, TableDefinition> among(List<String> paths) throws IOException, InterruptedException {
    Map<String, TableDefinition> found = new LinkedHashMap<>();
    add(paths, new HashSet<>(), found);
    return found;
  }

  /**
   * Whether a view that has no note of its query's columns reads the very tables that it was made
   * on, whose columns never change. To be asked once those have been opened.
   */
  boolean hasFirstTables(String path, Tables tables) throws IOException, InterruptedException {
    TableDefinition view = views.get(path);
    return view != null
        && !view.hasRenamed()
        && readsOnlyOlder(view, dates.getOrDefault(path, 0L), tables);
  }

  private boolean readsOnlyOlder(TableDefinition view, long millis, Tables tables)
      throws IOException, InterruptedException {
    for (String path : planner.paths(view.getView())) {
      TableDefinition inner = views.get(path);
      if (!tables.hasStoodSince(path, millis)
          || (inner != null && !readsOnlyOlder(inner, millis, tables))) {
        return false;
      }
    }
    return true;
  }

  private void add(List<String> paths, Set<String> entered, Map<String, TableDefinition> found)
      throws IOException, InterruptedException {
    for (String path : paths) {
      TableDefinition view = found.containsKey(path) ? null : viewAt(path);
      if (view != null && !entered.add(path)) {
        throw new RefusedStatementException("The view " + path + " reads itself.");
      } else if (view != null) {
        add(planner.paths(view.getView()), entered, found);
        found.put(path, view);
      }
    }
  }

  private @Nullable TableDefinition viewAt(String path) throws IOException, InterruptedException {
    try {
      if (!views.containsKey(path)) {
        opener.open(path);
      }
    } catch (ViewFound view) {
      if (view.definition == null) {
        throw view;
      }
      views.put(path, view.definition);
      versions.put(path, view.version);
      dates.put(path, view.madeMillis);
    }
    return views.get(path);
  }
}
