package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.SectionReader;
import org.deskfarm.format.parity.Galois;
import org.deskfarm.format.parity.Signature;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.Term;
import org.deskfarm.transfer.Fetched;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Peers 0 to 2 hold the chunk that is lost, 3 and 4 are on floor a, and 5 to 8 on floor b. */
class ParityTest extends OfficeTest {
  private final List<Sample> group = new ArrayList<>();
  private final Recipe.Builder sum = Recipe.newBuilder();
  private final long parityId = ObjectIds.first(2);
  private Sample lost;
  private ObjectRef parity;

  @BeforeEach
  void storeAGroupWithItsParity() throws Exception {
    open("aaaaabbbb");
    int[][] holders = {{0, 1, 2}, {4, 0, 1}, {5, 6, 0}, {6, 7, 1}, {7, 8, 2}, {8, 5, 0}};
    int[] sizes = {600_000, 900_000, 10, 262_144, 700_001, 0};
    for (int i = 0; i < holders.length; i++) {
      group.add(Sample.of(7, sizes[i]));
      office.putOn(group.get(i), holders[i]);
      sum.addTerms(term(group.get(i).ref(), 2 + 37 * i, holders[i]));
    }
    lost = group.getFirst();
    peer(8).acquire(parityOrder());
    parity = peer(8).nextEvent().getAcquired();

    int inverse = Galois.inverse(sum.getTerms(0).getCoefficient());
    Recipe.Builder recipe = Recipe.newBuilder().addTerms(term(parity, inverse, 8));
    for (int i = 1; i < holders.length; i++) {
      int coefficient = Galois.multiply(inverse, sum.getTerms(i).getCoefficient());
      int[] present = IntStream.of(holders[i]).filter(holder -> holder > 2).toArray();
      recipe.addTerms(term(group.get(i).ref(), coefficient, present));
    }
    office.recipes.put(lost.id(), recipe.build());
    for (int holder = 0; holder < 3; holder++) {
      peer(holder).close();
    }
    office.peers.forEach(peer -> peer.callers.clear());
  }

  @Test
  void aCheckReadsTheParityThatAChunkRestsOn() throws Exception {
    peer(8).volume.failingReads.set(Integer.MAX_VALUE);

    assertThat(office.client.checkCopiesOrParity(List.of(lost.id())).damaged())
        .anyMatch(copy -> copy.object() == parityId);
  }

  @Test
  void theSignatureOfParityIsTheSumOfItsChunksSignatures() throws Exception {
    long[] signatures = new long[group.size()];
    for (int i = 0; i < signatures.length; i++) {
      var signature = new Signature();
      signature.update(ByteBuffer.wrap(group.get(i).array()));
      signatures[i] = signature.value();
    }
    int[] coefficients = sum.getTermsList().stream().mapToInt(Term::getCoefficient).toArray();

    peer(8).storage.execute(StoreOrder.newBuilder().setVerify(parityId).build());

    assertThat(peer(8).nextEvent().getSignature())
        .isNotZero()
        .isEqualTo(Signature.ofSum(coefficients, signatures));
  }

  @Test
  void parityIsTheSumOfItsGroupAndCanBeCopied() throws Exception {
    peer(3).acquire(Acquire.newBuilder().setObject(parity).addSources(peer(8).contact));

    assertThat(peer(3).nextEvent().getAcquired()).isEqualTo(parity);
    assertThat(payload(3, parityId))
        .isEqualTo(weighted(sum.getTermsList().stream().map(Term::getCoefficient).toList()));
  }

  @Test
  void aPeerRebuildsWithOneStreamFromTheOtherFloorAndKeepsTheResult() throws Exception {
    lost.assertInFiles(office.fetch(peer(3), List.of(lost.piece(1))), 1);

    assertThat(peer(3).nextEvent().getAcquired()).isEqualTo(lost.ref());
    assertThat(peer(3).fileOf(lost.id())).hasBinaryContent(lost.array());
    assertThat(office.peers.subList(5, 9).stream().flatMap(peer -> peer.callers.stream()))
        .containsOnlyOnce("3")
        .doesNotContain("4");
  }

