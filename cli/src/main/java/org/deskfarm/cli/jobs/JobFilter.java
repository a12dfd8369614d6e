package org.deskfarm.cli.jobs;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.wire.ListJobs;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@code job list}. */
final class JobFilter {
  @Option(names = "--user", paramLabel = "NAME", description = "Only this user's jobs.")
  private String user = "";

  @Option(names = "--name", paramLabel = "NAME", description = "Only jobs with this name.")
  private String name = "";

  @Option(names = "--token", paramLabel = "TEXT", description = "Only your jobs with this token.")
  private String token = "";

  @Option(
      names = "--output",
      paramLabel = "REMOTE",
      description = "Only jobs that write to this folder, or below it.")
  private String output = "";

  @Option(
      names = "--state",
      paramLabel = "STATE",
      split = ",",
      converter = State.class,
      description = "Only jobs that are waiting, running, committed, failed or cancelled.")
  private List<String> states = new ArrayList<>();

  @Option(
      names = "--since",
      paramLabel = "WHEN",
      converter = Since.class,
      description = "Only jobs submitted since a date, such as 2026-05-01, or in the last 12h.")
  private long since;

  @Option(
      names = "--all",
      description = "Also older jobs whose outputs are still stored. Any filter implies it.")
  private boolean all;

  ListJobs toRequest() {
    ListJobs filter =
        ListJobs.newBuilder()
            .setUser(user)
            .setName(name)
            .setToken(token)
            .setOutput(output)
            .addAllStates(states)
            .setSubmittedSinceMillis(since)
            .build();
    boolean filtered = !filter.equals(ListJobs.getDefaultInstance());
    return filter.toBuilder().setArchived(all || filtered).setWithRecipes(true).build();
  }

  static final class State implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      if (!JobStates.ALL.contains(text)) {
        throw new TypeConversionException(
            "'" + text + "' is not one of " + String.join(", ", JobStates.ALL));
      }
      return text;
    }
  }

  static final class Since implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        if (text.contains("-")) {
          return LocalDate.parse(text).atStartOfDay(ZoneId.systemDefault()).toEpochSecond() * 1000;
        }
        Duration ago = Units.parseDuration(text);
        return Instant.now().toEpochMilli() - ago.toMillis();
      } catch (DateTimeParseException | IllegalArgumentException e) {
        throw new TypeConversionException(
            "'" + text + "' is neither a date, such as 2026-05-01, nor a duration, such as 12h");
      }
    }
  }
}
