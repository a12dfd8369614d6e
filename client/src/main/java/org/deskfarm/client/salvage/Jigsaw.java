package org.deskfarm.client.salvage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.SalvagedFiles;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;

/** Puts files together from tags. A file comes out whole or not at all, and so does an output. */
final class Jigsaw {
  private static final Comparator<Position> AGE =
      Comparator.comparingLong(Position::getEpoch)
          .thenComparingInt(Position::getTerm)
          .thenComparingLong(Position::getIndex);

  /**
   * @param whole those that share an object are in one list. The latest files come first
   * @param incomplete the paths of what lacks a chunk or a part
   * @param nameless how many more files there are chunks of, but not the first, which has the name
   */
  record Solution(List<List<SalvagedFiles>> whole, SortedSet<String> incomplete, long nameless) {}

  private record Dated(Position position, Tag tag) {}

  /** One commit of a job. */
  private record Output(ByteString key, long createdMillis) {
    static Output of(TaggedFile part) {
      return new Output(part.getManifest().getKey(), part.getCreatedMillis());
    }
  }

  private final Map<Long, Dated> newest = new HashMap<>();

  void add(Position position, Tag tag) {
    newest.merge(
        objectOf(tag),
        new Dated(position, withReadings(tag)),
        (one, other) -> AGE.compare(one.position, other.position) >= 0 ? one : other);
  }

  /** Uses only the objects that are at hand. */
  Solution solve(Predicate<Long> atHand) {
    List<Tag> tags =
        newest.values().stream()
            .filter(dated -> atHand.test(objectOf(dated.tag)))
            .sorted(
                Comparator.comparing(Dated::position, AGE.reversed())
                    .thenComparingLong(dated -> objectOf(dated.tag)))
            .map(Dated::tag)
            .toList();
    Map<Long, List<Tag>> later =
        tags.stream().filter(Tag::hasChunk).collect(Collectors.groupingBy(Tag::getFirst));
    // An output that its owner has since changed is just so many files.
    Set<Output> altered =
        tags.stream()
            .flatMap(tag -> tag.getFilesList().stream())
            .filter(file -> file.getOutputBytes() == 0)
            .map(Output::of)
            .collect(Collectors.toSet());
    List<List<SalvagedFiles>> whole = new ArrayList<>();
    SortedSet<String> incomplete = new TreeSet<>();
    Map<Output, List<TaggedFile>> outputs = new LinkedHashMap<>();
    for (Tag tag : tags.stream().filter(tag -> !tag.hasChunk()).toList()) {
      List<Tag> rest = Optional.ofNullable(later.remove(objectOf(tag))).orElse(List.of());
      List<SalvagedFiles> sharers = new ArrayList<>();
      for (TaggedFile begun : tag.getFilesList()) {
        TaggedFile file = withChunks(begun, rest);
        if (!altered.contains(Output.of(file))) {
          outputs.computeIfAbsent(Output.of(file), _ -> new ArrayList<>()).add(file);
        } else if (tiles(file.getManifest())) {
          sharers.add(
              SalvagedFiles.newBuilder().addFiles(file.toBuilder().clearOutputBytes()).build());
        } else {
          incomplete.add(file.getPath());
        }
      }
      if (!sharers.isEmpty()) {
        whole.add(sharers);
      }
    }
    for (List<TaggedFile> parts : outputs.values()) {
      if (isWhole(parts)) {
        whole.add(List.of(SalvagedFiles.newBuilder().addAllFiles(parts).build()));
      } else {
        String path = parts.getFirst().getPath();
        incomplete.add(path.substring(0, path.lastIndexOf('/')));
      }
    }
    whole.sort(Comparator.comparingLong(some -> -some.getFirst().getFiles(0).getCreatedMillis()));
    return new Solution(whole, incomplete, later.size());
  }

  private static Tag withReadings(Tag tag) {
    Tag.Builder whole = tag.toBuilder();
    for (int file = 1; file < tag.getFilesCount(); file++) {
      if (tag.getFiles(file).getSameReading()) {
        var reading = whole.getFiles(file - 1).getManifest().getReading();
        whole.getFilesBuilder(file).clearSameReading().getManifestBuilder().setReading(reading);
      }
    }
    return whole.build();
  }

  /** A file can do without its unpacked text. */
  private static TaggedFile withChunks(TaggedFile begun, List<Tag> rest) {
    Manifest.Builder manifest = begun.getManifest().toBuilder().addAllChunks(chunks(rest, false));
    Manifest text = manifest.getUnpacked().toBuilder().addAllChunks(chunks(rest, true)).build();
    if (manifest.hasUnpacked() && tiles(text)) {
      manifest.setUnpacked(text);
    } else {
      manifest.clearUnpacked();
    }
    return begun.toBuilder().setManifest(manifest).build();
  }

  private static List<Chunk> chunks(List<Tag> tags, boolean unpacked) {
    return tags.stream()
        .filter(tag -> tag.getUnpacked() == unpacked)
        .map(Tag::getChunk)
        .sorted(Comparator.comparingLong(Chunk::getOffset).thenComparingInt(Chunk::getLength))
        .toList();
  }

  private static boolean tiles(Manifest manifest) {
    long end = 0;
    for (Chunk chunk : manifest.getChunksList()) {
      if (chunk.getOffset() != end) {
        return false;
      }
      end += chunk.getLength();
    }
    return end == manifest.getSize();
  }

  private static boolean isWhole(List<TaggedFile> parts) {
    return parts.stream().map(TaggedFile::getManifest).allMatch(Jigsaw::tiles)
        && parts.stream().mapToLong(part -> part.getManifest().getSize()).sum()
            == parts.getFirst().getOutputBytes();
  }

  private static long objectOf(Tag tag) {
    Chunk chunk = tag.hasChunk() ? tag.getChunk() : tag.getFiles(0).getManifest().getChunks(0);
    return chunk.getObject().getId();
  }
}
