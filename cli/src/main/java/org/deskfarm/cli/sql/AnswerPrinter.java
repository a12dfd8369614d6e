package org.deskfarm.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.gson.stream.JsonWriter;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.Fragments;
import org.deskfarm.sql.arrow.ArrowStream;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;

/** Prints an answer, block by block. Nothing is printed before the first block, or the end. */
public interface AnswerPrinter {
  String CUT_SHORT = "the answer was cut short";

  enum Format {
    TABLE,
    CSV,
    JSON,
    ARROW
  }

  void accept(RowBlock rows) throws IOException;

  void finish() throws IOException;

  /**
   * Ends an answer that has failed in a way that its readers refuse, if it could pass for whole.
   */
  default void abandon(String reason) throws IOException {}

  static AnswerPrinter of(Format format, List<SqlColumn> columns, OutputStream out) {
    return switch (format) {
      case TABLE -> new Aligned(columns, out);
      case CSV -> new Csv(columns, out);
      case JSON -> new Json(columns, out);
      case ARROW -> new Arrow(new ArrowStream(columns, out));
    };
  }

  private static boolean isNumber(SqlColumn column) {
    return EnumSet.range(Kind.TINYINT, Kind.DECIMAL).contains(column.getType().getKind());
  }

  /** A long answer comes in pages, each with its own header and widths. */
  final class Aligned implements AnswerPrinter {
    private static final int PAGE_ROWS = 10_000;

    private final List<SqlColumn> columns;
    private final OutputStream out;
    private TextTable page;
    private int rows;

    Aligned(List<SqlColumn> columns, OutputStream out) {
      this.columns = columns;
      this.out = out;
      page = newPage(columns);
    }

    @Override
    public void accept(RowBlock block) throws IOException {
      if (rows >= PAGE_ROWS) {
        finish();
        page = newPage(columns);
        rows = 0;
      }
      IntStream.range(0, block.rows())
          .forEach(
              row ->
                  page.row(
                      block.columns().stream()
                          .map(each -> each.nulls[row] == 0 ? each.text(row) : "NULL")
                          .toArray()));
      rows += block.rows();
    }

    @Override
    public void finish() throws IOException {
      out.write(page.toString().getBytes(UTF_8));
    }

    private static TextTable newPage(List<SqlColumn> columns) {
      var page =
          new TextTable(
              columns.stream().map(each -> isNumber(each) ? "r" : "l").collect(joining()));
      page.row(columns.stream().map(SqlColumn::getName).toArray());
      return page;
    }
  }

  final class Csv implements AnswerPrinter {
    private final BlockCsv csv = new BlockCsv();
    private final OutputStream out;
    private final RowBlock header;

    Csv(List<SqlColumn> columns, OutputStream out) {
      this.out = out;
      header = RowBlock.of(Fragments.texts(columns.size()));
      for (int place = 0; place < columns.size(); place++) {
        header.columns().get(place).addText(columns.get(place).getName());
      }
    }

    @Override
    public void accept(RowBlock block) throws IOException {
      finish();
      csv.write(block, out);
    }

    @Override
    public void finish() throws IOException {
      csv.write(header, out);
      header.clear();
    }

    /** The quote is never closed. */
    @Override
    public void abandon(String reason) throws IOException {
      out.write(("\"" + reason.replace('"', '\'')).getBytes(UTF_8));
    }
  }

  /** Unlike the others, it takes typed blocks. */
  record Arrow(ArrowStream stream) implements AnswerPrinter {
    @Override
    public void accept(RowBlock block) throws IOException {
      var _ = stream.add(block);
    }

    @Override
    public void finish() throws IOException {
      stream.finish();
    }

    @Override
    public void abandon(String reason) throws IOException {
      stream.abandon(reason);
    }
  }

  /** An array, with an object on a line for each row. Numbers keep all their digits. */
  final class Json implements AnswerPrinter {
    private final List<SqlColumn> columns;
    private final Writer out;
    private boolean begun;

    Json(List<SqlColumn> columns, OutputStream out) {
      this.columns = columns;
      this.out = new BufferedWriter(new OutputStreamWriter(out, UTF_8));
    }

    @Override
    public void accept(RowBlock block) throws IOException {
      for (int row = 0; row < block.rows(); row++) {
        out.write(begun ? ",\n" : "[");
        begun = true;
        var object = new JsonWriter(out).beginObject();
        for (int place = 0; place < columns.size(); place++) {
          write(object, columns.get(place), block.columns().get(place), row);
        }
        object.endObject();
      }
    }

    @Override
    public void finish() throws IOException {
      out.write(begun ? "]\n" : "[]\n");
      out.flush();
    }

    /** JSON has no number for nan or inf, so those are text. */
    private static void write(JsonWriter object, SqlColumn column, BlockColumn values, int row)
        throws IOException {
      String text = values.text(row);
      object.name(column.getName());
      if (values.nulls[row] != 0) {
        object.nullValue();
      } else if (column.getType().getKind() == Kind.BOOLEAN) {
        object.jsonValue(text);
      } else if (isNumber(column) && Character.isDigit(text.charAt(text.length() - 1))) {
        object.value(new BigDecimal(text));
      } else {
        object.value(text);
      }
    }
  }
}
