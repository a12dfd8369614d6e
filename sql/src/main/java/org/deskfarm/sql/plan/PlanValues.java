package org.deskfarm.sql.plan;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;

/** Reads the types and constants in DuckDB's plan. */
final class PlanValues {
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private PlanValues() {}

  static SqlType type(PlanJson json) {
    String id = json.text("id");
    Kind kind = kind(id);
    if (!json.has("type_info")) {
      return SqlTypes.of(kind);
    }
    PlanJson details = json.object("type_info");
    details.ignore("type");
    if (details.has("alias") && !details.text("alias").isEmpty()) {
      throw RefusedStatementException.unsupported("the type " + details.text("alias"));
    }
    if (details.has("collation") && !details.text("collation").isEmpty()) {
      throw new RefusedStatementException(
          "A query can't use COLLATE. Compare lower(...) or strip_accents(...) instead.");
    }
    var type = SqlType.newBuilder().setKind(kind).setMap(id.equals("MAP"));
    switch (kind) {
      case DECIMAL ->
          type.setPrecision((int) details.number("width")).setScale((int) details.number("scale"));
      case LIST -> type.addMembersBuilder().setType(type(details.object("child_type")));
      case STRUCT ->
          details
              .objects("child_types")
              .forEach(
                  field ->
                      type.addMembersBuilder()
                          .setName(field.text("first"))
                          .setType(type(field.object("second"))));
      default -> {}
    }
    if (kind == Kind.STRUCT && type.getMembersCount() == 0) {
      throw RefusedStatementException.unsupported("a STRUCT with no fields");
    }
    return type.build();
  }

  static PlanExpression constant(PlanJson json) {
    return constant(json, type(json.object("type")));
  }

  private static Kind kind(String id) {
    return switch (id) {
      case "NULL" -> Kind.INTEGER;
      case "TUPLE" -> Kind.STRUCT;
      case "MAP" -> Kind.LIST;
      case "TIMESTAMP WITH TIME ZONE" -> Kind.TIMESTAMPTZ;
      default ->
          Arrays.stream(Kind.values())
              .filter(each -> each.name().equals(id))
              .findFirst()
              .orElseThrow(() -> RefusedStatementException.unsupported("the type " + id));
    };
  }

  private static PlanExpression constant(PlanJson json, SqlType type) {
    json.ignore("type");
    if (json.flag("is_null")) {
      return PlanExpressions.form(type, Form.NULL, List.of());
    }
    if (type.getMembersCount() == 0) {
      return PlanExpressions.constant(type, text(json, type));
    }
    List<PlanJson> members = json.object("value").objects("children");
    return PlanExpressions.form(
        type,
        Form.NESTED,
        IntStream.range(0, members.size())
            .mapToObj(
                at ->
                    constant(
                        members.get(at),
                        type.getMembers(type.getKind() == Kind.LIST ? 0 : at).getType()))
            .toList());
  }

  private static String text(PlanJson json, SqlType type) {
    return switch (type.getKind()) {
      case DECIMAL, HUGEINT -> new BigDecimal(wide(json), type.getScale()).toPlainString();
      case DATE -> date(json.number("value"));
      case TIME -> time(json.number("value"));
      case TIMESTAMP, TIMESTAMPTZ -> timestamp(json.number("value"));
      case INTERVAL -> {
        PlanJson parts = json.object("value");
        yield "%s months %s days %s microseconds"
            .formatted(parts.text("months"), parts.text("days"), parts.text("micros"));
      }
      case UUID -> {
        // DuckDB inverts the top bit, so that they sort as signed numbers.
        PlanJson halves = json.object("value");
        yield new UUID(halves.number("upper") ^ Long.MIN_VALUE, halves.number("lower")).toString();
      }
      default -> json.text("value");
    };
  }

  private static BigInteger wide(PlanJson json) {
    if (!json.value("value").isJsonObject()) {
      return json.value("value").getAsBigInteger();
    }
    PlanJson halves = json.object("value");
    return halves
        .value("upper")
        .getAsBigInteger()
        .shiftLeft(Long.SIZE)
        .add(halves.value("lower").getAsBigInteger());
  }

  private static String date(long days) {
    if (Math.abs(days) == Integer.MAX_VALUE) {
      return infinity(days);
    }
    var date = LocalDate.ofEpochDay(days);
    int year = date.getYear();
    return String.format(
        Locale.ROOT,
        "%04d-%02d-%02d%s",
        year > 0 ? year : 1 - year,
        date.getMonthValue(),
        date.getDayOfMonth(),
        year > 0 ? "" : " (BC)");
  }

  private static String time(long micros) {
    long seconds = micros / 1_000_000;
    return String.format(
        Locale.ROOT,
        "%02d:%02d:%02d.%06d",
        seconds / 3600,
        seconds / 60 % 60,
        seconds % 60,
        micros % 1_000_000);
  }

  /** In UTC, which is also the tasks' time zone. */
  private static String timestamp(long micros) {
    return Math.abs(micros) == Long.MAX_VALUE
        ? infinity(micros)
        : date(Math.floorDiv(micros, MICROS_PER_DAY))
            + " "
            + time(Math.floorMod(micros, MICROS_PER_DAY));
  }

  private static String infinity(long sign) {
    return sign < 0 ? "-infinity" : "infinity";
  }
}
