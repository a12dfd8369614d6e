package org.deskfarm.engine.input.parquet;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * What pandas, R, Polars and Spark note in a Parquet footer about columns that its own types can't
 * say.
 */
final class FrameTypes {
  private static final int CONTINUATION = -1;

  /** Offsets, and the names that Java leaves out of its copy of the zone database. */
  private static final Pattern OTHER_ZONES =
      Pattern.compile("[+-]\\d\\d(:?\\d\\d)?|Z|[EMH]ST|GMT[+-]0");

  private final Map<String, String> zones = new HashMap<>();
  private final Map<String, String> foreignTypes = new HashMap<>();

  private final Set<String> categorical = new HashSet<>();
  private final List<RangeIndex> indexes = new ArrayList<>();

  private final boolean hasOlderCalendar;
  private final boolean hasOlderInt96;

  FrameTypes(Map<String, String> notes) {
    String spark = notes.getOrDefault("org.apache.spark.version", "");
    hasOlderCalendar =
        notes.containsKey("org.apache.spark.legacyDateTime") || spark.startsWith("2.");
    hasOlderInt96 =
        hasOlderCalendar
            || notes.containsKey("org.apache.spark.legacyINT96")
            || spark.startsWith("3.0.");
    String arrow = notes.get("ARROW:schema");
    String pandas = notes.get("pandas");
    if (arrow != null) {
      readArrow(ByteBuffer.wrap(Base64.getDecoder().decode(arrow)).order(ByteOrder.LITTLE_ENDIAN));
    }
    if (pandas != null && JsonParser.parseString(pandas) instanceof JsonObject frame) {
      // Arrow's note is the truer, since pandas's outlives changes to the table.
      if (arrow == null) {
        frame.getAsJsonArray("columns").forEach(column -> readPandas(column.getAsJsonObject()));
      }
      if (frame.get("index_columns") instanceof JsonArray indexes) {
        indexes.forEach(this::readIndex);
      }
    }
  }

  /** The named indexes that pandas has kept only in its note, since they are evenly spaced. */
  List<RangeIndex> indexes() {
    return indexes;
  }

  /** Whether fastparquet wrote it from categories, by whose order it takes least and greatest. */
  boolean isCategorical(String column) {
    return categorical.contains(column);
  }

  /**
   * Whether Spark wrote it in the Julian calendar and with Java's older zones, as it did before its
   * third version and still does on request.
   */
  boolean hasOlderCalendar(boolean int96) {
    return int96 ? hasOlderInt96 : hasOlderCalendar;
  }

  boolean hasZone(String column) {
    return zones.containsKey(column);
  }

  /**
   * The zone in which a column's instants were written down.
   *
   * @throws DateTimeException unless it is named as Arrow says: by the zone database, or as +HH:MM.
   *     Java would also take CST and GMT-2, which mean something else to R.
   */
  ZoneId zone(String column) {
    String zone = zones.get(column);
    if (zone == null) {
      return ZoneOffset.UTC;
    } else if (!OTHER_ZONES.matcher(zone).matches()
        && !ZoneRulesProvider.getAvailableZoneIds().contains(zone)) {
      throw new DateTimeException(zone);
    }
    return ZoneId.of(zone, ZoneId.SHORT_IDS);
  }

  /** The name of a column's type, if its stored numbers or bytes mean nothing without it. */
  @Nullable String foreignType(String column) {
    return foreignTypes.get(column);
  }

  private void readArrow(ByteBuffer message) {
    message.position(message.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(message).header(new Schema());
    for (int place = 0; place < schema.fieldsLength(); place++) {
      Field field = schema.fields(place);
      String name = String.valueOf(field.name());
      if (field.typeType() == Type.Duration) {
        foreignTypes.put(name, "duration");
      } else if (field.typeType() == Type.Int
          && ((Int) field.type(new Int())).bitWidth() > Long.SIZE) {
        foreignTypes.put(name, "128-bit integer");
      } else if (field.typeType() == Type.Timestamp) {
        String zone = ((Timestamp) field.type(new Timestamp())).timezone();
        if (zone != null && !zone.isEmpty()) {
          zones.put(name, zone);
        }
      }
      for (int note = 0; note < field.customMetadataLength(); note++) {
        if ("pandas.period".equals(field.customMetadata(note).value())) {
          foreignTypes.put(name, "period");
        }
      }
    }
  }

  private void readPandas(JsonObject column) {
    JsonElement name = column.has("field_name") ? column.get("field_name") : column.get("name");
    JsonElement details = column.get("metadata");
    if (name.isJsonPrimitive()
        && details instanceof JsonObject more
        && more.get("timezone") instanceof JsonPrimitive zone) {
      zones.put(name.getAsString(), zone.getAsString());
    }
    if (name.isJsonPrimitive()
        && new JsonPrimitive("categorical").equals(column.get("pandas_type"))) {
      categorical.add(name.getAsString());
    }
    String type = String.valueOf(column.get("numpy_type"));
    if (name.isJsonPrimitive() && type.startsWith("\"period")) {
      foreignTypes.put(name.getAsString(), "period");
    } else if (name.isJsonPrimitive() && type.startsWith("\"timedelta")) {
      foreignTypes.put(name.getAsString(), "duration");
    }
  }

  private void readIndex(JsonElement entry) {
    if (entry instanceof JsonObject index
        && index.get("name") instanceof JsonPrimitive name
        && index.get("start") instanceof JsonPrimitive start
        && index.get("stop") instanceof JsonPrimitive stop
        && index.get("step") instanceof JsonPrimitive step) {
      indexes.add(
          new RangeIndex(
              name.getAsString(), start.getAsLong(), stop.getAsLong(), step.getAsLong()));
    }
  }
}
