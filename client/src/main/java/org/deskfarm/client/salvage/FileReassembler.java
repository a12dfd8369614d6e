package org.deskfarm.client.salvage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.client.salvage.Commit.Link;
import org.deskfarm.core.quorum.log.Positions;
import org.deskfarm.core.store.state.RecoveredFolders;
import org.deskfarm.core.store.state.SameReadings;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.Position;
import org.deskfarm.format.wire.Tag;
import org.deskfarm.format.wire.TaggedFile;
import org.deskfarm.format.wire.TaggedFolder;
import org.deskfarm.format.wire.UserGroup;

/**
 * Puts files together from tags. A file is whole if its chunks tile it, and a put or an output if
 * its ring of whole files closes. Tags of different preparations never fit together.
 */
final class FileReassembler {

  /**
   * @param commits every whole file is in one of them. Those that {@linkplain Commit#comesEarly
   *     come early} are first, and otherwise the latest
   * @param incomplete the paths of what lacks a chunk or a file
   * @param nameless how many more files there are chunks of, but not the first, which has the name
   */
  record Solution(
      List<Commit> commits, TaggedTree tree, SortedSet<String> incomplete, long nameless) {}

  private record Dated(Position position, Tag tag) {}

  private final Map<Long, Dated> newest = new HashMap<>();

  void add(Position position, Tag tag) {
    newest.merge(
        objectOf(tag),
        new Dated(position, tag),
        BinaryOperator.maxBy(
            Comparator.comparing((Dated dated) -> !dated.tag.getPrepared())
                .thenComparing(Dated::position, Positions.ORDER)));
  }

  /** The groups that tags tell of, each as the newest has it. */
  Collection<UserGroup> groups() {
    Map<String, UserGroup> groups = new TreeMap<>();
    newest.values().stream()
        .filter(dated -> dated.tag.getGroupsCount() > 0)
        .sorted(Comparator.comparing(Dated::position, Positions.ORDER))
        .flatMap(dated -> dated.tag.getGroupsList().stream())
        .forEachOrdered(group -> groups.put(group.getName(), group));
    return groups.values();
  }

  /** Uses only the objects that are at hand. {@code awaited} are those of the staging folders. */
  Solution solve(Predicate<Long> atHand, Set<Long> awaited) {
    List<Tag> tags =
        newest.values().stream()
            .filter(dated -> atHand.test(objectOf(dated.tag)))
            .sorted(
                Comparator.comparing(Dated::position, Positions.ORDER.reversed())
                    .thenComparingLong(dated -> objectOf(dated.tag)))
            .map(Dated::tag)
            .toList();
    Map<Long, List<Tag>> later =
        tags.stream().filter(Tag::hasChunk).collect(Collectors.groupingBy(Tag::getFirst));
    var tree = new TaggedTree();
    Map<Long, List<Link>> byCommit = new LinkedHashMap<>();
    for (Tag tag : tags.stream().filter(tag -> !tag.hasChunk()).toList()) {
      tree.add(tag.getFoldersList());
      List<TaggedFile> files = SameReadings.unfold(tag.getFilesList());
      List<Tag> rest =
          Optional.ofNullable(later.remove(objectOf(tag))).orElse(List.of()).stream()
              .filter(
                  chunk ->
                      chunk.getCommit() == tag.getCommit()
                          || !(chunk.getPrepared() || tag.getPrepared()))
              .toList();
      // A file that a snapshot has given back shares all its chunks with its twin.
      List<Chunk> start = files.getFirst().getManifest().getChunksList();
      files.replaceAll(
          file -> file.getManifest().getChunksList().equals(start) ? withChunks(file, rest) : file);
      byCommit
          .computeIfAbsent(tag.getCommit(), _ -> new ArrayList<>(1))
          .add(
              new Link(
                  objectOf(tag),
                  files,
                  tag.getNext(),
                  tag.getPrepared() && rest.stream().allMatch(Tag::getPrepared)));
    }
    var sorting = new Sorting(tree, awaited);
    byCommit.values().forEach(sorting::add);
    return new Solution(sorting.commits(), tree, sorting.incomplete, later.size());
  }

  /** Parts the commits that are whole from those that are not. */
  private static final class Sorting {
    final SortedSet<String> incomplete = new TreeSet<>();
    private final TaggedTree tree;
    private final Set<Long> awaited;
    private final List<Commit> commits = new ArrayList<>();

    /** The folders that have files of an incomplete commit. */
    private final Set<Long> gapped = new HashSet<>();

    Sorting(TaggedTree tree, Set<Long> awaited) {
      this.tree = tree;
      this.awaited = awaited;
    }

