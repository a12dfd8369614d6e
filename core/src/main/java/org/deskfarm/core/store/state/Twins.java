package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges a user once for files that share their objects, as a restored snapshot's do: in the first
 * ledger that has any of them. Like the ledgers, it is counted again from the files.
 */
final class Twins {
  private record Content(String payer, long start, Usage usage) {}

  final UsageLedger tree = new UsageLedger(this);
  final UsageLedger trash = new UsageLedger(this);
  final UsageLedger snapshots = new UsageLedger(this);

  private final List<UsageLedger> ledgers = List.of(tree, trash, snapshots);

  /** The ledger of each twin. */
  private final Map<Content, List<UsageLedger>> places = new HashMap<>();

  void count(Inode file, UsageLedger ledger, boolean adds) {
    var content = new Content(file.payer, file.packed().start(), file.packed().usage());
    List<UsageLedger> of = places.computeIfAbsent(content, _ -> new ArrayList<>(2));
    charge(content, of, false);
    var _ = adds ? of.add(ledger) : of.remove(ledger);
    charge(content, of, true);
    if (of.isEmpty()) {
      places.remove(content);
    }
  }

  /** These trees' files, less those that have a twin in the tree. */
  List<Inode> withoutLiveTwins(List<Inode> gone) {
    if (places.isEmpty() || gone.stream().flatMap(Inode::files).noneMatch(file -> file.twinned)) {
      return gone;
    }
    var live = new LongOpenHashSet();
    places.entrySet().stream()
        .filter(place -> place.getValue().contains(tree))
        .forEach(place -> live.add(place.getKey().start));
    return gone.stream()
        .flatMap(Inode::files)
        .filter(
            file -> !file.twinned || file.isKeptState() || !live.contains(file.packed().start()))
        .toList();
  }

  private void charge(Content content, List<UsageLedger> of, boolean adds) {
    ledgers.stream()
        .filter(of::contains)
        .findFirst()
        .ifPresent(first -> first.charge(content.payer, content.usage, adds));
  }
}
