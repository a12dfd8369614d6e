package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.declared.TokenDigests;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.TableDrop;
import org.deskfarm.format.wire.TableToken;
import org.deskfarm.format.wire.TableWrite;

/** A DROP is a removal that takes its turn among the table's writers, and spends its token. */
final class TableDrops {
  private final Namespace names;
  private final TableCommits tables;
  private final TreeChanges changes;

  TableDrops(Namespace names, TableCommits tables, TreeChanges changes) {
    this.names = names;
    this.tables = tables;
    this.changes = changes;
  }

  void apply(String typed, TableDrop drop, Identity user) {
    String path = Paths.tidy(typed);
    TableToken token = TokenDigests.of(user.name(), drop.getToken()).build();
    if (drop.hasToken() && names.tokens.find(path, token, List.of()).isPresent()) {
      return;
    }
    tables.checkWritable(path, user, TableWrite.MAKES_TABLE);
    Inode node = names.find(path);
    TableFolder table = TableFolder.of(node);
    if (node == null && !drop.getIfPresent()) {
      throw new Refused(NOT_FOUND, path + " does not exist");
    } else if (node != null
        && (table == null || table.head().getDefinition().getView().isEmpty() == drop.getView())) {
      throw new Refused(
          INVALID,
          "%s is no %s; `deskfarm rm` removes anything"
              .formatted(path, drop.getView() ? "view" : "declared table"));
    }
    List<TableToken> tokens = new ArrayList<>(names.tokens.handedOn(path, drop.hasToken()));
    if (drop.hasToken()) {
      tokens.add(token);
    }
    if (node != null) {
      var _ = changes.remove(Remove.newBuilder().setPath(path).setRecursive(true).build(), user);
    }
    names.tokens.keep(path, table == null ? 0 : table.lineage().getId(), tokens);
  }
}
