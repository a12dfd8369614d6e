package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.EXISTS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.DroppedTable;
import org.deskfarm.format.wire.StoreFact;
import org.deskfarm.format.wire.TableToken;

/**
 * Which tokens have acted at a name. Its table has them. Between a DROP and the next CREATE there
 * is none, so they are kept here for that time.
 */
public final class SpentTokens {
  /** Of all the dropped tables'. Those that were dropped longest ago are forgotten. */
  private static final long MOST_BYTES = 4_000_000;

  private static final int MOST_OF_ONE_TABLE = 10_000;

  private final Namespace names;
  private final SequencedMap<String, DroppedTable> dropped = new LinkedHashMap<>();
  private long bytes;

  SpentTokens(Namespace names) {
    this.names = names;
  }

  /**
   * The record of a statement, if its token has acted at this tidy path. Refuses if that was for
   * another statement.
   *
   * @param earlier tokens that count as the table's too
   */
  public Optional<TableToken> find(String path, TableToken asked, List<TableToken> earlier) {
    Optional<TableToken> found =
        Stream.concat(earlier.stream(), at(path))
            .filter(token -> token.getId() == asked.getId())
            .reduce((_, later) -> later);
    if (found.isPresent() && found.get().getStatement() != asked.getStatement()) {
      throw new Refused(
          EXISTS,
          "that token belongs to %s, which is another statement; give new tokens to this one and to the table's later ones"
              .formatted(isOfDrop(found.get()) ? "a DROP" : "job " + found.get().getJob()));
    }
    return found;
  }

  /** The job that has made the table anew since a token acted, by the statement that first did. */
  public Optional<Long> remadeSince(String path, TableToken done) {
    List<TableToken> all = at(path).toList();
    int place = all.indexOf(done);
    if (place < 0 || isOfDrop(done)) {
      return Optional.empty();
    }
    long making =
        all.stream()
            .limit(place)
            .mapToLong(TableToken::getMaking)
            .reduce(0, (earlier, later) -> later == 0 ? earlier : later);
    return all.stream()
        .skip(place)
        .filter(token -> making != 0 && making != done.getMaking() && token.getMaking() == making)
        .map(TableToken::getJob)
        .findFirst();
  }

  /** The job that changed this table once a statement had read it, if that change still stands. */
  public Optional<Long> changedAfter(String path, TableToken reader) {
    return at(path)
        .filter(token -> token.getReadersList().contains(reader.getStatement()))
        .map(TableToken::getJob)
        .findFirst();
  }

  /** The last job whose token stands at this name, or 0. */
  public long lastJob(String path) {
    return at(path).mapToLong(TableToken::getJob).max().orElse(0);
  }

  /** When the table's lineage began, if its tokens are still only in the jobs' histories. */
  public Optional<Long> unlistedSince(String path) {
    return Optional.ofNullable(TableFolder.of(names.find(path)))
        .filter(table -> !table.head().hasTokenFiles())
        .map(table -> table.lineage().getCreatedMillis());
  }

  /**
   * What a statement that ends a table passes on. One that has no token acts again in each run of
   * its script, so those that follow it must too. But a DROP never acts twice.
   */
  List<TableToken> handedOn(String path, boolean all) {
    return at(path).filter(token -> all || isOfDrop(token)).toList();
  }

  /** To be called with what was at the path before the DROP. */
  void keep(String path, long lineage, List<TableToken> tokens) {
    forget(path);
    if (!tokens.isEmpty()) {
      add(
          DroppedTable.newBuilder()
              .setPath(path)
              .setLineage(lineage)
              .addAllTokens(
                  tokens.subList(Math.max(0, tokens.size() - MOST_OF_ONE_TABLE), tokens.size()))
              .build());
    }
    while (bytes > MOST_BYTES) {
      forget(dropped.firstEntry().getKey());
    }
  }

  /** A new table has taken them over. */
  void forget(String path) {
    DroppedTable gone = dropped.remove(path);
    bytes -= gone == null ? 0 : gone.getSerializedSize();
  }

  long footprint() {
    return dropped.isEmpty() ? 0 : Footprint.ofMessage(bytes);
  }

  void save(Snapshot.Writer out) {
    dropped.values().forEach(each -> out.add(StoreFact.newBuilder().setDroppedTable(each)));
  }

  void load(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.DROPPED_TABLE)) {
      add(in.next().getDroppedTable());
    }
  }

  private void add(DroppedTable table) {
    dropped.put(table.getPath(), table);
    bytes += table.getSerializedSize();
  }

  /** A dropped table that is restored undoes its DROP. Any other that arrives is spared by it. */
  private Stream<TableToken> at(String path) {
    TableFolder table = TableFolder.of(names.find(path));
    DroppedTable gone = dropped.getOrDefault(path, DroppedTable.getDefaultInstance());
    if (table == null) {
      return gone.getTokensList().stream();
    }
    boolean restored = table.lineage().getId() == gone.getLineage();
    return Stream.concat(
        gone.getTokensList().stream().filter(token -> !restored && isOfDrop(token)),
        TokenLedger.of(table));
  }

  private static boolean isOfDrop(TableToken token) {
    return token.getJob() == 0;
  }
}
