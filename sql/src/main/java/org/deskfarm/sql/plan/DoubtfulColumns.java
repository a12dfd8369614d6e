package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.format.wire.ColumnDoubt;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.sql.plan.OperatorReader.ReadPlan;
import org.jspecify.annotations.Nullable;

/**
 * Follows each doubtful column through a plan, and refuses the uses that its doubt doesn't allow.
 * None allows putting values in order.
 */
public final class DoubtfulColumns {
  /** With these a statement says how the text is to be read. */
  private static final Set<String> READINGS =
      Set.of("replace", "strptime", "try_strptime", "concat");

  /** Their text is the same numbers or dates, mended, and has no better order. */
  private static final Set<String> MENDERS = Set.of("replace", "regexp_replace", "translate");

  private static final String STILL_TEXT =
      "\n"
          + "Text in which something is replaced is still text. Cast it, or put it in concat() if"
          + " it is meant as text.";

  /** These give their first argument's values, or nearly, without comparing them. */
  private static final Set<String> CARRIERS =
      Set.of(
          "first",
          "last",
          "any_value",
          "arg_min",
          "arg_max",
          "arg_min_null",
          "arg_max_null",
          "min_by",
          "max_by",
          "first_value",
          "last_value",
          "nth_value",
          "lag",
          "lead",
          "list",
          "array_agg",
          "string_agg",
          "unnest",
          "trim",
          "ltrim",
          "rtrim",
          "upper",
          "lower");

  /** DuckDB turns an aggregate's ORDER BY into the last. */
  private static final Set<String> COMPARERS = Set.of("least", "greatest", "create_sort_key");

  private static final Set<String> EQUALITIES =
      Set.of("=", "<>", "!=", "IS DISTINCT FROM", PlanExpressions.NOT_DISTINCT);

  /** No number or date is spelled as NA and #DIV/0! are. */
  private static final Pattern WORD = Pattern.compile("\\P{Nd}*|#.*");

  private static final Set<Kind> NO_FIGURES =
      Set.of(Kind.VARCHAR, Kind.BOOLEAN, Kind.UUID, Kind.BLOB);

  private static final String UNITED =
      " has numbers or dates, and a UNION or the like makes text of them, since they meet a column"
          + " of text. They would be compared by the alphabet. Put the text's files with --null if"
          + " a word marks a missing value, as in --null NA. Or cast either side in the query.";

  private record Doubted(Allowed allowed, String refusal) {}

  /** By the ids of the plan's columns. */
  private final Map<Integer, Doubted> doubted = new HashMap<>();

  /**
   * DuckDB runs a subquery once for each value of these, by grouping and joining on them. Two
   * spellings of one number only make it run twice.
   */
  private final Set<Integer> correlated = new HashSet<>();

  private final Set<Integer> firstCorrelated;

  /** Whether text that a cast makes of numbers or dates is in doubt too. */
  private final boolean doubtsCasts;

  /** By their ids, the scanned columns and their tables, for the user. */
  private final Map<Integer, String> origins = new HashMap<>();

  /** The first that was met. */
  private @Nullable Doubted misused;

  /** It is cast and then compared, which is a misuse if the cast is DuckDB's own. */
  private @Nullable Doubted castAndCompared;

  private DoubtfulColumns(ReadPlan read, String statement) {
    this(read, statement, false);
  }

  private DoubtfulColumns(ReadPlan read, String statement, boolean doubtsCasts) {
    this.doubtsCasts = doubtsCasts;
    QueryPlan plan = read.plan();
    firstCorrelated = read.correlated();
    for (PlanNode node : plan.getNodesList()) {
      if (node.hasScan()) {
        scan(node, plan.getTables(node.getScan().getTable()), statement);
      } else if (doubtsCasts || !doubted.isEmpty()) {
        follow(node);
      }
    }
    sort(plan.getOrderList());
    plan.getResultsList().forEach(column -> require(Allowed.PRINTING, of(column)));
  }

  /**
   * Returns why the answer can't be stored, if it has a doubtful column.
   *
   * @param trial plans the {@link LabelledStatement}, in which no written cast is compared
   */
  static Optional<String> refuseMisuse(ReadPlan plan, String statement, Supplier<ReadPlan> trial) {
    var columns = new DoubtfulColumns(plan, statement);
    throwFor(columns.misused);
    if (columns.castAndCompared != null && !isSound(trial, statement)) {
      throwFor(columns.castAndCompared);
    }
    return columns.ofAnswer(plan).findFirst().map(Doubted::refusal);
  }

