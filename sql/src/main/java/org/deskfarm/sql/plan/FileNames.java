package org.deskfarm.sql.plan;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;

/**
 * The column {@code filename}. Only a statement that can't do without it is given it, so it hides
 * no column or alias of that name.
 */
public final class FileNames {
  private static final String COLUMN = "filename";

  private FileNames() {}

  /** Adds a last column with the path of each row's file. */
  public static QueryTable withPaths(QueryTable table, String column) {
    return table.toBuilder()
        .setPathColumn(column)
        .addColumns(
            SqlColumn.newBuilder().setName(column).setType(SqlTypes.of(SqlType.Kind.VARCHAR)))
        .build();
  }

  static boolean mayBeMissed(String statement, RefusedStatementException refusal) {
    return String.valueOf(refusal.getMessage()).startsWith("Binder Error")
        && statement.toLowerCase(Locale.ROOT).contains(COLUMN);
  }

  static QueryTable shown(QueryTable table) {
    return table.getOfSideFiles()
            || !table.getPathColumn().isEmpty()
            || table.getColumnsList().stream()
                .anyMatch(column -> column.getName().equalsIgnoreCase(COLUMN))
        ? table
        : withPaths(table, COLUMN);
  }

  /** Has each {@code *} leave it out. */
  static String hiddenFromStars(String statement, SyntaxTrees trees, List<QueryTable> tables) {
    Set<String> paths =
        tables.stream()
            .filter(table -> table.getPathColumn().equals(COLUMN))
            .map(QueryTable::getPath)
            .collect(Collectors.toSet());
    if (paths.isEmpty()) {
      return statement;
    }
    JsonObject tree = trees.parse(statement);
    SyntaxTrees.visit(
        tree,
        select -> {
          if (select.get("from_table") instanceof JsonObject from) {
            List<String> aliases = aliasesIn(from, paths);
            select.asMap().values().stream()
                .filter(clause -> !clause.equals(from))
                .forEach(clause -> exclude(clause, aliases, trees));
          }
        });
    return trees.print(tree);
  }

  /** Of the tables with the column that a FROM has itself. */
  private static List<String> aliasesIn(JsonObject from, Set<String> paths) {
    List<String> aliases = new ArrayList<>();
    if (from.get("table_name") instanceof JsonPrimitive name
        && paths.contains(name.getAsString())) {
      String alias = from.get("alias").getAsString();
      aliases.add(alias.isEmpty() ? name.getAsString() : alias);
    }
    for (String side : List.of("left", "right", "source")) {
      if (from.get(side) instanceof JsonObject inner) {
        aliases.addAll(aliasesIn(inner, paths));
      }
    }
    if (!aliases.isEmpty()
        && (from.has("source") || ParsedStatement.word(from, "ref_type").equals("natural"))) {
      throw RefusedStatementException.unsupported(
          "filename beside a NATURAL JOIN or a PIVOT of a bare table");
    }
    return aliases;
  }

  /** Its star stands for the items of the SELECT. */
  private static boolean ordersByAll(JsonObject node) {
    return node.has("null_order")
        && node.get("expression") instanceof JsonObject key
        && ParsedStatement.word(key, "class").equals("star");
  }

  private static void exclude(JsonElement clause, List<String> aliases, SyntaxTrees trees) {
    if (clause instanceof JsonArray list) {
      list.forEach(each -> exclude(each, aliases, trees));
    } else if (clause instanceof JsonObject node && !node.has("from_table") && !ordersByAll(node)) {
      node.asMap().values().forEach(each -> exclude(each, aliases, trees));
      if (ParsedStatement.word(node, "class").equals("star")
          && !(node.get("expr") instanceof JsonObject)) {
        String relation = node.get("relation_name").getAsString();
        for (String alias : aliases) {
          if (relation.isEmpty() || relation.equalsIgnoreCase(alias)) {
            JsonObject model =
                SyntaxTrees.items(
                        trees.parse(
                            "SELECT * EXCLUDE (%s.%s)"
                                .formatted(SqlText.identifier(alias), COLUMN)))
                    .get(0)
                    .getAsJsonObject();
            node.getAsJsonArray("qualified_exclude_list")
                .addAll(model.getAsJsonArray("qualified_exclude_list"));
          }
        }
      }
    }
  }
}
