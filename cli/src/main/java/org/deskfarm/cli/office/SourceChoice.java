package org.deskfarm.cli.office;

import static java.util.stream.Collectors.joining;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;
import static org.deskfarm.format.wire.Refusal.Reason.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Requests.Unreachable;
import org.deskfarm.core.quorum.recovery.Survey;
import org.deskfarm.core.quorum.recovery.Survey.Source;
import org.deskfarm.format.wire.Contact;
import org.jspecify.annotations.Nullable;

/**
 * Which catalogue {@code admin recover} takes, given its options. It gives up changes that a
 * running peer has only if the administrator names the catalogue to take instead.
 */
final class SourceChoice {
  private static final String LAST_RESORT =
      "If every seat and keeper is destroyed, --from-tags brings files back from their holders";

  private final @Nullable String from;
  private final long before;
  private final boolean fromTags;
  private final List<Source> unusable = new ArrayList<>();

  /** {@code from} is PEER, PEER:log or PEER:copy. A {@code before} of 0 leaves nothing out. */
  SourceChoice(@Nullable String from, long before, boolean fromTags) {
    this.from = from;
    this.before = before;
    this.fromTags = fromTags;
  }

  Source among(Survey survey) throws Unreachable {
    if (survey.answers() == 0) {
      throw new Unreachable("no peer answers; start as many as you can, then run this again");
    } else if (survey.sources().isEmpty()) {
      return blank(survey);
    } else if (from != null) {
      return named(survey);
    }
    Source best = best(ableToOmit(survey));
    if (before == 0) {
      requireNoFatalEntry(survey, best);
      requireNoBetterOneOff(survey, best);
    } else if (undoes(survey, best, before)) {
      throw new Refused(
          INVALID,
          "--before %d would undo changes that were acknowledged. Restart the seats first. To give those changes up, add --from %s"
              .formatted(before, option(best)));
    }
    return best;
  }

  /** Refuses in a way that hands the command over. 0.4.0 would undo changes without asking. */
  void requireThisRelease(Survey survey) {
    survey
        .rightfulRelease()
        .ifPresent(
            other -> {
              if (from == null
                  && survey.leader() == null
                  && Releases.isAfter(Releases.own().getVersion(), other)) {
                survey.best().ifPresent(best -> requireNoBetterOneOff(survey, best));
              }
              throw Releases.mismatch(other);
            });
  }

  /** The next choice, now that this copy has failed to open. */
  Source insteadOf(Source failed, Survey survey) throws Unreachable {
    unusable.add(failed);
    Survey rest = survey.only(source -> !unusable.contains(source));
    if (rest.sources().isEmpty() && !fromTags) {
      throw new Refused(
          NOT_FOUND,
          "no copy that was found can be opened; start more peers, then run this again. "
              + LAST_RESORT);
    }
    Source next = among(rest);
    if (!fromTags && !unusable.stream().allMatch(next::covers)) {
      throw new Refused(
          INVALID,
          "the next best is %s, which lacks changes that were acknowledged. Start more peers, then run this again. To give those changes up, add --from %s"
              .formatted(name(next), option(next)));
    }
    return next;
  }

  /** Whether someone has seen a client's change that the new epoch would be without. */
  static boolean undoes(Survey survey, Source source, long before) {
    return survey.lacksCommits(source) || (before != 0 && survey.committedFrom(before, source));
  }

  static Contact founder(Survey survey, Source source) {
    return survey
        .founder(source)
        .orElseThrow(
            () -> new Refused(UNAVAILABLE, whyNoFounder(survey, source) + ", then run this again"));
  }

  static String name(Source source) {
    long time = source.head().getTimeMillis();
    return "the %s on peer %s%s"
        .formatted(
            source.sealed() ? "sealed copy" : "log",
            source.peer().getName(),
            time == 0 ? "" : ", as of " + Units.date(time));
  }

  private static String whyNoFounder(Survey survey, Source source) {
    String holder = "peer " + source.peer().getName();
    if (!survey.ofOtherReleases().isEmpty()
        && (source.sealed() || survey.ofOtherReleases().contains(source.peer().getName()))) {
      return "%s has the catalogue, but this command is of deskfarm %s, and these peers run another release: %s"
          .formatted(
              holder, Releases.own().getVersion(), String.join(", ", survey.ofOtherReleases()));
    } else if (!source.sealed()) {
      return holder + " has the log, but its disk is full or read-only. Mend that";
    }
    return holder
        + " has a sealed copy, but no peer that answered may hold a seat and can write to its"
        + " disk. Start a desktop, or make one with `deskfarm cluster add-desktop`";
  }

