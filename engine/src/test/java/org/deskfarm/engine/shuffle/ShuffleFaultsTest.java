package org.deskfarm.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A missing or damaged file fails the attempt, and is named. */
class ShuffleFaultsTest extends ShuffleFixture {
  @Test
  void aKeyOutsideTheRangeNamesItsRun() throws IOException {
    TaskOutput map = map(numbered(100, 100));
    Workload.Builder reduce = reduceOf(0, List.of(map)).toBuilder();
    reduce.getTaskBuilder().getReduceBuilder().setTo(ByteString.copyFromUtf8("key 5"));
    try (var reader = new ShuffleReader(layout, reduce.build(), new TaskContext(AMPLE))) {
      assertThatThrownBy(() -> readAll(reader.open()))
          .hasMessageContaining("outside its range")
          .isInstanceOfSatisfying(
              TaskException.class,
              e ->
                  assertThat(e.failure().getDamagedObject())
                      .isEqualTo(map.getRuns(0).getObject().getId()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSpillThatIsEmptiedOrCutShortFailsTheAttempt(boolean emptied) throws IOException {
    List<TaskOutput> maps = new ArrayList<>();
    for (int map = 0; map < 12; map++) {
      maps.add(map(numbered(50_000, 50_000 + map)));
    }
    Workload workload = reduceOf(0, maps);
    try (var reader = new ShuffleReader(layout, workload, new TaskContext(700_000))) {
      RecordCursor cursor = reader.open();
      try (Stream<Path> spills = Files.list(Path.of(workload.getScratch()))) {
        for (Path spill : spills.toList()) {
          truncate(spill, emptied ? 0 : Files.size(spill) / 2);
        }
      }
      assertThatThrownBy(() -> readAll(cursor))
          .isInstanceOfSatisfying(TaskException.class, e -> assertDamage(e.failure(), 0));
    }
  }

  /** Pieces and spills are opened by the same code, and an open file outlives its name. */
  @Test
  void aPieceThatIsGoneIsNotTakenAsEmpty() throws IOException {
    Workload workload = reduceOf(0, List.of(map(numbered(10, 10)), map(numbered(20, 20))));
    Extent piece = workload.getExtents(1);
    Files.delete(Path.of(piece.getFile()));
    try (var reader = new ShuffleReader(layout, workload, new TaskContext(AMPLE))) {
      assertThatThrownBy(() -> readAll(reader.open()))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertDamage(e.failure(), piece.getObject()));
    }
  }

  @Test
  void aFailedRunFailsTheMapEvenIfTheJobSwallowsIt() throws IOException {
    Workload workload = mapOf(0).build();
    Path scratch = Path.of(workload.getScratch());
    var writer = ShuffleWriter.plain(layout, workload, new TaskContext(100_000));
    Files.delete(scratch);
    assertThatThrownBy(() -> numbered(20_000, 100).forEach(r -> emit(r, writer.sink())))
        .isInstanceOf(TaskException.class);
    Files.createDirectory(scratch);
    assertThatThrownBy(() -> writer.finish(0))
        .isInstanceOfSatisfying(
            TaskException.class, e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.HOST));
  }

  @Test
  void aDamagedPieceIsNamedAndGivesNoDigest() throws IOException {
    List<TaskOutput> maps = List.of(map(numbered(10, 10)), map(numbered(200_000, 200_000)));
    Workload workload = reduceOf(0, maps);
    Extent piece = workload.getExtents(1);
    truncate(Path.of(piece.getFile()), piece.getPosition() + piece.getLength() - 1);
    try (ShuffleReader reader = new ShuffleReader(layout, workload, new TaskContext(AMPLE))) {
      RecordCursor cursor = reader.open();
      assertThatThrownBy(() -> readAll(cursor))
          .isInstanceOfSatisfying(
              TaskException.class, e -> assertDamage(e.failure(), piece.getObject()));
      assertThatThrownBy(cursor::next).isInstanceOf(TaskException.class);
      assertThatThrownBy(() -> reader.report(TaskOutput.newBuilder()))
          .isInstanceOf(TaskException.class);
    }
  }

  private static void assertDamage(TaskFailure failure, long object) {
    assertThat(failure.getBlame()).isEqualTo(Blame.NOBODY);
    assertThat(failure.getDamagedObject()).isEqualTo(object);
  }

  private static void truncate(Path file, long size) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(size);
    }
  }
}
