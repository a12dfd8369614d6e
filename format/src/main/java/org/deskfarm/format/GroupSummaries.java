package org.deskfarm.format;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.IntFunction;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.TaskOutput;

/** What the merge of a split group reads. */
public final class GroupSummaries {
  private GroupSummaries() {}

  /** In the order of the segments, given each range's output. */
  public static List<GroupSummary> of(
      KeyRanges ranges, int merge, IntFunction<TaskOutput> outputs) {
    ByteString group = KeyRanges.group(ranges.start(merge));
    return ranges
        .segments(merge)
        .mapToObj(outputs)
        .flatMap(output -> output.getSummariesList().stream())
        .filter(summary -> summary.getGroup().equals(group))
        .toList();
  }

  /** Of their contents and their order. */
  public static long digest(List<GroupSummary> summaries) {
    return summaries.stream()
        .mapToLong(GroupSummary::getDigest)
        .reduce(1, (sum, next) -> ObjectIds.hash(sum) + next);
  }
}