  @Test
  void aClientRebuildsPastADamagedTermAndAHolderThatLeft() throws Exception {
    peer(5).rot(group.get(2).id(), 40);
    peer(7).close();

    lost.assertInMemory(office.get(lost.piece(1)), 1);
  }

  @Test
  void aRebuildCarriesOnWithOtherParityWhenItsSourceLeavesHalfway() throws Exception {
    Sample large = Sample.of(7, 20_000_000);
    Sample partner = Sample.of(7, 15_000_000);
    office.putOn(large, 3, 6, 7);
    office.putOn(partner, 5, 6, 7);
    List<Recipe> recipes = new ArrayList<>();
    for (int holder : new int[] {4, 8}) {
      Recipe others =
          Recipe.newBuilder()
              .addTerms(term(partner.ref(), holder, 5))
              .addTerms(term(group.get(2).ref(), 3, 5))
              .build();
      peer(holder)
          .acquire(
              parityOrder()
                  .setObject(large.ref().toBuilder().setId(parityId + holder))
                  .setRecipe(others.toBuilder().addTerms(term(large.ref(), 1, 3))));
      recipes.add(
          others.toBuilder()
              .addTerms(term(peer(holder).nextEvent().getAcquired(), 1, holder))
              .build());
    }
    for (int holder : new int[] {3, 6, 7}) {
      peer(holder).close();
    }
    office.recipes.put(large.id(), recipes.getFirst());
    var rebuiltBytes = new AtomicLong();
    long half = large.ref().getSize() / 2;

    Fetched<ByteBuffer> fetched =
        office.client.fetchToMemory(
            List.of(large.piece(1)),
            Locations.getDefaultInstance(),
            bytes -> {
              if (rebuiltBytes.getAndAdd(bytes) < half && rebuiltBytes.get() >= half) {
                office.recipes.put(large.id(), recipes.getLast());
                assertThatCode(peer(4)::close).doesNotThrowAnyException();
              }
            });

    large.assertInMemory(fetched, 1);
    assertThat(peer(8).callers).as("readers of the other parity").isNotEmpty();
    assertThat(rebuiltBytes).hasValue(large.ref().getSize());
  }

  @Test
  void andWithAThirdIfTheSecondProvesToBeLost() throws Exception {
    Sample alone = Sample.of(7, 1_000);
    office.putOn(alone, 3, 6, 7);
    for (int holder : new int[] {4, 5, 8}) {
      peer(holder)
          .acquire(
              parityOrder()
                  .setObject(alone.ref().toBuilder().setId(parityId + holder))
                  .setRecipe(Recipe.newBuilder().addTerms(term(alone.ref(), 1, 3))));
      office.spareRecipes.add(
          Recipe.newBuilder()
              .addTerms(term(peer(holder).nextEvent().getAcquired(), 1, holder))
              .build());
    }
    office.recipes.put(alone.id(), office.spareRecipes.getFirst());
    for (int holder : new int[] {3, 6, 7, 4}) {
      peer(holder).close();
    }
    Files.delete(peer(5).fileOf(parityId + 5));

    alone.assertInMemory(office.get(alone.piece(1)), 1);
  }

  @Test
  void anOrderFallsBackFromSourcesToTheRecipe() throws Exception {
    Recipe recipe = office.recipes.get(lost.id());

    peer(6)
        .acquire(
            Acquire.newBuilder()
                .setObject(lost.ref())
                .addSources(peer(0).contact)
                .setRecipe(recipe));

    assertThat(peer(6).nextEvent().getAcquired()).isEqualTo(lost.ref());
  }

  @Test
  void damagedParityRebuildsNothing() throws Exception {
    peer(8).rot(parityId, 300_000);

    assertThat(office.get(lost.piece(1)).missing()).containsExactly(lost.id());
    assertThat(peer(8).nextEvent().getDamaged()).isEqualTo(parityId);
  }

