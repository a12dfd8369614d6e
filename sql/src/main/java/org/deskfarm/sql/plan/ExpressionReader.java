package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SortKey;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;

/** Turns DuckDB's expressions into the plan's. */
final class ExpressionReader {
  /** A task's DuckDB takes 1,000 levels, and a call is printed as two. */
  private static final int DEEPEST = 450;

  private static final Map<String, String> INFIXES =
      Map.of(
          "COMPARE_EQUAL", "=",
          "COMPARE_NOTEQUAL", "<>",
          "COMPARE_LESSTHAN", "<",
          "COMPARE_GREATERTHAN", ">",
          "COMPARE_LESSTHANOREQUALTO", "<=",
          "COMPARE_GREATERTHANOREQUALTO", ">=",
          "COMPARE_DISTINCT_FROM", "IS DISTINCT FROM",
          "COMPARE_NOT_DISTINCT_FROM", PlanExpressions.NOT_DISTINCT,
          "CONJUNCTION_AND", "AND",
          "CONJUNCTION_OR", "OR");
  private static final Map<String, Form> FORMS =
      Map.of(
          "OPERATOR_NOT", Form.NOT,
          "OPERATOR_IS_NULL", Form.IS_NULL,
          "OPERATOR_IS_NOT_NULL", Form.IS_NOT_NULL,
          "OPERATOR_COALESCE", Form.COALESCE,
          "OPERATOR_TRY", Form.TRY,
          "COMPARE_IN", Form.IN,
          "COMPARE_NOT_IN", Form.NOT_IN);

  private final PlanDraft draft;
  private List<PlanExpression> input;
  private int depth;

  /**
   * @param input the columns that DuckDB refers to by their places
   */
  ExpressionReader(PlanDraft draft, List<PlanColumn> input) {
    this.draft = draft;
    this.input = PlanDraft.valuesOf(input);
  }

  static String operator(String type) {
    String operator = INFIXES.get(type);
    if (operator == null) {
      throw RefusedStatementException.unsupported(
          "the kind of expression that DuckDB calls " + type);
    }
    return operator;
  }

  List<PlanExpression> read(List<PlanJson> list) {
    List<PlanExpression> expressions = new ArrayList<>();
    for (PlanJson each : list) {
      expressions.add(read(each));
    }
    return expressions;
  }

  PlanExpression read(PlanJson json) {
    if (++depth > DEEPEST) {
      throw PlanJson.tooDeep();
    }
    String type = json.text("type");
    PlanExpression expression =
        json.text("expression_class").equals("BOUND_WINDOW")
            ? windowCall(json)
            : switch (type) {
              case "BOUND_REF" -> reference(json, input.get((int) json.number("index")));
              case "BOUND_COLUMN_REF" ->
                  reference(json, PlanExpressions.of(draft.bound(json.object("binding"))));
              case "VALUE_CONSTANT" -> PlanValues.constant(json.object("value"));
              case "OPERATOR_CAST" -> cast(json);
              case "COMPARE_BETWEEN" -> between(json);
              case "CASE_EXPR" -> choice(json);
              case "BOUND_FUNCTION" -> scalar(json);
              case "BOUND_AGGREGATE" -> aggregate(json);
              case "BOUND_UNNEST" -> unnest(resultType(json), read(json.object("child")));

              default -> operation(json, type);
            };
    depth--;
    return expression;
  }

  List<SortKey> order(List<PlanJson> keys) {
    return keys.stream()
        .map(
            key ->
                SortKey.newBuilder()
                    .setValue(read(key.object("expression")))
                    .setDescending(is(key, "type", "DESCENDING", "ASCENDING"))
                    .setNullsFirst(is(key, "null_order", "NULLS FIRST", "NULLS LAST"))
                    .build())
        .toList();
  }

  static PlanExpression unnest(SqlType element, PlanExpression list) {
    return PlanExpression.newBuilder()
        .setType(element)
        .setFunction("unnest")
        .addArguments(asList(list))
        .build();
  }

  /** DuckDB takes a bare NULL for a list, but not the INTEGER that a plan makes of that. */
  private static PlanExpression asList(PlanExpression value) {
    return value.getType().getKind() == Kind.INTEGER
        ? PlanExpressions.form(SqlTypes.listOf(value.getType()), Form.NULL, List.of())
        : value;
  }

