package org.deskfarm.client.sync;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import org.deskfarm.client.put.EmptyRows;

/** What a sync has done so far. */
public final class SyncTally {
  public long stored;
  public long storedBytes;

  /** Of what was read, so much had arrived in an earlier run. */
  public long resumedBytes;

  /** The names of the files that have lost options, by those options. */
  public final Map<String, SortedSet<String>> lostOptions = new TreeMap<>();

  public List<Path> skippedLinks = List.of();
  public EmptyRows emptyRows = EmptyRows.NONE;

  /** Of a sync into a table. */
  public long changedRows;

  /** Those that it has left out, since their keys were erased. */
  public long barredRows;

  /** The hidden files, which it hasn't loaded. */
  public List<String> leftOut = List.of();

  public long unchanged;
  public long removed;
  public long faults;

  /** They stay, though the source lacks them. */
  public long onlyStored;

  /** Sound files that were not stored or removed, because of another's fault. */
  public long heldBack;

  /** New or changed files with no date, all of which one other part stores. */
  public long undatedElsewhere;
}
