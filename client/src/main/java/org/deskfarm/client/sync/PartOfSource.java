package org.deskfarm.client.sync;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.client.put.SourceFile;

/**
 * The files of some days that a table has yet to load. Each day must still be as it was planned.
 */
final class PartOfSource implements SyncSource {
  private final SyncSource whole;
  private final LoadPlan plan;
  private final Set<String> keys;
  private final Map<String, String> versions = new HashMap<>();

  PartOfSource(SyncSource whole, LoadPlan plan, Set<String> keys, List<SourceFile.Rereadable> due) {
    this.whole = whole;
    this.plan = plan;
    this.keys = keys;
    due.forEach(file -> versions.put(file.name(), file.version()));
  }

  @Override
  public SourceListing list() throws IOException {
    SourceListing all = whole.list();
    SourceListing part = all.only(name -> SyncPlan.isData(name) && keys.contains(plan.keyOf(name)));
    part.files.removeIf(
        file -> !versions.containsKey(file.name()) && plan.earlier(file.name()) != null);
    Set<String> changed = new TreeSet<>(versions.keySet());
    for (SourceFile.Rereadable file : part.files) {
      if (file.version().equals(versions.get(file.name()))) {
        changed.remove(file.name());
      } else {
        changed.add(file.name());
      }
    }
    part.files.removeIf(file -> changed.contains(file.name()));
    changed.forEach(
        name ->
            part.faults.putIfAbsent(
                name,
                new IOException(name + " in " + whole + " came, went or changed during the sync")));
    return part;
  }

  @Override
  public List<SourceFile.Rereadable> beingWritten(List<SourceFile.Rereadable> files)
      throws IOException {
    return whole.beingWritten(files);
  }

  @Override
  public String toString() {
    return whole.toString();
  }
}