  @Test
  void aWrongRecipeRebuildsNothing() throws Exception {
    office.recipes.compute(lost.id(), (_, recipe) -> recipe.toBuilder().removeTerms(2).build());

    assertThat(office.fetch(peer(3), List.of(lost.piece(1))).missing()).containsExactly(lost.id());
    assertThat(peer(3).inventory()).isEmpty();
  }

  @Test
  void parityIsNeverMadeFromATermThatRottedInItsLastByte() throws Exception {
    peer(4).rot(group.get(1).id(), -1);
    sum.setTerms(0, term(parity, 1, 8));

    peer(3).acquire(parityOrder().setObject(parity.toBuilder().setId(parityId + 1).setSize(1000)));

    assertThat(peer(3).nextEvent().getAcquireFailed()).isEqualTo(parityId + 1);
    assertThat(peer(4).nextEvent().getDamaged()).isEqualTo(group.get(1).id());
  }

  @Test
  void oneReadingGivesOtherPeersTheirParityEvenIfOneOfThemHasLeft() throws Exception {
    Acquire.Builder order = withDeliveries(0, 4);

    peer(3).acquire(order);

    assertThat(peer(3).nextEvent().getAcquired().getId()).isEqualTo(parityId + 1);
    assertThat(peer(4).nextEvent().getAcquired().getId()).isEqualTo(parityId + 3);
    assertThat(payload(3, parityId + 1))
        .isEqualTo(
            weighted(order.getRecipe().getTermsList().stream().map(Term::getCoefficient).toList()));
    assertThat(payload(4, parityId + 3))
        .isEqualTo(weighted(order.getDeliveries(1).getCoefficientsList()));
  }

  @Test
  void noParityIsDeliveredFromATermThatRottedInItsLastByte() throws Exception {
    peer(4).rot(group.get(1).id(), -1);

    peer(3).acquire(withDeliveries(5));

    assertThat(peer(3).nextEvent().getAcquireFailed()).isEqualTo(parityId + 1);
    assertThat(peer(5).inventory()).doesNotContain(parityId + 2);
  }

  /** An order for parity over all chunks but the lost one. */
  private Acquire.Builder withDeliveries(int... targets) {
    Acquire.Builder order = parityOrder().setRecipe(sum.clone().removeTerms(0));
    order.getObjectBuilder().setId(parityId + 1);
    for (int i = 0; i < targets.length; i++) {
      order
          .addDeliveriesBuilder()
          .setObject(parityId + 2 + i)
          .setTarget(peer(targets[i]).contact)
          .addAllCoefficients(List.of(1, 255, 7 + i, 90, 3));
    }
    return order;
  }

  /** The sum of the group's last chunks, one for each coefficient. */
  private byte[] weighted(List<Integer> coefficients) {
    byte[] expected = new byte[(int) group.get(1).ref().getSize()];
    for (int i = 0; i < coefficients.size(); i++) {
      byte[] term = group.get(group.size() - coefficients.size() + i).array();
      for (int at = 0; at < term.length; at++) {
        expected[at] ^= (byte) Galois.multiply(coefficients.get(i), term[at] & 0xff);
      }
    }
    return expected;
  }

  private byte[] payload(int holder, long id) throws IOException {
    var file = ByteSource.of(ByteBuffer.wrap(Files.readAllBytes(peer(holder).fileOf(id))));
    return SectionReader.ofObject(id, null, 0, file, parity.getSize()).readAll();
  }

  private Acquire.Builder parityOrder() {
    var object = ObjectRef.newBuilder().setId(parityId).setSize(group.get(1).ref().getSize());
    return Acquire.newBuilder().setObject(object).setParity(true).setRecipe(sum);
  }

  private Term term(ObjectRef object, int coefficient, int... holders) {
    Term.Builder term = Term.newBuilder().setObject(object).setCoefficient(coefficient);
    IntStream.of(holders).forEach(holder -> term.addHolders(peer(holder).contact));
    return term.build();
  }
}
