package org.deskfarm.core.store.state;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums some files by who pays for them. It is in no snapshot, but is summed again from the files.
 */
final class UsageLedger {
  private final Map<String, Usage> byPayer = new TreeMap<>();
  private final @Nullable Twins twins;

  /** With null, for files that no snapshot can have. */
  UsageLedger(@Nullable Twins twins) {
    this.twins = twins;
  }

  Usage of(String user) {
    return byPayer.getOrDefault(user, Usage.NONE);
  }

  Set<String> payers() {
    return byPayer.keySet();
  }

  void add(Inode tree) {
    count(tree, true);
  }

  void remove(Inode tree) {
    count(tree, false);
  }

  /** For a change to the sizes or the payers of files that it has. */
  void recount(Inode tree, Consumer<Inode> change) {
    remove(tree);
    change.accept(tree);
    add(tree);
  }

  void charge(String user, Usage usage, boolean adds) {
    Usage sum = adds ? of(user).plus(usage) : of(user).minus(usage);
    if (sum.equals(Usage.NONE)) {
      byPayer.remove(user);
    } else {
      byPayer.put(user, sum);
    }
  }

  private void count(Inode tree, boolean adds) {
    tree.forEachNode(
        node -> {
          if (node.twinned && twins != null) {
            twins.count(node, this, adds);
          } else if (!node.isFolder()) {
            charge(node.payer, node.packed().usage(), adds);
          }
        });
  }
}