  /**
   * Refuses to put in order the numbers or dates that a set operation has made text of. The
   * optimiser may have moved its cast anywhere, so each one that wasn't written counts.
   *
   * @param dueToText whether they meet other text than constants, such as 'Total'
   * @return why the answer can't be stored, if it has such text
   */
  static Optional<String> refuseMisuseOfUnited(
      ReadPlan plan, Supplier<ReadPlan> trial, BooleanSupplier dueToText) {
    if (new DoubtfulColumns(plan, "", true).ofUnion(plan).findAny().isEmpty()) {
      return Optional.empty();
    }
    ReadPlan labelled;
    try {
      labelled = trial.get();
    } catch (RefusedStatementException _) {
      labelled = plan;
    }
    var columns = new DoubtfulColumns(labelled, "", true);
    Optional<Doubted> first =
        columns.ofUnion(labelled).findFirst().filter(_ -> dueToText.getAsBoolean());
    throwFor(first.filter(each -> each.equals(columns.misused)).orElse(null));
    return first.map(Doubted::refusal);
  }

  private Stream<Doubted> ofUnion(ReadPlan read) {
    return Stream.concat(Stream.ofNullable(misused), ofAnswer(read))
        .filter(doubt -> doubt.refusal.endsWith(UNITED));
  }

  private Stream<Doubted> ofAnswer(ReadPlan read) {
    return read.plan().getResultsList().stream().flatMap(each -> Stream.ofNullable(of(each)));
  }

  private static boolean isSound(Supplier<ReadPlan> trial, String statement) {
    try {
      var columns = new DoubtfulColumns(trial.get(), statement);
      return columns.misused == null && columns.castAndCompared == null;
    } catch (RefusedStatementException _) {
      return false;
    }
  }

  /** Names that differ only in case are no trouble if the statement gives each its own. */
  static void liftWhereRenamed(QueryPlan.Builder plan, ToIntFunction<String> renamedByPath) {
    for (QueryTable.Builder table : plan.getTablesBuilderList()) {
      List<ColumnDoubt> doubts = new ArrayList<>(table.getDoubtsList());
      doubts.removeIf(
          doubt ->
              doubt.getAllowed() == Allowed.UNNAMED
                  && table.getColumnsList().stream()
                      .skip(renamedByPath.applyAsInt(table.getPath()))
                      .map(SqlColumn::getName)
                      .noneMatch(table.getColumns(doubt.getColumn()).getName()::equalsIgnoreCase));
      table.clearDoubts().addAllDoubts(doubts);
    }
  }

  /** Refuses an answer that has a doubtful column, since stored it would be text like any other. */
  public static void refuseStoring(QueryPlan plan) {
    if (!plan.getUnstorable().isEmpty()) {
      throw new RefusedStatementException(plan.getUnstorable());
    }
  }

  /** DuckDB says that there is no sum(VARCHAR), but not why a column is one. */
  static RefusedStatementException explain(
      RefusedStatementException refusal, List<QueryTable> tables, String statement) {
    var message = new StringBuilder(String.valueOf(refusal.getMessage()));
    if (message.indexOf("VARCHAR") < 0) {
      return refusal;
    }
    for (QueryTable table : tables) {
      table.getDoubtsList().stream()
          .filter(doubt -> isNamed(table, doubt, statement))
          .forEach(doubt -> message.append('\n').append(refusal(table, doubt)));
    }
    return new RefusedStatementException(message.toString());
  }

  private void scan(PlanNode node, QueryTable table, String statement) {
    for (int at = 0; doubtsCasts && at < table.getColumnsCount(); at++) {
      origins.put(node.getMade(at).getId(), name(table, at));
    }
    for (ColumnDoubt doubt : table.getDoubtsList()) {
      boolean byName = doubt.getAllowed() == Allowed.UNNAMED;
      if (!byName || isNamed(table, doubt, statement)) {
        mark(
            node.getMade(doubt.getColumn()),
            new Doubted(byName ? Allowed.NOTHING : doubt.getAllowed(), refusal(table, doubt)));
      }
    }
  }

