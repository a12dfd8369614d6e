package org.deskfarm.lab.audit;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Searches for an order of one shelf's operations that {@link Shelf} explains, in which none comes
 * before one that had ended when it began: Wing and Gong's search, with Lowe's cache of visited
 * points. An operation with no answer may be put anywhere after its start, or left out. One that
 * failed is left out, so it is caught if it had an effect.
 */
final class Linearizer {
  private static final int MOST_POINTS = 2_000_000;
  private static final int SHOWN = 6;

  /** Some operations have been put in order, and have left the shelf like this. */
  private record Point(BitSet placed, BitSet risked, Shelf shelf) {}

  private final List<Operation> answered;
  private final List<Operation> unanswered;

  private Linearizer(List<Operation> operations) {
    answered =
        operations.stream()
            .filter(operation -> operation.answer().isDefinite())
            .sorted(Comparator.comparingLong(Operation::start))
            .toList();
    unanswered =
        operations.stream().filter(operation -> operation.answer().equals(Answer.UNKNOWN)).toList();
  }

  /** Empty if there is such an order. A search that gives up is an objection too. */
  static Optional<String> objection(List<Operation> operations) {
    return new Linearizer(operations).search();
  }

  private Optional<String> search() {
    var furthest = new Point(new BitSet(), new BitSet(), Shelf.EMPTY);
    Set<Point> visited = new HashSet<>();
    Deque<Point> open = new ArrayDeque<>(List.of(furthest));
    while (!open.isEmpty()) {
      Point point = open.pop();
      if (point.placed.cardinality() == answered.size()) {
        return Optional.empty();
      } else if (visited.size() > MOST_POINTS) {
        return Optional.of("has too many possible orders to decide");
      } else if (point.placed.cardinality() > furthest.placed.cardinality()) {
        furthest = point;
      }
      successors(point).reversed().stream().filter(visited::add).forEach(open::push);
    }
    return Optional.of(explain(furthest));
  }

  /** The likeliest first. */
  private List<Point> successors(Point point) {
    List<Point> successors = new ArrayList<>();
    long firstEnd = Long.MAX_VALUE;
    for (int index = point.placed.nextClearBit(0);
        index < answered.size() && answered.get(index).start() <= firstEnd;
        index = point.placed.nextClearBit(index + 1)) {
      Operation operation = answered.get(index);
      firstEnd = Math.min(firstEnd, operation.end());
      Shelf.Step step = point.shelf.apply(operation.call());
      if (step.answer().equals(operation.answer())) {
        successors.add(new Point(plus(point.placed, index), point.risked, step.next()));
      }
    }
    for (int index = 0; index < unanswered.size(); index++) {
      Operation operation = unanswered.get(index);
      if (!point.risked.get(index) && operation.start() <= firstEnd) {
        Shelf next = point.shelf.apply(operation.call()).next();
        if (!next.equals(point.shelf)) {
          successors.add(new Point(point.placed, plus(point.risked, index), next));
        }
      }
    }
    return successors;
  }

  private String explain(Point furthest) {
    var left = new BitSet();
    left.set(0, answered.size());
    left.andNot(furthest.placed);
    return "is not linearizable. The longest possible order leaves %s, and then comes:\n%s"
        .formatted(
            furthest.shelf,
            left.stream()
                .limit(SHOWN)
                .mapToObj(index -> answered.get(index).toString())
                .collect(joining("\n")));
  }

  private static BitSet plus(BitSet bits, int index) {
    var more = (BitSet) bits.clone();
    more.set(index);
    return more;
  }
}
