package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import java.util.Map;

/**
 * What a commit would publish, for the leader to tag. It is no part of the catalogue.
 *
 * @param nodes by path. The owner of each will also own any folder that has to be made on the way
 */
public record CommitDraft(Map<String, Inode> nodes) {
  CommitDraft(String path, Inode node) {
    this(Map.of(path, node));
  }

  Inode nodeAt(String path) {
    return requireNonNull(nodes.get(path));
  }
}
