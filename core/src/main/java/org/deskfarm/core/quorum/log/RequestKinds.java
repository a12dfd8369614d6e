package org.deskfarm.core.quorum.log;

import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.Request;

/** Tells the requests that change something from those that only ask. */
public final class RequestKinds {
  private RequestKinds() {}

  /** What a person needs to see what is wrong, and to stop it. These overtake a backlog. */
  public static boolean isPressing(Request request) {
    JobRequest job = request.getJob();
    return request.hasStatus()
        || job.hasCancel()
        || job.hasList()
        || (job.hasWatch() && job.getWatch().getWaitMillis() == 0);
  }

  public static boolean isChange(Request request) {
    return switch (request.getKindCase()) {
      case STORE ->
          switch (request.getStore().getKindCase()) {
            case LIST,
                OPEN,
                PLACE,
                LOCATE,
                FSCK,
                CENSUS,
                NEXT_PAGE,
                UNNAMED,
                DOUBT,
                SHOW_RIGHTS,
                BACKUP,
                LIST_SNAPSHOTS,
                LIST_STAMPS,
                LIST_ERASURES,
                VERSION_OF,
                LIST_USAGE,
                KIND_NOT_SET ->
                false;
            default -> true;
          };
      case JOB ->
          switch (request.getJob().getKindCase()) {
            case WATCH,
                LIST,
                LOGS,
                READ_LIST,
                MISSED_RUNS,
                TIMELINE,
                BEGIN_DIRECT,
                FIND_TOKEN,
                HOLD_WRITERS,
                KIND_NOT_SET ->
                false;
            default -> true;
          };
      case ACCESS ->
          switch (request.getAccess().getKindCase()) {
            case RENEW,
                RELIANCE_ON,
                LIST_HOLDERS,
                LIST_CHANGES,
                LIST_GROUPS,
                LIST_READS,
                SHOW_POLICY,
                KIND_NOT_SET ->
                false;
            default -> true;
          };
      case STATUS, KIND_NOT_SET -> false;
    };
  }
}
