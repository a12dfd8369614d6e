package org.deskfarm.query;

import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a join. The side that is thought to be smaller runs first, and is broadcast if it proves
 * small. Otherwise both sides are shuffled.
 */
final class JoinCutter {
  private final StageChain chain;
  private final Join join;
  private final List<PlanColumn> mark;

  /** The equalities by which the sides may be cut. */
  private final List<Comparison> keys;

  JoinCutter(StageChain chain, Join join, List<PlanColumn> mark) {
    this.chain = chain;
    this.join = join;
    this.mark = mark;
    keys = keys(join);
  }

  static List<Comparison> keys(Join join) {
    // A value that is not IN the right side gives NULL if any row there is NULL, whatever its key.
    return join.getComparisonsList().stream()
        .filter(JoinPrinter::isEquality)
        .filter(
            each ->
                join.getType() != Join.Type.MARK
                    || each.getOperator().equals(PlanExpressions.NOT_DISTINCT))
        .toList();
  }

  /** A left join on some columns and the first of some others, in which NULL equals NULL. */
  static Join.Builder onEqual(List<PlanColumn> left, List<PlanColumn> right) {
    var join = Join.newBuilder().setType(Join.Type.LEFT);
    for (int at = 0; at < left.size(); at++) {
      join.addComparisonsBuilder()
          .setLeft(left.get(at))
          .setOperator(PlanExpressions.NOT_DISTINCT)
          .setRight(right.get(at));
    }
    return join;
  }

  /** Adds the other columns of a relation that has at most one row for each value of the keys. */
  static Relation lookUp(StageChain chain, Relation rows, List<PlanColumn> keys, Relation found)
      throws UncommittedException {
    List<PlanColumn> own = keys.stream().map(key -> chain.column(key.getType())).toList();
    return new JoinCutter(chain, onEqual(keys, own).build(), List.of())
        .cut(Optional.of(rows), Optional.of(found.renamed(keys, own)))
        .keep(PlanColumns.among(own).negate());
  }

  /**
   * A side is empty if it waits for a stage. The other may start meanwhile, so that all the small
   * tables of a star are filtered at once.
   */
  Relation cut(Optional<Relation> left, Optional<Relation> right) throws UncommittedException {
    if (chain.stepwise()) {
      return new StepwiseJoin(chain, join, mark)
          .cut(
              left.orElseThrow(UncommittedException::new),
              right.orElseThrow(UncommittedException::new));
    }
    Relation build = (join.getBuildLeft() ? left : right).orElseThrow(UncommittedException::new);
    if (!build.isSingle() && !build.isReduce()) {
      build = chain.measure(build);
    }
    Relation probe = (join.getBuildLeft() ? right : left).orElseThrow(UncommittedException::new);
    Relation joined = withoutExchange(build, probe);
    if (joined == null) {
      build = chain.measure(build);
      joined = withoutExchange(build, probe);
    }
    if (joined == null && places(probe, !join.getBuildLeft()).isEmpty()) {
      probe = chain.inMaps(List.of(probe)).getFirst();
      joined = withoutExchange(build, probe);
    }
    if (joined != null) {
      return joined;
    }
    // A hot key streams through a task only on the side that isn't held, so hold the smaller.
    boolean swap = probe.mostBytes() < build.mostBytes();
    var sized =
        new JoinCutter(
            chain, join.toBuilder().setBuildLeft(join.getBuildLeft() != swap).build(), mark);
    return join.getBuildLeft()
        ? sized.ofLargeSides(build, probe)
        : sized.ofLargeSides(probe, build);
  }

  private @Nullable Relation withoutExchange(Relation build, Relation probe) {
    Relation left = join.getBuildLeft() ? build : probe;
    Relation right = join.getBuildLeft() ? probe : build;
    Optional<BandJoin> banded = keys.isEmpty() ? BandJoin.of(join, left, right) : Optional.empty();
    if (banded.isPresent()) {
      return banded.get().cut(chain, left, right);
    }
    List<Integer> places = places(left, true);
    if ((left.isSingle() && right.isSingle())
        || (!places.isEmpty() && places.equals(places(right, false)))) {
      return inPlace(left, right);
    }
    if (right.isSmall() && maySendRight(join)) {
      return sendingRight(left, right);
    }
    return left.isSmall() && maySendLeft(join) ? sendingLeft(left, right) : null;
  }

