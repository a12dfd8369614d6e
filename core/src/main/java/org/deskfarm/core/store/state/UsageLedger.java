package org.deskfarm.core.store.state;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Sums some files by who pays for them. It is in no snapshot, but is summed again from the files.
 */
final class UsageLedger {
  private final Map<String, Usage> byPayer = new TreeMap<>();

  Usage of(String user) {
    return byPayer.getOrDefault(user, Usage.NONE);
  }

  Set<String> payers() {
    return byPayer.keySet();
  }

  void add(Inode tree) {
    count(tree, Usage::plus);
  }

  void remove(Inode tree) {
    count(tree, Usage::minus);
  }

  /** For a change to the sizes or the payers of files that it has. */
  void recount(Inode tree, Consumer<Inode> change) {
    remove(tree);
    change.accept(tree);
    add(tree);
  }

  void set(String user, Usage usage) {
    if (usage.equals(Usage.NONE)) {
      byPayer.remove(user);
    } else {
      byPayer.put(user, usage);
    }
  }

  private void count(Inode tree, BinaryOperator<Usage> sign) {
    tree.forEachNode(
        node -> {
          if (!node.isFolder()) {
            set(node.payer, sign.apply(of(node.payer), node.packed().usage()));
          }
        });
  }
}