  private static String option(Source source) {
    return source.peer().getName() + (source.sealed() ? ":copy" : ":log");
  }

  private static Source best(Survey survey) {
    return survey
        .best()
        .orElseThrow(
            () ->
                new Refused(
                    INVALID,
                    "the peers hold different histories, each with changes of its own. Choose one,"
                        + " and the others will be set aside: "
                        + offer(survey.branches())));
  }

  private static String offer(List<Source> sources) {
    return sources.stream()
        .map(source -> "--from " + option(source) + " for " + name(source))
        .collect(joining("; "));
  }

  private Source named(Survey survey) {
    Survey own =
        survey.only(source -> source.peer().getName().equals(from) || option(source).equals(from));
    if (own.sources().isEmpty()) {
      throw new Refused(NOT_FOUND, "no catalogue that can be used was found on peer " + from);
    }
    own = ableToOmit(own);
    Source later = own.sources().getFirst();
    Source earlier = own.sources().getLast();
    if (epoch(earlier) == epoch(later) && own.best().isPresent()) {
      return own.best().orElseThrow();
    } else if (own.wasPutBack(earlier)) {
      // A peer gives up a superseded log by itself, so this is the way back to one.
      return earlier;
    }
    throw new Refused(
        INVALID,
        "peer %s has two catalogues, of different histories. Choose one: %s"
            .formatted(from, offer(own.sources())));
  }

  private Survey ableToOmit(Survey survey) {
    Survey able = survey.only(source -> before == 0 || survey.canOmit(before, source));
    if (able.sources().isEmpty()) {
      throw new Refused(
          INVALID,
          "entry %d can't be left out: it is inside a snapshot or a sealed copy".formatted(before));
    }
    return able;
  }

  /** A holder that is only off would give up its changes when it returned. */
  private static void requireNoBetterOneOff(Survey survey, Source best) {
    boolean lacking = survey.lacksCommits(best);
    if ((lacking || survey.awaitsLaterRelease()) && !survey.silentHolders().isEmpty()) {
      throw new Refused(
          INVALID,
          "%s. These held the log or a copy and did not answer: %s. Switch them on. If they are destroyed, add --from %s"
              .formatted(
                  lacking
                      ? name(best) + " lacks changes that were acknowledged"
                      : "the office has switched to deskfarm "
                          + survey.officeRelease()
                          + ", and may have gone on with it",
                  String.join(", ", survey.silentHolders()),
                  option(best)));
    }
  }

  /** The founder would replay that entry too. */
  private static void requireNoFatalEntry(Survey survey, Source best) {
    for (Source log : survey.sources()) {
      Long entry = survey.fatalEntries().get(log.peer().getName());
      if (entry != null && !log.sealed() && epoch(log) == epoch(best)) {
        throw new Refused(
            INVALID,
            "peer %s was stopped twice while it replayed entry %d of the log, and will try again. Restart the seats and let them run, with more memory if they lacked it. "
                    .formatted(log.peer().getName(), entry)
                + (survey.committedFrom(entry, log)
                    ? "Another seat has applied that entry. If a majority is destroyed, add --from"
                        + " PEER"
                    : "If the entry goes on stopping them, leave it out with --before " + entry));
      }
    }
  }

  /** A PC that is only off may have the whole catalogue, which an empty one would supersede. */
  private Source blank(Survey survey) {
    String none =
        "the catalogue is on none of the "
            + Units.count(survey.answers(), "peer")
            + " that answered";
    if (!fromTags && !(survey.allAnswered() && survey.unreadable().isEmpty())) {
      throw new Refused(NOT_FOUND, none + "; start more, then run this again. " + LAST_RESORT);
    }
    return survey
        .blank()
        .orElseThrow(
            () ->
                new Refused(
                    UNAVAILABLE,
                    none
                        + ", and none may hold a seat. Start a desktop, or make one with `deskfarm"
                        + " cluster add-desktop`, then run this again"));
  }

  private static long epoch(Source source) {
    return source.head().getPosition().getEpoch();
  }
}
