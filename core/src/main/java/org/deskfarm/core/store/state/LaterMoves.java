package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Move;

/**
 * Where moves have taken the names of a thing in the trash, so that what is done to the rights
 * under a new name reaches what left under the old.
 *
 * @param moves from the thing's own path, and from those of folders in it. Empty if none has moved
 */
record LaterMoves(List<Move> moves) {
  static final LaterMoves NONE = new LaterMoves(List.of());

  /** Returns this very instance if the move doesn't concern the item. */
  LaterMoves after(Trash.Item item, String from, String to) {
    if (from.equals(to)
        || (moves.isEmpty()
            && !Paths.within(item.path(), from)
            && !Paths.within(from, item.path()))) {
      return this;
    }
    List<Move> before = moves.isEmpty() ? List.of(move(item.path(), item.path())) : moves;
    List<Move> after = new ArrayList<>();
    for (Move each : before) {
      if (Paths.within(each.getTo(), from)) {
        after.add(move(each.getFrom(), rebased(each.getTo(), from, to)));
        continue;
      }
      after.add(each);
      if (Paths.within(from, each.getTo())) {
        String part = rebased(from, each.getTo(), each.getFrom());
        Inode node = item.node().find(Paths.names(part.substring(item.path().length())));
        // Not each file, or moving them one by one would cost the square of their number.
        if (node != null
            && node.isFolder()
            && before.stream().noneMatch(other -> other.getFrom().equals(part))) {
          after.add(move(part, to));
        }
      }
    }
    return after.equals(before) ? this : new LaterMoves(after);
  }

  /** For a restore under a new name, after which the old name may be in use too. */
  LaterMoves alsoAt(Trash.Item item, String from, String to) {
    LaterMoves there = after(item, from, to);
    return there.equals(this)
        ? this
        : new LaterMoves(
            Stream.concat(there.moves.stream(), there.after(item, to, from).moves.stream())
                .distinct()
                .toList());
  }

  /** What this path was called. */
  Stream<String> formerNames(String path) {
    return moves.stream()
        .filter(
            each -> !each.getFrom().equals(each.getTo()) && Spellings.within(path, each.getTo()))
        .map(each -> rebased(path, each.getTo(), each.getFrom()));
  }

  /** The same, and what those were called that have been moved to below it from elsewhere. */
  Stream<String> formerNamesAtOrBelow(String path) {
    return Stream.concat(
        formerNames(path),
        moves.stream()
            .filter(
                each ->
                    Spellings.within(each.getTo(), path) && !Spellings.within(each.getFrom(), path))
            .map(Move::getFrom));
  }

  long footprint() {
    return moves.stream().mapToLong(each -> Footprint.ofName(each.getSerializedSize())).sum();
  }

  private static String rebased(String path, String from, String to) {
    List<String> names = Paths.names(path);
    return names.stream().skip(Paths.names(from).size()).reduce(to, Paths::join);
  }

  private static Move move(String from, String to) {
    return Move.newBuilder().setFrom(from).setTo(to).build();
  }
}
