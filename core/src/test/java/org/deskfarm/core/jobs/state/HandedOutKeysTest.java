package org.deskfarm.core.jobs.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Reads;
import org.deskfarm.format.object.ByteSource;
import org.deskfarm.format.object.DamagedObjectException;
import org.deskfarm.format.object.Enclosures;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.format.wire.Split;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Any member can fetch a sealed object, so only its key keeps a closed file from them. */
final class HandedOutKeysTest extends OnAJobLog {
  private static final List<String> FILES = List.of("large", "other", "small", "neighbour");

  private static final int SECOND_START = 100;

  @BeforeEach
  void putClaims() {
    putClaims(true);
  }

  /** One put. Its last two files share an object. */
  private void putClaims(boolean enclosed) {
    var add = AddChunks.newBuilder().setLease(begin(ANN, "/claims"));
    var commit = StoreRecord.newBuilder();
    for (int file = 0; file < FILES.size(); file++) {
      Chunk.Builder chunk =
          addChunk(add, Math.min(file, 2))
              .setOffset(0)
              .setLength(1)
              .setEnclosed(enclosed && file >= 2)
              .setBodyStart(file / 3 * SECOND_START);
      add.getChunksBuilder(file).setFile(file);
      commit
          .getCommitPutBuilder()
          .setLease(add.getLease())
          .addFilesBuilder()
          .setName(FILES.get(file))
          .setSize(chunk.getLength());
    }
    store(ANN, StoreRecord.newBuilder().setAddChunks(add));
    store(ANN, commit);
  }

  @Test
  void aReadersKeysOpenNoOtherFileOfThePut() throws IOException {
    assertThat(openedByReaderOf("large")).containsExactly("large");
  }

  @Test
  void aCheckOfFilesGetsNoKey() {
    var check = OpenFiles.newBuilder().setPath("/claims/large").setKeptStates(true).build();
    Manifest given =
        Reads.open(check, catalogue.names, ANN).next().getOpened().getFiles(0).getManifest();
    assertThat(given.getKey().concat(given.getChunks(0).getKey())).isEmpty();
  }

  @Test
  void aTasksKeysOpenNoOtherFileOfThePut() throws IOException {
    shareWithEveryone("/claims/large");
    long job = submit(BOB, job("/claims/large", "/out"));
    Split split =
        jobs.running().stream()
            .filter(each -> each.id() == job)
            .findFirst()
            .orElseThrow()
            .task(1, TaskName.newBuilder().addSplits(0).build())
            .getMap()
            .getSplits(0);
    assertThat(openedBy(split.getKey(), split.getChunks(0))).containsExactly("large");
  }

  @Test
  void aSmallFilesKeyOpensNoNeighbour() throws IOException {
    assertThat(openedByReaderOf("small")).containsExactly("small");
    assertThat(openedByReaderOf("neighbour")).containsExactly("neighbour");
  }

  @Test
  @KnownBug(
      slug = "old_small_files_share_a_key",
      rank = Rank.SECURITY,
      summary =
          "Whoever may read a small file that was stored before 0.5.0 could, with a client of their"
              + " own, read its closed neighbours, until `put --replace` stores them again.",
      failsWith = "not expected.*neighbour")
  void norDoesThatOfOneThatAnEarlierReleaseStored() throws IOException {
    remove("/claims");
    putClaims(false);
    assertThat(openedByReaderOf("small")).containsExactly("small");
  }

  private List<String> openedByReaderOf(String name) throws IOException {
    shareWithEveryone("/claims/" + name);
    var open = OpenFiles.newBuilder().setPath("/claims/" + name).build();
    Manifest given =
        Reads.open(open, catalogue.names, BOB).next().getOpened().getFiles(0).getManifest();
    return openedBy(given.getKey(), given.getChunks(0));
  }

  /** Seals each file's object as its put would, and tries what was handed out on it. */
  private List<String> openedBy(ByteString fileKey, Chunk given) throws IOException {
    List<String> opened = new ArrayList<>();
    for (String name : FILES) {
      Manifest stored = catalogue.names.get("/claims/" + name).manifest();
      var sealed = new ObjectBuffer(100);
      var writer =
          new ObjectWriter(
              stored.getChunks(0).getObject().getId(), stored.getKey().toByteArray(), sealed);
      writer.endSection();
      writer.write(name.getBytes(UTF_8), 0, name.length());
      writer.endSection();
      ObjectRef object = writer.finish();
      SealCheck check =
          fileKey.isEmpty()
              ? SealCheck.newBuilder().setObject(object).setKey(given.getKey()).build()
              : Seals.checkOf(object, fileKey);
      if (opens(check, sealed)
          && (!stored.getChunks(0).getEnclosed() || opensEnclosure(stored, fileKey, given))) {
        opened.add(name);
      }
    }
    return opened;
  }

  private static boolean opens(SealCheck check, ObjectBuffer sealed) throws IOException {
    try {
      Seals.verify(check, ByteSource.of(sealed.bytes()), () -> {});
      return true;
    } catch (DamagedObjectException _) {
      return false;
    }
  }

  /** Tries each key that was given, as it is and as the put's. */
  private static boolean opensEnclosure(Manifest stored, ByteString fileKey, Chunk given)
      throws IOException {
    Chunk chunk = stored.getChunks(0);
    var body = ByteBuffer.allocate(2 * SECOND_START);
    body.put(
        chunk.getBodyStart(),
        Enclosures.seal(
            new byte[1],
            chunk.getObject().getId(),
            chunk.getBodyStart(),
            stored.getKey().toByteArray()));
    return Stream.of(fileKey, given.getKey(), given.getEnclosureKey())
        .filter(key -> !key.isEmpty())
        .flatMap(
            key ->
                Stream.of(
                    Enclosures.open(chunk, key, body),
                    Enclosures.open(
                        chunk.toBuilder().setEnclosureKey(key).build(), ByteString.EMPTY, body)))
        .anyMatch(reader -> catchThrowable(reader::readAll) == null);
  }
}