  private void follow(PlanNode node) {
    switch (node.getKindCase()) {
      case SCAN, VALUES, SERIES, WORKING_TABLE, KIND_NOT_SET -> {}
      case COMPUTE -> make(node, 0, node.getCompute().getItemsList(), this::of);
      case REUSE -> make(node, 0, node.getReuse().getItemsList(), this::of);
      case UNNEST -> make(node, 0, node.getUnnest().getItemsList(), this::of);
      case WINDOW -> make(node, 0, node.getWindow().getItemsList(), this::ofManyRows);
      case FILTER -> node.getFilter().getItemsList().forEach(this::of);
      case AGGREGATE -> {
        List<PlanColumn> keys = node.getAggregate().getKeysList();
        if (node.getMadeList().stream().anyMatch(each -> firstCorrelated.contains(each.getId()))) {
          node.getMadeList().forEach(each -> correlated.add(each.getId()));
        } else {
          match(keys);
        }
        make(node, 0, keys.stream().map(PlanExpressions::of).toList(), this::of);
        make(node, keys.size(), node.getAggregate().getCallsList(), this::ofManyRows);
      }
      case DISTINCT -> {
        match(node.getDistinct().getKeysList());
        sort(node.getDistinct().getOrderList());
      }
      case JOIN -> {
        join(node.getJoin().getComparisonsList());
        node.getJoin().getConditionsList().forEach(this::of);
      }
      case SET_OPERATION -> {
        List<PlanNode.Expressions> operands = node.getSetOperation().getOperandsList();
        operands.forEach(each -> make(node, 0, each.getItemsList(), this::of));
        for (PlanNode.Expressions each : operands) {
          for (int at = 0; at < each.getItemsCount(); at++) {
            if (!correlated.contains(each.getItems(at).getColumn())) {
              correlated.remove(node.getMade(at).getId());
            }
          }
        }
        if (node.getSetOperation().getType() != PlanNode.SetOperation.Type.UNION) {
          match(node.getMadeList());
        }
      }
      // Its next round has been followed already, and may have done anything with them.
      case RECURSION ->
          node.getRecursion().getOperandsList().forEach(each -> refuse(ofAny(each.getItemsList())));
      case LIMIT -> sort(node.getLimit().getOrderList());
    }
  }

  private void join(List<PlanNode.Comparison> comparisons) {
    boolean endsSubquery = false;
    for (PlanNode.Comparison each : comparisons) {
      boolean left = correlated.contains(each.getLeft().getId());
      boolean right = correlated.contains(each.getRight().getId());
      if ((left || right) && each.getOperator().equals(PlanExpressions.NOT_DISTINCT)) {
        endsSubquery |= left != right;
      } else {
        compare(
            each.getOperator(),
            List.of(PlanExpressions.of(each.getLeft()), PlanExpressions.of(each.getRight())));
      }
    }
    if (endsSubquery) {
      correlated.clear();
    }
  }

  private void make(
      PlanNode node,
      int first,
      List<PlanExpression> values,
      Function<PlanExpression, @Nullable Doubted> follower) {
    for (int at = 0; at < values.size(); at++) {
      mark(node.getMade(first + at), follower.apply(values.get(at)));
      if (values.get(at).hasColumn() && correlated.contains(values.get(at).getColumn())) {
        correlated.add(node.getMade(first + at).getId());
      }
    }
  }

  private void mark(PlanColumn column, @Nullable Doubted doubt) {
    if (doubt != null) {
      doubted.merge(column.getId(), doubt, DoubtfulColumns::graver);
    }
  }

  private @Nullable Doubted of(PlanColumn column) {
    return doubted.get(column.getId());
  }

  /** Checks what an expression does with doubtful values, and returns the doubt of its own. */
  private @Nullable Doubted of(PlanExpression value) {
    List<PlanExpression> arguments = value.getArgumentsList();
    if (value.hasColumn()) {
      return doubted.get(value.getColumn());
    } else if (value.hasInfix() || value.getForm() == Form.IN || value.getForm() == Form.NOT_IN) {
      compare(value.hasInfix() ? value.getInfix() : "=", arguments);
      return null;
    }
    Doubted doubt = ofAny(arguments);
    if (value.hasFunction()) {
      return ofFunction(value, doubt);
    }
    switch (value.getForm()) {
      case IS_NULL, IS_NOT_NULL -> require(Allowed.PRINTING, doubt);
      case CAST, TRY_CAST -> {
        if (doubtsCasts && makesTextOfFigures(value)) {
          PlanExpression cast = arguments.getFirst();
          String name = cast.hasColumn() ? origins.get(cast.getColumn()) : null;
          return new Doubted(Allowed.MATCHING, (name == null ? "A column" : name) + UNITED);
        } else if (value.getType().getKind() == Kind.VARCHAR || isNested(value)) {
          return doubt;
        }
        require(Allowed.CASTING, doubt);
      }
      default -> {
        return doubt;
      }
    }
    return null;
  }

