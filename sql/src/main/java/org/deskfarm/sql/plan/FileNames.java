package org.deskfarm.sql.plan;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.ArrayList;
import java.util.HashSet;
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
 * The hidden column {@code filename}. A statement that names it gives its tables an ordinary last
 * column, which is then kept out of all that stands for a table's columns.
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

  /** Whether a syntax tree may mean a column of that name. A text or an alias can't. */
  static boolean isNamedIn(JsonElement tree) {
    if (tree instanceof JsonArray list) {
      return list.asList().stream().anyMatch(FileNames::isNamedIn);
    } else if (tree instanceof JsonObject node) {
      return !ParsedStatement.word(node, "class").equals("constant")
          && node.asMap().entrySet().stream()
              .anyMatch(each -> !each.getKey().equals("alias") && isNamedIn(each.getValue()));
    }
    return tree instanceof JsonPrimitive word && word.getAsString().equalsIgnoreCase(COLUMN);
  }

  /** Whether a subquery has the bare name, which might then be taken for an outer column. */
  static boolean isBareInSubquery(JsonElement tree) {
    List<JsonObject> bare = new ArrayList<>();
    SyntaxTrees.visit(
        tree,
        node -> {
          if (ParsedStatement.word(node, "class").equals("subquery")) {
            SyntaxTrees.visit(
                node.get("subquery"),
                inner -> {
                  if (bareName(inner).equals(COLUMN)) {
                    bare.add(inner);
                  }
                });
          }
        });
    return !bare.isEmpty();
  }

  /** The table with the column, unless it has its own or the statement gives one that name. */
  static QueryTable shown(QueryTable table, String path, JsonElement tree) {
    List<JsonObject> renaming = new ArrayList<>();
    SyntaxTrees.visit(
        tree,
        node -> {
          if (new JsonPrimitive(path).equals(node.get("table_name"))
              && node.get("column_name_alias") instanceof JsonArray names
              && isNamedIn(names)) {
            renaming.add(node);
          }
        });
    return table.getOfSideFiles()
            || !table.getPathColumn().isEmpty()
            || !renaming.isEmpty()
            || hasColumn(table, COLUMN)
        ? table
        : withPaths(table, COLUMN);
  }

  /** Has each {@code *}, each pattern of columns and each whole row leave it out. */
  static String hiddenFromStars(String statement, SyntaxTrees trees, List<QueryTable> tables) {
    Set<String> paths =
        tables.stream()
            .filter(table -> table.getPathColumn().equals(COLUMN))
            .map(QueryTable::getPath)
            .collect(Collectors.toSet());
    if (paths.isEmpty()) {
      return statement;
    }
    JsonObject tree = withStars(trees.parse(statement), trees, tables, paths);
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

  /** Spells patterns of columns and whole rows with stars, since only those can leave one out. */
  private static JsonObject withStars(
      JsonObject tree, SyntaxTrees trees, List<QueryTable> tables, Set<String> paths) {
    Set<String> rows = new HashSet<>();
    Set<String> otherNames = new HashSet<>();
    SyntaxTrees.visit(
        tree,
        node -> {
          if (node.has("table_name")) {
            aliasesIn(node, paths).forEach(alias -> rows.add(alias.toLowerCase(Locale.ROOT)));
          } else if (node.has("class")) {
            otherNames.add(ParsedStatement.word(node, "alias"));
          }
          for (String field : List.of("column_name_alias", "aliases")) {
            if (node.get(field) instanceof JsonArray names) {
              names.forEach(name -> otherNames.add(name.getAsString().toLowerCase(Locale.ROOT)));
            }
          }
          if (node.get("lhs") instanceof JsonObject parameters) {
            SyntaxTrees.visit(parameters, each -> otherNames.add(bareName(each)));
          }
        });
    rows.removeIf(name -> tables.stream().anyMatch(table -> hasColumn(table, name)));
    return trees.edit(
        tree,
        (_, node) -> {
          String name = bareName(node);
          String kind = ParsedStatement.word(node, "class");
          if (rows.contains(name) && otherNames.contains(name)) {
            throw new RefusedStatementException(
                "Beside filename, %s can't name both a table and a value. Give the table another alias."
                    .formatted(name));
          } else if (rows.contains(name)) {
            String star = SqlText.identifier(name) + ".* EXCLUDE (" + COLUMN + ")";
            return trees.wrap(node, "struct_pack(*COLUMNS(" + star + "))");
          } else if (kind.equals("positional_reference")) {
            throw RefusedStatementException.unsupported("filename beside a column's number, as #1");
          } else if (kind.equals("star") && node.get("expr") instanceof JsonObject pattern) {
            node.add("expr", withoutPaths(pattern, node, trees));
          }
          return node;
        });
  }

  /** What COLUMNS has in its brackets. */
  private static JsonElement withoutPaths(JsonObject pattern, JsonObject star, SyntaxTrees trees) {
    if (!(pattern.get("literal") instanceof JsonObject literal)
        || !(literal.get("text") instanceof JsonPrimitive text)
        || !trees.matches(COLUMN, text.getAsString())) {
      return pattern;
    } else if (ParsedStatement.word(star, "alias").matches("(?s).*\\\\[1-9].*")) {
      throw RefusedStatementException.unsupported("filename beside a pattern that renames columns");
    }
    String columns =
        "SELECT COLUMNS(lambda name: regexp_matches(name, %s))"
            .formatted(SqlText.literal(text.getAsString()));
    return SyntaxTrees.items(trees.parse(columns)).get(0).getAsJsonObject().get("expr");
  }

  /** In lower case, or empty unless it is a name that stands alone. */
  private static String bareName(JsonObject node) {
    return ParsedStatement.word(node, "class").equals("column_ref")
            && node.get("column_names") instanceof JsonArray path
            && path.size() == 1
        ? path.get(0).getAsString().toLowerCase(Locale.ROOT)
        : "";
  }

  private static boolean hasColumn(QueryTable table, String name) {
    return table.getColumnsList().stream().anyMatch(each -> each.getName().equalsIgnoreCase(name));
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
          && !(node.get("expr") instanceof JsonObject)
          && !(node.get("exclude_list") instanceof JsonArray excluded && isNamedIn(excluded))) {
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