    void add(List<Link> links) {
      Map<Long, Link> rest = new TreeMap<>();
      links.stream()
          .filter(FileReassembler::isWhole)
          .forEach(link -> rest.put(link.object(), link));
      int before = commits.size();
      for (Link link : links) {
        if (awaited.contains(link.object())) {
          takeChain(link.object(), true, rest);
        } else if (link.next() <= link.object()) {
          takeChain(link.next(), false, rest);
        }
      }
      if (!rest.isEmpty()) {
        commits.add(new Commit(List.copyOf(rest.values()), true, false));
      }
      // What a closed ring passes by had been purged. A lone file leaves no gap in another.
      Link first = links.getFirst();
      boolean byFile = commits.size() - before > (rest.isEmpty() ? 0 : 1) || isLoneFile(first);
      for (Link link : links) {
        if (byFile && (rest.containsKey(link.object()) || !isWhole(link))) {
          incomplete.add(tree.pathOf(link.files().getFirst()));
        }
      }
      if (!byFile) {
        noteGaps(links.stream().flatMap(link -> link.files().stream()).toList());
      }
    }

    /** A note by itself would pass for the output that it was added to, so it waits too. */
    List<Commit> commits() {
      commits.stream()
          .flatMap(Commit::files)
          .filter(file -> !RecoveredFolders.fits(tree.pathOf(file)))
          .forEach(file -> noteGaps(List.of(file)));
      for (int known = 0; known < gapped.size(); ) {
        known = gapped.size();
        commits.replaceAll(this::heldBackIfInAGap);
      }
      commits.sort(
          Comparator.comparing(Commit::comesEarly)
              .thenComparingLong(Commit::createdMillis)
              .reversed());
      return commits;
    }

    private void takeChain(long start, boolean resumed, Map<Long, Link> rest) {
      List<Link> chain = new ArrayList<>();
      for (Link link = rest.get(start); link != null; link = rest.get(link.next())) {
        chain.add(link);
        if (link.next() != 0 && link.next() <= link.object()) {
          if (resumed || link.next() == start) {
            chain.forEach(taken -> rest.remove(taken.object()));
            commits.add(new Commit(chain, false, resumed));
          }
          return;
        }
      }
    }

    private Commit heldBackIfInAGap(Commit commit) {
      if (commit.incomplete()
          || commit.resumed()
          || commit.files().noneMatch(this::isInAGappedFolder)) {
        return commit;
      }
      noteGaps(commit.files().filter(file -> !isInAGappedFolder(file)).toList());
      return new Commit(commit.links(), true, false);
    }

    /**
     * What is missing may be anywhere below the top folder of these files' put, so that is named.
     * For an earlier release's put it may only be a parent, which many other puts have filled. Then
     * the gap holds back no more than the folder that has all the files that were found.
     */
    private void noteGaps(List<TaggedFile> files) {
      Map<TaggedFolder, List<TaggedFolder>> gapsByTop = new LinkedHashMap<>();
      for (TaggedFile file : files) {
        List<TaggedFolder> above = tree.above(file);
        List<TaggedFolder> top = above;
        while (top.size() > 1 && top.getLast().getInner()) {
          top = top.subList(0, top.size() - 1);
        }
        if (top.isEmpty()) {
          incomplete.add(tree.pathOf(file));
        } else {
          if (!gapsByTop.containsKey(top.getLast())) {
            incomplete.add(TaggedTree.pathOf(top, ""));
          }
          gapsByTop.merge(
              top.getLast(), file.getUnnumbered() ? above : top, FileReassembler::common);
        }
      }
      gapsByTop.values().forEach(gap -> gapped.add(gap.getLast().getId()));
    }

    private boolean isInAGappedFolder(TaggedFile file) {
      return tree.above(file).stream().anyMatch(folder -> gapped.contains(folder.getId()));
    }
  }

  /** Of two ways down from the top, both through one folder, the part that they share. */
  private static List<TaggedFolder> common(List<TaggedFolder> one, List<TaggedFolder> other) {
    int depth = one.size();
    while (!other.contains(one.get(depth - 1))) {
      depth--;
    }
    return depth == one.size() ? one : List.copyOf(one.subList(0, depth));
  }

  private static boolean isLoneFile(Link link) {
    TaggedFile file = link.files().getFirst();
    return link.next() == link.object() && !file.getOutput();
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

  private static boolean isWhole(Link link) {
    return link.files().stream().map(TaggedFile::getManifest).allMatch(FileReassembler::tiles);
  }

  private static long objectOf(Tag tag) {
    if (tag.getObjectless() != 0) {
      return tag.getObjectless();
    }
    Chunk chunk = tag.hasChunk() ? tag.getChunk() : tag.getFiles(0).getManifest().getChunks(0);
    return chunk.getObject().getId();
  }
}
