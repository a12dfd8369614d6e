package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Cuts a join so that a task can take any few rows of the side that it holds, and stream the other
 * past them. Then no key is too busy, and no side too large.
 */
final class StepwiseJoin {
  private final StageChain chain;
  private final Join join;
  private final List<PlanColumn> mark;

  StepwiseJoin(StageChain chain, Join join, List<PlanColumn> mark) {
    this.chain = chain;
    this.join = join;
    this.mark = mark;
  }

  Relation cut(Relation leftRows, Relation rightRows) throws UncommittedException {
    Relation right = chain.measure(rightRows);
    if (right.isSmall() && JoinCutter.maySendRight(join)) {
      return sendingRight(leftRows, right);
    }
    Relation left = chain.measure(leftRows);
    var usual = new JoinCutter(chain, join, mark);
    if (usual.isPlainIn()) {
      return usual.largeIn(left, SetCutter.distinct(chain, right, right.columns(), List.of()));
    } else if (join.getType() == Join.Type.FULL) {
      return join.getAsof() ? usual.ofLargeSides(left, right) : full(left, right);
    } else if (JoinCutter.maySendLeft(join)) {
      return inParts(left, right, true);
    }
    boolean holdsLeft =
        join.getType() != Join.Type.MARK
            && join.getType() != Join.Type.SINGLE
            && !join.getAsof()
            && !JoinCutter.keys(join).isEmpty();
    return holdsLeft ? inParts(left, right, false) : byLeftValues(left, right);
  }

  private Relation sendingRight(Relation left, Relation right) throws UncommittedException {
    return new JoinCutter(chain, join, mark)
        .sendingRight(
            left.isRepeatable() ? left : chain.store(left),
            JoinCutter.maySendLeft(join) ? right.divisible() : right)
        .lying(Partitioning.ANYWHERE);
  }

  private Relation full(Relation left, Relation right) throws UncommittedException {
    var missed = join.toBuilder().setType(Join.Type.ANTI).clearComparisons();
    for (Comparison each : join.getComparisonsList()) {
      if (JoinPrinter.isEquality(each)) {
        missed.addComparisons(each.toBuilder().setLeft(each.getRight()).setRight(each.getLeft()));
      } else {
        missed.addConditions(
            PlanExpressions.infix(
                each.getOperator(),
                List.of(PlanExpressions.of(each.getLeft()), PlanExpressions.of(each.getRight()))));
      }
    }
    Relation ofLeft = as(Join.Type.LEFT).cut(left, right);
    Predicate<PlanColumn> isRight = PlanColumns.among(right.columns());
    List<String> padded =
        ofLeft.columns().stream()
            .map(
                each ->
                    isRight.test(each)
                        ? ExpressionPrinter.name(each)
                        : ExpressionPrinter.cast("NULL", each.getType()))
            .toList();
    Relation ofRight = new StepwiseJoin(chain, missed.build(), mark).cut(right, left);
    return SetCutter.union(chain, List.of(ofLeft, ofRight.project(ofLeft.columns(), padded)));
  }

  /**
   * For a join that must hold its right side. Each part of that is tried on the distinct values
   * that the join needs from the left, and each left row then looks up what all the parts found.
   */
  private Relation byLeftValues(Relation leftRows, Relation right) throws UncommittedException {
    Relation left = withSpelling(leftRows);
    List<PlanColumn> used =
        left.columns().stream()
            .filter(usedOfLeft().or(PlanColumns.among(leftRows.columns()).negate()))
            .toList();
    Relation values =
        chain.measure(
            SetCutter.distinct(chain, left.keep(PlanColumns.among(used)), used, List.of()));
    return switch (join.getType()) {
      case MARK -> marked(left, used, inParts(values, right, true));
      case SEMI, ANTI -> {
        Relation found = as(Join.Type.SEMI).inParts(values, right, true);
        yield lookUp(join.getType(), left, used, SetCutter.distinct(chain, found, used, List.of()));
      }
      default -> {
        Relation pairs = as(Join.Type.INNER).inParts(values, right, true);
        yield lookUp(join.getType(), left, used, join.getAsof() ? nearest(pairs, used) : pairs);
      }
    };
  }

  /** Values may be equal and yet act differently, as 1 month and 30 days do. */
  private Relation withSpelling(Relation left) {
    List<PlanColumn> used = left.columns().stream().filter(usedOfLeft()).toList();
    List<PlanColumn> loose = used.stream().filter(each -> isLoose(each.getType())).toList();
    return loose.isEmpty() && !used.isEmpty()
        ? left
        : left.compute(
            List.of(chain.column(Kind.VARCHAR)),
            List.of(
                loose.isEmpty()
                    ? "''"
                    : "CAST(row(" + ExpressionPrinter.names(loose) + ") AS VARCHAR)"));
  }

  private static boolean isLoose(SqlType type) {
    return List.of(Kind.FLOAT, Kind.DOUBLE, Kind.INTERVAL).contains(type.getKind())
        || type.getMembersList().stream().anyMatch(each -> isLoose(each.getType()));
  }