  private @Nullable Doubted ofFunction(PlanExpression call, @Nullable Doubted doubt) {
    String name = call.getFunction();
    if (READINGS.contains(name)) {
      require(Allowed.PRINTING, doubt);
    } else if (CARRIERS.contains(name)) {
      return doubt;
    } else if (COMPARERS.contains(name)
        || call.getArgumentsList().stream().anyMatch(DoubtfulColumns::isNested)) {
      refuse(doubt);
    } else if (isNested(call) && !name.contains("split")) {
      return doubt;
    } else {
      // The rest take text alone, so the statement means it as text.
      require(Allowed.CASTING, doubt);
    }
    if (doubt == null || !MENDERS.contains(name)) {
      return null;
    }
    return new Doubted(Allowed.MATCHING, doubt.refusal.replace(STILL_TEXT, "") + STILL_TEXT);
  }

  /** Of an aggregate or a window function. */
  private @Nullable Doubted ofManyRows(PlanExpression call) {
    sort(call.getOrderList());
    sort(call.getOver().getOrderList());
    match(call.getOver().getPartitionList());
    refuse(of(call.getFilter()));
    List<PlanExpression> arguments = call.getArgumentsList();
    Doubted doubt = ofAny(arguments);
    require(call.getDistinct() ? Allowed.MATCHING : Allowed.PRINTING, doubt);
    if (doubt == null || call.getFunction().equals("count")) {
      return null;
    }
    refuse(
        CARRIERS.contains(call.getFunction())
            ? ofAny(arguments.subList(1, arguments.size()))
            : doubt);
    return doubt;
  }

  private @Nullable Doubted ofAny(List<PlanExpression> values) {
    return values.stream()
        .map(this::of)
        .filter(Objects::nonNull)
        .reduce(DoubtfulColumns::graver)
        .orElse(null);
  }

  private void compare(String operator, List<PlanExpression> sides) {
    Doubted doubt = ofAny(sides);
    if (!EQUALITIES.contains(operator)) {
      refuse(doubt);
      return;
    }
    // No number or date is spelled as 'NA' is.
    long words =
        sides.stream()
            .filter(side -> side.hasConstant() && WORD.matcher(side.getConstant()).matches())
            .count();
    require(words == sides.size() - 1 ? Allowed.PRINTING : Allowed.MATCHING, doubt);
    for (PlanExpression side : sides) {
      // For paid = 13 DuckDB casts the text itself, and so rounds 12.6.
      if (side.getForm() == Form.CAST
          && side.getType().getKind() != Kind.DOUBLE
          && side.getArguments(0).hasColumn()
          && forbids(of(side.getArguments(0)), Allowed.MATCHING)) {
        castAndCompared = of(side.getArguments(0));
      }
    }
  }

  private void match(List<PlanColumn> keys) {
    keys.stream()
        .filter(key -> !correlated.contains(key.getId()))
        .forEach(key -> require(Allowed.MATCHING, of(key)));
  }

  private void sort(List<SortKey> keys) {
    keys.forEach(key -> refuse(of(key.getValue())));
  }

  private void require(Allowed use, @Nullable Doubted doubt) {
    if (forbids(doubt, use)) {
      refuse(doubt);
    }
  }

  private static boolean forbids(@Nullable Doubted doubt, Allowed use) {
    return doubt != null && doubt.allowed.getNumber() > use.getNumber();
  }

  private void refuse(@Nullable Doubted doubt) {
    if (misused == null) {
      misused = doubt;
    }
  }

  private static void throwFor(@Nullable Doubted doubt) {
    if (doubt != null) {
      throw new RefusedStatementException(doubt.refusal);
    }
  }

  private static Doubted graver(Doubted one, Doubted other) {
    return other.allowed.getNumber() > one.allowed.getNumber() ? other : one;
  }

  private static boolean makesTextOfFigures(PlanExpression cast) {
    return cast.getType().getKind() == Kind.VARCHAR
        && !NO_FIGURES.contains(cast.getArguments(0).getType().getKind())
        && !isNested(cast.getArguments(0));
  }

  private static boolean isNested(PlanExpression value) {
    return value.getType().getMembersCount() > 0;
  }

  private static boolean isNamed(QueryTable table, ColumnDoubt doubt, String statement) {
    String name = Pattern.quote(table.getColumns(doubt.getColumn()).getName());
    return Pattern.compile("(?i)(?<!\\w)" + name + "(?!\\w)")
        .matcher(statement.replace("'" + table.getPath() + "'", ""))
        .find();
  }

  private static String refusal(QueryTable table, ColumnDoubt doubt) {
    return name(table, doubt.getColumn()) + " " + doubt.getReason();
  }

  private static String name(QueryTable table, int column) {
    return "The column " + table.getColumns(column).getName() + " of " + table.getPath();
  }
}
