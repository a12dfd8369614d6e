package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded runs in which PCs are restored from backups, and the office is recovered at any moment.
 */
class RestoresTest {
  private final Map<Pc, List<VirtualSeatDisk>> backups = new HashMap<>();

  /** Each put has a new client, which has seen nothing, and whose id marks it on the disks. */
  private final Set<Long> puts = new TreeSet<>();

  private Office office;
  private RandomGenerator random;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("restores", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onePcRestoredFromFilesCausesNoWrongAnswerWhoeverElseIsOff(long seed) {
    open(seed);
    for (int night = 0; night < 5; night++) {
      backUp(VirtualSeatDisk::fileCopy);
      some().forEach(Pc::cutPower);
      put();
      office.pcs.forEach(Pc::cutPower);
      restore(office.pcs.get(random.nextInt(office.size())));
      some().forEach(Pc::start);
      office.timeline.runFor(random.nextLong(10_000));
      put();
      mend();
    }
    assertThat(office.leader().tally.callers()).containsAll(puts);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onlyARestoreItselfCanEraseAnAcknowledgedPut(long seed) {
    open(seed);
    backUp(VirtualSeatDisk::image);
    for (int step = 0; step < 25; step++) {
      // A second history may lack what the first acknowledged.
      office.acknowledged = 0;
      switch (random.nextInt(9)) {
        case 0 -> backUp(random.nextBoolean() ? VirtualSeatDisk::image : VirtualSeatDisk::fileCopy);
        case 1 -> some().forEach(Pc::cutPower);
        case 2, 3 -> some().forEach(Pc::start);
        case 4 -> {
          List<Pc> restored = some();
          (random.nextBoolean() ? office.pcs : restored).forEach(Pc::cutPower);
          restored.forEach(this::restore);
          puts.removeIf(put -> !onSomeDisk(put));
          restored.forEach(Pc::start);
        }
        case 5 -> recover();
        default -> put();
      }
      office.timeline.runFor(random.nextLong(6_000));
      assertThat(puts).as("after step %d", step).allMatch(this::onSomeDisk);
    }
    office.acknowledged = 0;
    mend();
    assertThat(puts).allMatch(this::onSomeDisk);
  }

  private void open(long seed) {
    random = new SplittableRandom(seed);
    int desktops = List.of(1, 3, 3, 4, 5, 7, 10).get(random.nextInt(7));
    office = new Office(seed, desktops, desktops == 1 ? 3 : random.nextInt(4));
    office.timeline.runFor(2_000);
    put();
  }

  private List<Pc> some() {
    double share = random.nextDouble();
    return office.pcs.stream().filter(_ -> random.nextDouble() < share).toList();
  }

  private void backUp(UnaryOperator<VirtualSeatDisk> how) {
    office.pcs.forEach(
        pc -> backups.computeIfAbsent(pc, _ -> new ArrayList<>()).add(how.apply(pc.disk)));
  }

  private void restore(Pc pc) {
    List<VirtualSeatDisk> own = backups.get(pc);
    pc.disk = own.get(random.nextInt(own.size())).image();
  }

  private boolean put() {
    Client client = office.client();
    boolean acknowledged = client.put(8_000);
    if (acknowledged) {
      puts.add(client.id);
    }
    client.loop.kill();
    return acknowledged;
  }

  /** As an administrator would, who takes any history if there are several. */
  private void recover() {
    Client admin = office.admin();
    if (admin.survey().leader() == null) {
      Survey survey = admin.await(admin.recovery::freeze);
      List<Survey.Source> branches = survey.branches();
      if (survey.leader() == null && !branches.isEmpty()) {
        Survey.Source source = survey.best().orElse(branches.get(random.nextInt(branches.size())));
        survey.founder(source).ifPresent(_ -> admin.refound(survey, source));
      }
    }
    admin.loop.kill();
  }

  /** With every PC on, the office must work, after one recovery at most. */
  private void mend() {
    office.pcs.forEach(Pc::start);
    office.timeline.runFor(45_000);
    recover();
    office.timeline.runFor(3_000);
    assertThat(put()).as("a put with every PC on").isTrue();
  }

  /** A snapshot has the client's id with its high byte first, and a record with its low byte. */
  private boolean onSomeDisk(long put) {
    return LongStream.of(put, Long.reverseBytes(put))
        .mapToObj(
            id ->
                new String(
                    ByteBuffer.allocate(Long.BYTES).putLong(id).array(),
                    StandardCharsets.ISO_8859_1))
        .anyMatch(
            mark ->
                office.pcs.stream()
                    .flatMap(pc -> pc.disk.bytes())
                    .anyMatch(bytes -> bytes.toString(StandardCharsets.ISO_8859_1).contains(mark)));
  }
}
