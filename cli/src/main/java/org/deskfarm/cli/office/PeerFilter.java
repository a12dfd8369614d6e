package org.deskfarm.cli.office;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.NamePattern;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Picks some of the office's PCs. A PC must match everything that is given. */
final class PeerFilter {
  @Parameters(paramLabel = "NAME", description = "Names, or patterns such as 'sales-*'.")
  private List<String> names = new ArrayList<>();

  @Option(names = "--site", paramLabel = "NAME", description = "In this site.")
  private @Nullable String site;

  @Option(names = "--floor", paramLabel = "NAME", description = "On this floor.")
  private @Nullable String floor;

  @Option(names = "--switch", paramLabel = "NAME", description = "On this switch.")
  private @Nullable String switchName;

  @Option(names = "--invitation", paramLabel = "NAME", description = "Joined with this token.")
  private @Nullable String invitation;

  @Option(names = "--release", paramLabel = "VERSION", description = "With this release.")
  private @Nullable String release;

  @Option(names = "--state", paramLabel = "STATE", description = "${COMPLETION-CANDIDATES}.")
  private PeerListing.@Nullable State state;

  @Option(
      names = "--unseen",
      paramLabel = "TIME",
      description = "Last seen longer ago than this, such as 30d.")
  private @Nullable Duration unseen;

  boolean picksAll() {
    return names.isEmpty() && !hasOptions();
  }

  /** The names, if nothing else was given and none is a pattern. Otherwise none. */
  List<String> plainNames() {
    return hasOptions() || names.stream().anyMatch(NamePattern::isPattern) ? List.of() : names;
  }

  Predicate<PeerListing.Row> at(Instant now) {
    List<NamePattern> patterns = names.stream().map(NamePattern::new).toList();
    return row ->
        (patterns.isEmpty() || patterns.stream().anyMatch(pattern -> pattern.matches(row.name())))
            && (site == null || site.equals(Tier.SITE.of(row.info())))
            && (floor == null
                || floor.equals(Floors.name(row.info().getContact().getFloor()))
                || floor.equals(Tier.FLOOR.of(row.info())))
            && (switchName == null || switchName.equals(row.info().getSwitchName()))
            && (invitation == null || invitation.equals(row.invitation()))
            && (release == null || release.equals(row.info().getRelease().getVersion()))
            && (state == null || state == row.state())
            && (unseen == null
                || row.lastSeen().filter(seen -> seen.plus(unseen).isBefore(now)).isPresent());
  }

  private boolean hasOptions() {
    return Stream.of(site, floor, switchName, invitation, release, state, unseen)
        .anyMatch(Objects::nonNull);
  }
}
