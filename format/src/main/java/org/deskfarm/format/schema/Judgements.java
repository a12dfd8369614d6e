package org.deskfarm.format.schema;

import java.time.Duration;
import java.util.List;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.ManifestOrBuilder;
import org.deskfarm.format.wire.NamedFile;

/**
 * A stored schema is a cache of what some rules made of a file. It holds only for those rules.
 * journal/judgement-versions.md has the design.
 */
public final class Judgements {
  /** Raise it in any release that may give some file other types, ranges or another verdict. */
  public static final int VERSION = 1;

  /** A map judges a file of one chunk and up to this size itself, if its verdict is outdated. */
  public static final long MOST_RENEWED_BYTES = 4_000_000;

  /** One task must see all of a file to find its totals, and has it on its disk meanwhile. */
  public static final long WHOLE_FILE_BYTES = 4_000_000_000L;

  /** Such a task reports only between files. */
  public static final Duration SURVEY_TIMEOUT = Duration.ofHours(1);

  private Judgements() {}

  /** Whether the file has a summary that today's rules would give it too. */
  public static boolean isCurrent(ManifestOrBuilder file) {
    // A query knows the types of what it writes, and judges nothing.
    boolean declared =
        file.getReading().getOutput().getFromQuery() && !file.getSummary().hasVerdict();
    return file.hasSummary() && (declared || file.getSummary().getJudge() == VERSION);
  }

  /** Whether a schema that is found now may take the place of its own. */
  public static boolean mayBeRevised(ManifestOrBuilder file) {
    return !isCurrent(file)
        || (file.getSummary().getLeadsOmitMarkers() && !file.getSummary().getLeadsCountCodes());
  }

  /** Whether jobs go by a verdict of earlier rules. */
  public static boolean hasOutdatedVerdict(ManifestOrBuilder file) {
    return file.getSummary().getVerdict().getDelimiter() != 0 && !isCurrent(file);
  }

  /** The totals and notes of one verdict that another lacks. */
  public static FileVerdict unlisted(FileVerdict found, FileVerdict listed) {
    return FileVerdict.newBuilder()
        .addAllTotalLines(without(found.getTotalLinesList(), listed.getTotalLinesList()))
        .addAllNoteLines(without(found.getNoteLinesList(), listed.getNoteLinesList()))
        .build();
  }

  private static List<Long> without(List<Long> lines, List<Long> others) {
    return lines.stream().filter(line -> !others.contains(line)).toList();
  }

  /**
   * The file with a schema that was found after its commit. One that had no verdict gets none, so
   * jobs read it as before.
   */
  public static Manifest revised(Manifest file, FoundSchema found) {
    FileSummary.Builder summary = found.getSummary().toBuilder().setJudge(VERSION).setRevised(true);
    if (!file.getSummary().hasVerdict()) {
      summary.clearVerdict();
    } else if (summary.getVerdict().getDelimiter() == 0) {
      // It is no table now, but a job may still read it, and needs what its put found.
      summary.setVerdict(file.getSummary().getVerdict());
    }
    Manifest.Builder revised = file.toBuilder().setColumns(found.getColumns()).setSummary(summary);
    if (file.hasUnpacked() && summary.hasVerdict()) {
      revised.getUnpackedBuilder().setSummary(summary);
    }
    return revised.build();
  }

  /** Whether what a survey found in a file's splits can't stand for the whole. */
  public static boolean needsWholeReading(NamedFile file, List<FoundSchema> splits) {
    return splits.size() > 1 && hasOutdatedVerdict(file.getManifest());
  }

  /** Otherwise, the file's schema. */
  public static FoundSchema joined(NamedFile file, List<FoundSchema> splits) {
    FoundSchema.Builder joined = TableSchema.ofSplits(splits).toBuilder();
    FileSummary.Builder summary = joined.getSummaryBuilder().setJudge(VERSION);
    FileVerdict ofPut = file.getManifest().getSummary().getVerdict();
    if (splits.size() > 1 && ofPut.getDelimiter() != 0) {
      // Its put saw all the rows.
      summary.setVerdict(ofPut);
    }
    return joined.build();
  }

  /** Only a put makes indexes, so a revised schema doesn't renew them. */
  public static boolean hasOutdatedIndex(Manifest file) {
    Manifest read = file.hasUnpacked() ? file.getUnpacked() : file;
    return (!isCurrent(file) || file.getSummary().getRevised())
        && read.getChunksList().stream().anyMatch(chunk -> chunk.getIndexSections() > 0);
  }
}