  /** Each task would give the unmatched rows of a side that is both preserved and broadcast. */
  static boolean maySendRight(Join join) {
    return join.getType() != Join.Type.FULL;
  }

  /** And each would find its own nearest row. */
  static boolean maySendLeft(Join join) {
    return join.getType() == Join.Type.INNER && !join.getAsof();
  }

  Relation ofLargeSides(Relation left, Relation right) throws UncommittedException {
    if (!keys.isEmpty()) {
      if (left.isSmall() && join.getType() != Join.Type.FULL) {
        return shuffled(left, matching(right, left), keys);
      }
      Relation inPlace = new ClusteredJoin(chain, join, mark).cut(left, right);
      return inPlace != null ? inPlace : spread(left, right);
    }
    if (isPlainIn()) {
      return largeIn(left, right);
    }
    if (maySendLeft(join) && join.getBuildLeft()) {
      return sendingLeft(intermediate(left), right);
    }
    if (maySendRight(join)) {
      return sendingRight(left, intermediate(right));
    }
    return inPlace(chain.gather(left), chain.gather(right));
  }

  boolean isPlainIn() {
    return keys.isEmpty()
        && join.getType() == Join.Type.MARK
        && join.getConditionsCount() == 0
        && join.getComparisonsCount() == 1
        && JoinPrinter.isEquality(join.getComparisons(0))
        && join.getComparisons(0).getLeft().getType().getMembersCount() == 0;
  }

  /** Copying a row to several lanes is sound just where broadcasting it would be. */
  Relation spread(Relation left, Relation right) throws UncommittedException {
    boolean dealLeft = !join.getBuildLeft();
    Optional<HotKeys> found =
        (dealLeft ? maySendRight(join) : maySendLeft(join))
            ? HotKeys.find(chain, dealLeft ? left : right, side(keys, dealLeft))
            : Optional.empty();
    Optional<KeyFilter> filter =
        (dealLeft ? !preservesLeft(join) : maySendRight(join))
            ? KeyFilter.of(
                chain, dealLeft ? right : left, side(keys, !dealLeft), dealLeft ? left : right)
            : Optional.empty();
    Relation fewerLeft =
        dealLeft ? filter.map(each -> each.apply(left, side(keys, true))).orElse(left) : left;
    Relation fewerRight =
        dealLeft ? right : filter.map(each -> each.apply(right, side(keys, false))).orElse(right);
    return found.isEmpty()
        ? shuffled(fewerLeft, fewerRight, keys)
        : inLanes(fewerLeft, fewerRight, found.get());
  }

  /** Whether a left row that has no match still gives a row. */
  static boolean preservesLeft(Join join) {
    return join.getType() != Join.Type.INNER && join.getType() != Join.Type.SEMI;
  }

  private Relation inLanes(Relation left, Relation right, HotKeys hot) throws UncommittedException {
    boolean dealLeft = !join.getBuildLeft();
    var inLanes =
        new JoinCutter(
            chain, join.toBuilder().addComparisons(0, HotKeys.sameLane(dealLeft)).build(), mark);
    return inLanes
        .shuffled(
            hot.withLanes(left, side(keys, true), dealLeft),
            hot.withLanes(right, side(keys, false), !dealLeft),
            inLanes.keys)
        .lying(Partitioning.ANYWHERE);
  }

  /** Only a small table may be broadcast as it is. */
  private Relation intermediate(Relation rows) throws UncommittedException {
    return rows.isSmall() || (rows.isRepeatable() && !rows.readsTable()) ? rows : chain.store(rows);
  }

