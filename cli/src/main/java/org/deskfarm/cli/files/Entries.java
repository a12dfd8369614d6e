package org.deskfarm.cli.files;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.format.wire.Entry;

/** A listing of a folder or of the trash. */
final class Entries {
  private Entries() {}

  static JsonArray json(List<Entry> entries) {
    return JsonOption.array(entries, Entries::json);
  }

  private static JsonObject json(Entry entry) {
    var json = new JsonObject();
    json.addProperty("name", entry.getPath().substring(entry.getPath().lastIndexOf('/') + 1));
    json.addProperty("path", entry.getPath());
    json.addProperty("type", type(entry));
    json.addProperty("size", entry.getClosed() ? null : entry.getSize());
    json.addProperty("owner", entry.getOwner());
    json.addProperty("created", Instant.ofEpochMilli(entry.getCreatedMillis()).toString());
    if (entry.getExpiresMillis() != 0) {
      json.addProperty("expires", Instant.ofEpochMilli(entry.getExpiresMillis()).toString());
    }
    return json;
  }

  static TextTable table(List<Entry> entries) {
    return table(entries, entry -> Units.date(entry.getCreatedMillis()));
  }

  static TextTable trashTable(List<Entry> entries) {
    return table(
        entries,
        entry ->
            entry.getExpiresMillis() == 0
                ? "held after a recovery"
                : "kept until " + Units.date(entry.getExpiresMillis()));
  }

  private static TextTable table(List<Entry> entries, Function<Entry, String> when) {
    var table = new TextTable("lrlll");
    for (Entry entry : entries) {
      String date = when.apply(entry);
      table.row(
          type(entry),
          entry.getClosed() ? "private" : Units.bytes(entry.getSize()),
          entry.getOwner(),
          date,
          entry.getPath());
    }
    return table;
  }

  private static String type(Entry entry) {
    if (entry.getTable()) {
      return entry.getView() ? "view" : "table";
    }
    return entry.getFolder() ? "folder" : entry.getKeptState() ? "state" : "file";
  }
}