  private static boolean is(PlanJson json, String field, String yes, String no) {
    String value = json.text(field);
    if (!value.equals(yes) && !value.equals(no)) {
      throw RefusedStatementException.unsupported("what DuckDB's plan calls " + value);
    }
    return value.equals(yes);
  }

  /** A column of another type would show that the places had been counted wrongly. */
  private static PlanExpression reference(PlanJson json, PlanExpression value) {
    if (!value.hasType()) {
      // A lambda's parameter.
      return value.toBuilder().setType(resultType(json)).build();
    } else if (!resultType(json).equals(value.getType())) {
      throw RefusedStatementException.unsupported(
          "a column whose type changes within DuckDB's plan");
    }
    return value;
  }

  private PlanExpression operation(PlanJson json, String type) {
    Form form = FORMS.get(type);
    if (form != null) {
      return PlanExpressions.form(resultType(json), form, arguments(json));
    }
    ignoreSignature(json);
    String operator = operator(type);
    List<PlanExpression> terms = new ArrayList<>();
    for (PlanExpression term : arguments(json)) {
      boolean ofSameChain = operator.equals("OR") && term.getInfix().equals(operator);
      terms.addAll(ofSameChain ? term.getArgumentsList() : List.of(term));
    }
    return PlanExpressions.infix(operator, terms);
  }

  private PlanExpression cast(PlanJson json) {
    ignoreSignature(json);
    PlanJson options = json.object("function_data");
    options.ignore("is_default_cast");
    return PlanExpressions.form(
        resultType(json), options.flag("try_cast") ? Form.TRY_CAST : Form.CAST, arguments(json));
  }

  private PlanExpression between(PlanJson json) {
    ignoreSignature(json);
    PlanJson ends = json.object("function_data");
    List<PlanExpression> values = arguments(json);
    return PlanExpressions.infix(
        "AND",
        List.of(
            PlanExpressions.infix(
                ends.flag("lower_inclusive") ? ">=" : ">", List.of(values.get(0), values.get(1))),
            PlanExpressions.infix(
                ends.flag("upper_inclusive") ? "<=" : "<", List.of(values.get(0), values.get(2)))));
  }

  private PlanExpression choice(PlanJson json) {
    List<PlanExpression> parts = new ArrayList<>();
    for (PlanJson check : json.objects("case_checks")) {
      parts.add(read(check.object("when_expr")));
      parts.add(read(check.object("then_expr")));
    }
    parts.add(read(json.object("else_expr")));
    return PlanExpressions.form(resultType(json), Form.CASE, parts);
  }

  private PlanExpression scalar(PlanJson json) {
    if (json.function().equals("struct_pack")) {
      json.ignore("function_data", "named_arguments");
      return PlanExpressions.form(resultType(json), Form.NESTED, arguments(json));
    }
    PlanExpression call = call(json, json.function(), "filter").build();
    // It was bound to a bare NULL, and may not bind again to the INTEGER that a plan makes of that.
    return json.object("return_type").text("id").equals("NULL")
            && !call.getFunction().equals("error")
        ? PlanExpressions.form(call.getType(), Form.NULL, List.of())
        : call;
  }

  private PlanExpression aggregate(PlanJson json) {
    var call =
        call(json, json.function(), "filter")
            .setDistinct(is(json, "aggregate_type", "DISTINCT", "NON_DISTINCT"));
    if (json.has("order_bys")) {
      call.addAllOrder(order(json.object("order_bys").objects("orders")));
    }
    return call.build();
  }

  /** {@link WindowReader} adds what follows OVER. */
  private PlanExpression windowCall(PlanJson json) {
    String name =
        json.has("qname")
            ? json.function()
            : json.text("type").replace("WINDOW_", "").toLowerCase(Locale.ROOT);
    return call(json, name.replace("rank_dense", "dense_rank"), "filters")
        .setDistinct(json.flag("distinct"))
        .addAllOrder(order(json.objects("arg_orders")))
        .build();
  }

