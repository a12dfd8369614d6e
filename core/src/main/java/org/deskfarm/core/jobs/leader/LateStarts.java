package org.deskfarm.core.jobs.leader;

import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobSources;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.WaitingJob;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.core.store.state.Selection;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.VersionRead;

/**
 * The check of a job whose wait is over, or that is retried: it may do no more than its user could
 * by submitting it now. Its commit checks no rights, so this is the last word.
 */
final class LateStarts {
  private final JobStorage storage;
  private final PrincipalRegistry principals;

  LateStarts(JobStorage storage, PrincipalRegistry principals) {
    this.storage = storage;
    this.principals = principals;
  }

  /** These refuse, or return who may now read all that the job will. */
  List<PrincipalSet> check(WaitingJob job) {
    return check(job.history(), job.spec(), Stream.empty());
  }

  List<PrincipalSet> check(LoggedJob job) {
    return check(job.history, job.spec, Stream.of(storage.input(job.id())));
  }

  List<PrincipalSet> check(LoggedQuery query) {
    return check(query.history, query.spec(), query.tables());
  }

  private List<PrincipalSet> check(JobHistory job, SubmitJob spec, Stream<FileList> frozen) {
    Identity owner = job.submitter();
    if (principals.isRevoked(owner)) {
      throw new Refused(Reason.FORBIDDEN, owner.name() + " has been revoked");
    }
    Selection named = storage.selection(owner);
    Stream.concat(
            spec.getInputsList().stream(),
            job.recipe().getVersionsList().stream().map(VersionRead::getPath))
        .distinct()
        .forEach(named::requireReadable);
    List<PrincipalSet> readers =
        Stream.concat(
                named.readers().stream(),
                storage.readersOf(JobSources.of(spec, frozen), owner).stream())
            .distinct()
            .toList();
    storage.checkMayWrite(spec.getOutput(), owner);
    // The output keeps its earlier limits too.
    storage.checkOutputKeepsOwner(
        spec.getOutput(),
        owner,
        Stream.concat(spec.getInputReadersList().stream(), readers.stream()).toList());
    return readers;
  }
}