  private Predicate<PlanColumn> usedOfLeft() {
    return NeededColumns.by(
        Stream.concat(
                join.getComparisonsList().stream().map(each -> PlanExpressions.of(each.getLeft())),
                join.getConditionsList().stream())
            .toList());
  }

  /** True in any part outweighs NULL, and that outweighs false. */
  private Relation marked(Relation left, List<PlanColumn> used, Relation ofParts)
      throws UncommittedException {
    PlanColumn weight = chain.column(Kind.INTEGER);
    NamedCall heaviest = chain.named(PlanExpressions.call("max", weight.getType(), weight));
    Relation weighed =
        ofParts.compute(
            List.of(weight),
            List.of("coalesce(2 * CAST(" + ExpressionPrinter.names(mark) + " AS INTEGER), 1)"));
    return lookUp(
            Join.Type.LEFT,
            left,
            used,
            AggregateCutter.totals(chain, weighed, used, List.of(heaviest)))
        .compute(
            mark,
            List.of(
                "CASE " + heaviest.name() + " WHEN 2 THEN true WHEN 1 THEN NULL ELSE false END"));
  }

  private Relation nearest(Relation pairs, List<PlanColumn> used) throws UncommittedException {
    Comparison by =
        join.getComparisonsList().stream()
            .filter(each -> each.getOperator().matches("[<>]=?"))
            .findFirst()
            .orElseThrow();
    var order =
        SortKey.newBuilder()
            .setValue(PlanExpressions.of(by.getRight()))
            .setDescending(by.getOperator().startsWith(">"));
    return SetCutter.distinct(chain, pairs, used, List.of(order.build()));
  }

  private Relation lookUp(Join.Type type, Relation left, List<PlanColumn> used, Relation found)
      throws UncommittedException {
    List<PlanColumn> own = used.stream().map(each -> chain.column(each.getType())).toList();
    Relation right = chain.measure(found.renamed(used, own));
    var lookUp =
        new StepwiseJoin(chain, JoinCutter.onEqual(used, own).setType(type).build(), List.of());
    return right.isSmall() ? lookUp.sendingRight(left, right) : lookUp.inParts(left, right, false);
  }

  /**
   * Joins parts of the left side to the right.
   *
   * @param rightToo to parts of it, so the caller must put together what a left row gives in each
   */
  private Relation inParts(Relation left, Relation right, boolean rightToo)
      throws UncommittedException {
    boolean holdLeft = !rightToo || left.mostBytes() < right.mostBytes();
    Join.Builder how = join.toBuilder().setBuildLeft(holdLeft);
    List<Comparison> keys = JoinCutter.keys(join);
    if (keys.isEmpty()) {
      var whole = new JoinCutter(chain, how.build(), mark);
      return holdLeft
          ? whole.sendingLeft(left.divisible(), right)
          : whole.sendingRight(left, right.divisible());
    }
    Relation ofLeft = JoinCutter.preservesLeft(join) ? left : withKeys(left, keys, true);
    Relation ofRight = withKeys(right, keys, false);
    for (boolean dealLeft : rightToo ? List.of(holdLeft, !holdLeft) : List.of(true)) {
      Optional<HotKeys> hot =
          HotKeys.find(chain, dealLeft ? ofLeft : ofRight, JoinCutter.side(keys, dealLeft));
      if (hot.isPresent()) {
        ofLeft = hot.get().withLanes(ofLeft, JoinCutter.side(keys, true), dealLeft);
        ofRight = hot.get().withLanes(ofRight, JoinCutter.side(keys, false), !dealLeft);
        how.addComparisons(0, HotKeys.sameLane(dealLeft));
        break;
      }
    }
    List<Comparison> by = JoinCutter.keys(how.build());
    ofLeft = chain.shuffle(ofLeft, JoinCutter.side(by, true)).divisible();
    ofRight = chain.shuffle(ofRight, JoinCutter.side(by, false));
    return new JoinCutter(chain, how.build(), mark)
        .inPlace(ofLeft, rightToo ? ofRight.divisible() : ofRight)
        .keep(PlanColumns.among(List.of(HotKeys.DEALT, HotKeys.COPIED)).negate())
        .lying(Partitioning.ANYWHERE);
  }

  /** Without the rows that can match nothing, since a key is NULL. */
  private static Relation withKeys(Relation rows, List<Comparison> keys, boolean isLeft) {
    List<String> conditions = new ArrayList<>();
    for (Comparison key : keys) {
      if (key.getOperator().equals("=")) {
        conditions.add(
            ExpressionPrinter.name(isLeft ? key.getLeft() : key.getRight()) + " IS NOT NULL");
      }
    }
    return conditions.isEmpty() ? rows : rows.filter(String.join(" AND ", conditions));
  }

  private StepwiseJoin as(Join.Type type) {
    return new StepwiseJoin(chain, join.toBuilder().setType(type).build(), List.of());
  }
}