  private PlanExpression.Builder call(PlanJson json, String name, String filterField) {
    List<PlanExpression> arguments = arguments(json);
    var call =
        PlanExpression.newBuilder()
            .setFunction(KnownFunctions.allow(name, arguments))
            .setType(resultType(json))
            .addAllArguments(arguments);
    if (json.has(filterField)) {
      call.setFilter(read(json.object(filterField)));
    }
    if (name.startsWith("quantile") && call.getArgumentsCount() == 2) {
      call.setArguments(1, fractions(json.object("function_data"), call.getArguments(1)));
    }
    if (name.matches("string_agg|group_concat|listagg")
        && arguments.size() == 2
        && arguments.getLast().hasColumn()) {
      // Under DISTINCT, the optimiser makes a column of the separator.
      call.setArguments(
          1,
          PlanExpressions.constant(call.getType(), json.object("function_data").text("separator")));
    }
    if (name.endsWith("_slice")) {
      closeEnds(call);
    }
    if (name.equals("list_zip")) {
      call.clearArguments()
          .addAllArguments(arguments.stream().map(ExpressionReader::asList).toList());
    }
    // The others work theirs out again from their arguments.
    json.ignore("function_data");
    return call;
  }

  /** The open end of {@code text[2:]} is an empty list, which can't be written as an argument. */
  private static void closeEnds(PlanExpression.Builder slice) {
    for (int end = 1; end <= 2; end++) {
      if (slice.getArguments(end).getType().getKind() == Kind.LIST) {
        if (slice.getArgumentsCount() > 3) {
          throw RefusedStatementException.unsupported("a slice with a step and an open end");
        }
        slice.setArguments(
            end, PlanExpressions.constant(SqlTypes.of(Kind.BIGINT), end == 1 ? "1" : "-1"));
      }
    }
  }

  /** The argument has become a DOUBLE, whose rounding can pick the next row. */
  private static PlanExpression fractions(PlanJson bound, PlanExpression argument) {
    bound.ignore("order");
    String sign = bound.flag("desc") ? "-" : "";
    List<PlanExpression> exact =
        bound.objects("quantiles").stream()
            .map(PlanValues::constant)
            .map(each -> PlanExpressions.constant(each.getType(), sign + each.getConstant()))
            .toList();
    if (exact.isEmpty()) {
      return argument;
    }
    if (argument.getType().getKind() != Kind.LIST) {
      return exact.getFirst();
    }
    return PlanExpressions.form(SqlTypes.listOf(exact.getFirst().getType()), Form.NESTED, exact);
  }

  private List<PlanExpression> arguments(PlanJson json) {
    List<PlanJson> children = json.objects("children");
    if (children.size() < 2 || !children.get(1).text("type").equals("LAMBDA")) {
      return read(children);
    }
    // After its own come the values that its lambda takes from outside.
    int own = json.object("function_data").flag("has_initial") ? 3 : 2;
    json.object("function_data").ignore("return_type", "lambda_expr", "has_index");
    List<PlanExpression> arguments = new ArrayList<>(List.of(read(children.getFirst())));
    arguments.add(lambda(children.get(1), read(children.subList(own, children.size()))));
    arguments.addAll(read(children.subList(2, own)));
    return arguments;
  }

  /** Its body knows the parameters by their places from the last, and then the captured values. */
  private PlanExpression lambda(PlanJson json, List<PlanExpression> captured) {
    json.ignore("expression_class", "return_type", "parameter_names");
    List<PlanExpression> parameters =
        Stream.generate(
                () ->
                    PlanExpressions.of(draft.column(SqlType.getDefaultInstance())).toBuilder()
                        .clearType()
                        .build())
            .limit(json.number("parameter_count"))
            .toList();
    List<PlanExpression> outer = input;
    input = Stream.concat(parameters.reversed().stream(), captured.stream()).toList();
    PlanExpression body = read(json.object("lambda_expr"));
    input = outer;
    return PlanExpressions.form(
        body.getType(), Form.LAMBDA, Stream.concat(parameters.stream(), Stream.of(body)).toList());
  }

  /** DuckDB has comparisons and casts as functions too, but their kind says it all. */
  private static void ignoreSignature(PlanJson json) {
    json.ignore("qname", "arguments", "has_serialize", "is_operator", "return_type");
  }

  private static SqlType resultType(PlanJson json) {
    return PlanValues.type(json.object("return_type"));
  }
}
