package org.deskfarm.engine.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Field;
import org.deskfarm.api.Fields;
import org.deskfarm.api.GeneratorJob;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.TextField;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever its fields and its memory, a job gives the lines of a plain sort and group. */
class RandomJobsTest {
  /** Records of longs and strings. How each field's values are spread changes half way through. */
  public record Shape(long seed, List<Boolean> texts, int groupFields, int keyFields) {
    static Shape of(long seed) {
      var random = new SplittableRandom(seed);
      boolean withText = random.nextBoolean();
      List<Boolean> texts =
          IntStream.range(0, random.nextInt(1, 6))
              .mapToObj(_ -> withText && random.nextBoolean())
              .toList();
      int groupFields = random.nextInt(texts.size()) + 1;
      return new Shape(seed, texts, groupFields, random.nextInt(groupFields, texts.size() + 1));
    }

    List<List<Object>> records(int task) {
      var random = new SplittableRandom(seed * 100 + task);
      List<List<Object>> records = new ArrayList<>();
      for (int half = 0; half < 2; half++) {
        long[] spreads = random.longs(texts.size(), 0, 64).map(bits -> bits * bits / 64).toArray();
        String prefix = List.of("", "shared ", "shared start ", "other").get(random.nextInt(4));
        for (int row = random.nextInt(1 << random.nextInt(8, 15)); row > 0; row--) {
          List<Object> record = new ArrayList<>();
          for (int field = 0; field < texts.size(); field++) {
            long value =
                spreads[field] == 1 ? -7L * row : random.nextLong() >> (63 - spreads[field]);
            record.add(texts.get(field) ? prefix + Long.toString(value, 36) : value);
          }
          records.add(record);
        }
      }
      return records;
    }

    /** Some groups are read only in part, or not at all. */
    int mostRead(List<Object> key) {
      return new int[] {0, 1, 300, Integer.MAX_VALUE, Integer.MAX_VALUE}
          [Math.floorMod(key.hashCode(), 5)];
    }

    Comparator<List<Object>> order() {
      Comparator<List<Object>> order = (_, _) -> 0;
      for (int index = 0; index < texts.size(); index++) {
        int field = index;
        order =
            texts.get(field)
                ? order.thenComparing(record -> (String) record.get(field))
                : order.thenComparing(record -> (Long) record.get(field));
      }
      return order;
    }
  }

  public static final class Listing extends GeneratorJob implements IndependentKeys {
    private final List<Field> fields = new ArrayList<>();
    private Shape shape = Shape.of(0);

    @Override
    public void setUp() {
      shape = Shape.of(longParameter("seed", 0));
      for (int field = 0; field < shape.texts.size(); field++) {
        Fields role =
            field < shape.groupFields ? groupBy() : field < shape.keyFields ? sortBy() : value();
        fields.add(shape.texts.get(field) ? role.textField() : role.longField());
      }
    }

    @Override
    public void generate(int task, int tasks, Emitter out) {
      for (List<Object> record : shape.records(task)) {
        for (int field = 0; field < record.size(); field++) {
          if (record.get(field) instanceof String text) {
            out.set((TextField) fields.get(field), text);
          } else {
            out.set((LongField) fields.get(field), (Long) record.get(field));
          }
        }
        out.emit();
      }
    }

    @Override
    public void reduce(Group group, Output out) {
      List<Object> key = read(group, shape.groupFields);
      List<List<Object>> records = new ArrayList<>();
      while (records.size() < shape.mostRead(key) && group.next()) {
        records.add(read(group, fields.size()));
      }
      out.append(line(read(group, shape.groupFields), records)).endLine();
    }

    private List<Object> read(Group group, int count) {
      return fields.subList(0, count).stream()
          .<Object>map(
              field ->
                  field instanceof TextField text
                      ? group.get(text).toString()
                      : group.get((LongField) field))
          .toList();
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aJobGivesTheLinesOfAPlainSortAndGroup(int seed) throws Exception {
    var random = new SplittableRandom(-seed);
    Shape shape = Shape.of(seed);
    int maps = random.nextInt(1, 6);
    int reducers = List.of(1, 1, 3, 20).get(random.nextInt(4));
    Map<List<Object>, List<List<Object>>> groups = new LinkedHashMap<>();
    IntStream.range(0, maps)
        .mapToObj(shape::records)
        .flatMap(List::stream)
        .sorted(shape.order())
        .forEachOrdered(
            record ->
                groups
                    .computeIfAbsent(record.subList(0, shape.groupFields), _ -> new ArrayList<>())
                    .add(record));
    List<String> expected = new ArrayList<>();
    groups.forEach(
        (key, records) ->
            expected.add(line(key, records.stream().limit(shape.mostRead(key)).toList())));

    List<String> lines =
        LocalJob.of(Listing.class)
            .parameter("seed", Integer.toString(seed))
            .generators(maps)
            .reducers(reducers)
            .memory(List.of(100_000, 1_000_000, 64_000_000).get(random.nextInt(3)))
            .run()
            .lines();

    assertThat(reducers == 1 ? lines : lines.stream().sorted().toList())
        .isEqualTo(reducers == 1 ? expected : expected.stream().sorted().toList());
  }

  public static String line(List<Object> key, List<List<Object>> records) {
    var line = new StringJoiner(" ").add(key.toString());
    records.forEach(record -> line.add(record.toString()));
    return line.toString();
  }
}