  /** A small left side that can't be broadcast still spares the shuffle of rows that miss it. */
  Relation matching(Relation large, Relation small) {
    var semi = Join.newBuilder().setType(Join.Type.SEMI);
    keys.forEach(
        key ->
            semi.addComparisons(key.toBuilder().setLeft(key.getRight()).setRight(key.getLeft())));
    return new JoinCutter(chain, semi.build(), List.of()).sendingRight(large, small);
  }

  /** Cuts IN by its key after all, and tells each task what the whole right side is like. */
  Relation largeIn(Relation left, Relation right) throws UncommittedException {
    Comparison key = join.getComparisons(0);
    // NULL if there are no rows.
    List<PlanColumn> hasNull = List.of(PlanColumns.temporary(1, Kind.BOOLEAN));
    Relation ofTasks =
        right.select(
            List.of(),
            hasNull,
            List.of("bool_or(" + ExpressionPrinter.name(key.getRight()) + " IS NULL)"),
            "");
    Relation ofAll =
        chain.store(chain.gather(ofTasks).select(List.of(), hasNull, List.of("bool_or(x1)"), ""));
    String verdict =
        "CASE WHEN %s THEN true WHEN x1 IS NULL THEN false WHEN x1 OR %s IS NULL THEN NULL ELSE false END"
            .formatted(ExpressionPrinter.names(mark), ExpressionPrinter.name(key.getLeft()));
    return new JoinCutter(chain, Join.getDefaultInstance(), List.of())
        .sendingRight(shuffled(left, right, List.of(key)), ofAll)
        .select(left.columns(), mark, List.of(verdict), "");
  }

  /** A side that already lies by some of the keys stays, and the other comes to it. */
  private Relation shuffled(Relation left, Relation right, List<Comparison> all)
      throws UncommittedException {
    List<Integer> ofLeft = places(left, true);
    List<Integer> places = ofLeft.isEmpty() ? places(right, false) : ofLeft;
    List<Comparison> by = places.isEmpty() ? all : places.stream().map(keys::get).toList();
    boolean rightStays = ofLeft.isEmpty() && !places.isEmpty();
    return inPlace(
        ofLeft.isEmpty() ? chain.shuffle(left, side(by, true)) : left,
        rightStays ? right : chain.shuffle(right, side(by, false)));
  }

  Relation inPlace(Relation left, Relation right) {
    // A side that is padded with NULLs no longer lies by its keys, and a FULL join pads both.
    Partitioning lying =
        join.getType() == Join.Type.FULL && !left.isSingle()
            ? Partitioning.ANYWHERE
            : left.partitioning();
    return joined(join, left, left.branches(), right, right.branches(), lying);
  }

  Relation sendingRight(Relation left, Relation right) {
    return joined(
        join.toBuilder().setBuildLeft(false).build(),
        left,
        left.branches(),
        right,
        List.of(right.broadcast()),
        left.partitioning());
  }

  Relation sendingLeft(Relation left, Relation right) {
    return joined(
        join.toBuilder().setBuildLeft(true).build(),
        left,
        List.of(left.broadcast()),
        right,
        right.branches(),
        right.partitioning());
  }

  private Relation joined(
      Join how,
      Relation left,
      List<SelectText> lefts,
      Relation right,
      List<SelectText> rights,
      Partitioning before) {
    List<PlanColumn> passed = JoinPrinter.passed(how, left, right);
    List<SelectText> branches =
        lefts.stream()
            .flatMap(
                one ->
                    rights.stream().map(other -> JoinPrinter.print(how, one, other, passed, mark)))
            .toList();
    Partitioning lying = before;
    if (how.getType() == Join.Type.INNER) {
      for (Comparison key : keys) {
        lying = lying.equating(key.getLeft(), key.getRight());
      }
    }
    return new Relation(branches, PlanColumns.both(passed, mark), lying, null);
  }

  private List<Integer> places(Relation rows, boolean isLeft) {
    return rows.partitioning().places(side(keys, isLeft));
  }

  static List<PlanColumn> side(List<Comparison> comparisons, boolean left) {
    return comparisons.stream().map(each -> left ? each.getLeft() : each.getRight()).toList();
  }
}
