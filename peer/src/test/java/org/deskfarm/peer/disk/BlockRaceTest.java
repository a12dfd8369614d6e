package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.deskfarm.core.transfer.ReedSolomon;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Term;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group of three chunks and three blocks of parity, each on the peer of its own number. */
class BlockRaceTest extends OfficeTest {
  private static final int WIDTH = 3;

  private final List<Term> blocks = new ArrayList<>();
  private Sample lost;

  @BeforeEach
  void storeAGroupAndLoseItsFirstChunk() throws Exception {
    open("aaabbbaaa");
    List<Sample> chunks =
        List.of(Sample.of(7, 1_500_000), Sample.of(7, 2_000_000), Sample.of(7, 300_001));
    for (Sample chunk : chunks) {
      office.putOn(chunk, blocks.size(), 7, 8);
      addBlock(chunk.ref());
    }
    while (blocks.size() < 2 * WIDTH) {
      int block = blocks.size();
      var parity = chunks.get(1).ref().toBuilder().setId(ObjectIds.first(2) + block);
      peer(block)
          .acquire(
              Acquire.newBuilder()
                  .setObject(parity)
                  .setParity(true)
                  .setRecipe(recipe(block, 0, 1, 2)));
      addBlock(peer(block).nextEvent().getAcquired());
    }
    lost = chunks.getFirst();
    for (int holder : new int[] {0, 7, 8}) {
      peer(holder).close();
    }
    office.recipes.put(
        lost.id(), recipe(0, 1, 2, 3).addSpares(blocks.get(4)).addSpares(blocks.get(5)).build());
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "3, 1", "2, 5", "4, 3", "5, 4"})
  void neitherASourceThatHangsNorOneThatHasGoneIsWaitedFor(int hung, int gone) throws Exception {
    var hang = new CountDownLatch(1);
    peer(hung).mayServe = hang;
    peer(gone).close();

    lost.assertInFiles(office.fetch(peer(6), List.of(lost.piece(1))), 1);

    hang.countDown();
    assertThat(peer(6).fileOf(lost.id())).hasBinaryContent(lost.array());
  }

  @Test
  void theReadersOwnBlockCountsThoughItIsShorter() throws Exception {
    peer(4).close();
    peer(5).close();

    lost.assertInFiles(office.fetch(peer(2), List.of(lost.piece(1))), 1);
  }

  @Test
  void aDamagedBlockIsDoneWithout() throws Exception {
    peer(3).rot(blocks.get(3).getObject().getId(), 700_000);
    peer(5).close();

    lost.assertInFiles(office.fetch(peer(6), List.of(lost.piece(1))), 1);
  }

  @Test
  void aBlockWhoseHolderHasGoneComesFromItsNextHolder() throws Exception {
    Recipe.Builder recipe = recipe(0, 1, 2, 3).addSpares(blocks.get(4)).addSpares(blocks.get(5));
    // It has gone, and is tried first as the only holder on the reader's floor.
    recipe.getTermsBuilder(2).addHolders(0, peer(8).contact);
    office.recipes.put(lost.id(), recipe.build());
    peer(4).close();
    peer(5).close();

    lost.assertInFiles(office.fetch(peer(6), List.of(lost.piece(1))), 1);

    assertThat(peer(1).callers).filteredOn(peer(6).contact.getName()::equals).hasSize(1);
  }

  @Test
  void tooFewBlocksRebuildNothing() throws Exception {
    for (int holder : new int[] {1, 3, 5}) {
      peer(holder).close();
    }

    assertThat(office.fetch(peer(6), List.of(lost.piece(1))).missing()).containsExactly(lost.id());
    assertThat(peer(6).inventory()).isEmpty();
  }

  private void addBlock(ObjectRef object) {
    int block = blocks.size();
    blocks.add(
        Term.newBuilder()
            .setObject(object)
            .setBlock(block)
            .addHolders(peer(block).contact)
            .build());
  }

  private Recipe.Builder recipe(int wanted, int... sources) {
    int[] coefficients = ReedSolomon.coefficients(sources, wanted);
    var recipe = Recipe.newBuilder().setBlock(wanted);
    for (int i = 0; i < sources.length; i++) {
      recipe.addTerms(blocks.get(sources[i]).toBuilder().setCoefficient(coefficients[i]));
    }
    return recipe;
  }
}
