package org.deskfarm.engine.job;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.deskfarm.api.Column;
import org.deskfarm.api.CsvJob;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.JavaProgram;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;

/**
 * Runs a made-up job in a worker that has nothing to do yet, so that the JVM has compiled the
 * engine's loops by the time a real task comes. journal/cold-tasks.md has the measurements.
 */
public final class WarmUp {
  private static final int ROWS = 50_000;
  private static final int MAPS = 16;
  private static final int REDUCERS = 3;
  private static final int SERIAL_DIGITS = 10;

  private WarmUp() {}

  /** Takes a few seconds of CPU. Cancel the context to end it at once. */
  public static void run(Path parentFolder, TaskContext context) throws IOException {
    Program program =
        Program.newBuilder()
            .setJava(
                JavaProgram.newBuilder()
                    .setClassName(Totals.class.getName())
                    .setSelfContained(true))
            .setRecords(RecordKind.CSV_ROWS)
            .build();
    ClassLoader loader = WarmUp.class.getClassLoader();
    Path folder = Files.createTempDirectory(parentFolder, "warm-up");
    LocalWorkloads workloads = new LocalWorkloads(folder);
    try {
      workloads.put("warm-up", table(context), ChunkCutter.DEFAULT_CHUNK_SIZE);
      List<MapOutput> outputs = new ArrayList<>();
      for (int map = 0; map < MAPS; map++) {
        outputs.addAll(
            JavaTasks.run(workloads.maps(program, REDUCERS).getFirst(), loader, context)
                .getRunsList());
      }
      for (int partition = 0; partition < REDUCERS; partition++) {
        JavaTasks.run(workloads.reduce(program, REDUCERS, partition, outputs), loader, context);
      }
    } catch (TaskException e) {
      if (!context.cancelled()) {
        throw e;
      }
    } finally {
      Folders.delete(folder);
    }
  }

  /** Varied enough that the compiler sees each usual branch taken, and so keeps it. */
  private static ByteArrayInputStream table(TaskContext context) {
    SplittableRandom random = new SplittableRandom(1);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    var out =
        new Output() {
          @Override
          protected void deliver(byte[] from, int offset, int length) {
            bytes.write(from, offset, length);
            context.alive();
          }

          void end() {
            flush();
          }
        };
    List<String> notes = new ArrayList<>(Collections.nCopies(9, "a plain note from the café"));
    notes.addAll(List.of("", "a, b", "a \"b\"", "a\nb"));
    out.append("key,day,id,amount,note,serial").endLine();
    for (int row = 0; row < ROWS; row++) {
      long key = new SplittableRandom(random.nextInt(1 << random.nextInt(20))).nextLong() >>> 24;
      out.append(key).comma().append(LocalDate.ofEpochDay(random.nextInt(20_000))).comma();
      out.append(random.nextLong(1L << 30) >> random.nextInt(30)).comma();
      out.append(random.nextInt() >> random.nextInt(32)).comma();
      out.appendCsv(notes.get(random.nextInt(notes.size()))).comma();
      out.append('S').appendPadded(key >>> 8, SERIAL_DIGITS).endLine();
    }
    out.end();
    return new ByteArrayInputStream(bytes.toByteArray());
  }

  /** Public only because jobs must be. */
  public static final class Totals extends CsvJob {
    private static final Column KEY = Column.named("key");
    private static final Column DAY = Column.named("day");
    private static final Column ID = Column.named("id");
    private static final Column AMOUNT = Column.named("amount");
    private static final Column NOTE = Column.named("note");
    private static final Serial SERIAL = Serial.of(Column.named("serial"), "S", SERIAL_DIGITS);

    private final LongField key = groupBy().longField();
    private final LongField year = groupBy().longField();
    private final LongField id = sortBy().longField();
    private final LongField day = value().longField();
    private final LongField amount = value().longField();
    private final LongField serial = value().longField();
    private final LongField noteLength = value().longField();

    @Override
    public void map(Row row, Emitter out) {
      out.set(key, row.getLong(KEY))
          .set(year, row.getYear(DAY))
          .set(id, row.getLong(ID))
          .set(day, row.getEpochDay(DAY))
          .set(amount, row.getLong(AMOUNT))
          .set(serial, row.getLong(SERIAL))
          .set(noteLength, row.getText(NOTE).length())
          .emit();
    }

    @Override
    public void reduce(Group group, Output out) {
      long total = 0;
      while (group.next()) {
        total += group.get(amount);
      }
      out.append(group.get(key)).comma().append(group.get(year)).comma().append(total).comma();
      out.append('S').appendPadded(group.get(key) >>> 8, SERIAL_DIGITS).endLine();
    }
  }
}
