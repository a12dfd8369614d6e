package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TableToken;
import org.deskfarm.format.wire.TableTokens;
import org.jspecify.annotations.Nullable;

/**
 * The files in which a version of a table lists the tokens of the statements that made it. So they
 * last as long as those statements' rows, and go back with them.
 */
final class TokenLedger {
  /** A commit writes the last file anew, unless that is full. */
  private static final int PER_FILE = 100;

  /** In a head, it keeps the place of a file that has been given up. */
  private static final long LOST = 0;

  private TokenLedger() {}

  /** In their order. */
  static List<String> names(TableHead head) {
    List<Long> commits = head.getTokenFiles().getCommitsList();
    return IntStream.range(0, commits.size())
        .filter(place -> commits.get(place) != LOST)
        .mapToObj(place -> TableNames.tokens(place, commits.get(place)))
        .toList();
  }

  /** The oldest comes first. */
  static Stream<TableToken> of(TableFolder table) {
    return names(table.head()).stream().flatMap(name -> in(table, name).stream());
  }

  /** Gives the files that a change adds, by their names, and lists them in its head. */
  static Map<String, TableFile> revise(
      @Nullable TableFolder base, TableChange change, TableHead.Builder head) {
    Map<String, TableFile> files = new LinkedHashMap<>();
    // One that release 0.6.0 admitted leaves the tokens with the jobs' histories.
    if (!change.hasReplacedCommit()) {
      return files;
    }
    List<Long> commits = new ArrayList<>(head.getTokenFiles().getCommitsList());
    List<TableToken> tokens = new ArrayList<>(change.getEarlierTokensList());
    if (change.hasToken()) {
      tokens.add(change.getToken());
    }
    if (base != null && !tokens.isEmpty() && !commits.isEmpty() && commits.getLast() != LOST) {
      List<TableToken> last = in(base, names(base.head()).getLast());
      if (last.size() < PER_FILE) {
        tokens.addAll(0, last);
        commits.removeLast();
      }
    }
    for (int from = 0; from < tokens.size(); from += PER_FILE) {
      List<TableToken> some = tokens.subList(from, Math.min(tokens.size(), from + PER_FILE));
      files.put(
          TableNames.tokens(commits.size(), head.getCommit()),
          TableFile.newBuilder().setTokens(TableTokens.newBuilder().addAllTokens(some)).build());
      commits.add(head.getCommit());
    }
    head.getTokenFilesBuilder().clearCommits().addAllCommits(commits);
    return files;
  }

  /** Has a head do without a file. Returns false if that isn't one of these. */
  static boolean leaveOut(String name, TableHead.Builder head) {
    List<Long> commits = head.getTokenFiles().getCommitsList();
    for (int place = 0; place < commits.size(); place++) {
      if (name.equals(TableNames.tokens(place, commits.get(place)))) {
        head.getTokenFilesBuilder().setCommits(place, LOST);
        return true;
      }
    }
    return false;
  }

  /** A table that lacks the file takes no change until that is given up. */
  private static List<TableToken> in(TableFolder table, String name) {
    Inode file = table.node().find(name);
    return file == null || file.isFolder()
        ? List.of()
        : file.packed().head().getTable().getTokens().getTokensList();
  }
}
