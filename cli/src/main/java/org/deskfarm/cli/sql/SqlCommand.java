package org.deskfarm.cli.sql;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Stack;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.deskfarm.cli.command.ExitStatus;
import org.deskfarm.cli.command.ReleaseHandover;
import org.deskfarm.cli.command.SplittingOptions;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobOptions;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.jobs.Waiting;
import org.deskfarm.cli.text.Causes;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.table.Queries;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.schema.FilePlace;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.QueryExplanation;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.change.StatementReader;
import org.deskfarm.sql.plan.QueryParameters;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code deskfarm sql}. */
@Command(
    name = "sql",
    preprocessor = SqlCommand.LeadingComments.class,
    footer = SplittingOptions.ERRORS_HELP,
    description = "Print or store the answer of a SELECT; or create, change or drop a table.",
    customSynopsis = {
      "deskfarm sql \"SELECT count(*) FROM '/claims'\" [OPTIONS]",
      "       deskfarm sql -f FILE [--output REMOTE] [OPTIONS]"
    })
public final class SqlCommand extends Subcommand implements Callable<Integer> {
  private static final int NAME_LENGTH = 60;

  @Parameters(
      arity = "0..1",
      paramLabel = "QUERY",
      description = "In DuckDB's dialect. A table is a path or a pattern, in single quotes.")
  private @Nullable String query;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Read the query from this file.")
  private @Nullable Path file;

  @Option(
      names = {"-D", "--param"},
      paramLabel = "NAME=VALUE",
      description = "The value of $NAME in the query. May be repeated.")
  private List<String> parameters = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "table, csv, json or arrow. Default: table on a terminal, and otherwise csv. With"
              + " --output: csv or parquet.")
  private @Nullable Format format;

  @Option(
      names = "--partition-by",
      split = ",",
      paramLabel = "COLUMN",
      description = "Give a Parquet output a folder for each value, such as year=2024.")
  private List<String> partitionBy = new ArrayList<>();

  @Option(names = "--explain", description = "Show the query's stages, and run nothing.")
  private boolean explain;

  @Option(
      names = "--output",
      paramLabel = "REMOTE",
      description = "Store the answer as a table in this folder, and don't print it.")
  private String output = "";

  @ArgGroup(
      exclusive = false,
      validate = false,
      heading = "For a job's output that asks for them:%n")
  private SplittingOptions splitting = new SplittingOptions();

  @Mixin private JobOptions options = new JobOptions();
  @Mixin private Waiting waiting = new Waiting();
  @Mixin private CutOptions cut = new CutOptions();

  /** Whether the statement is no SELECT. */
  private boolean changes;

  /** Null until the answer begins. */
  private @Nullable AnswerPrinter printer;

  private enum Format {
    TABLE,
    CSV,
    JSON,
    ARROW,
    PARQUET
  }

  /** A query may start with the two dashes of a comment. */
  static final class LeadingComments implements IParameterPreprocessor {
    @Override
    public boolean preprocess(
        Stack<String> words, CommandSpec command, ArgSpec argument, Map<String, Object> notes) {
      words.replaceAll(word -> word.matches("(?s)--(?![\\w-]+=).*\n.*") ? " " + word : word);
      return false;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {

    require((query == null) != (file == null), "give either a query or -f FILE");
    require(
        output.isEmpty() || format == null || format == Format.CSV || format == Format.PARQUET,
        "that --format is for an answer that is printed; --output stores csv or parquet");
    require(format != Format.PARQUET || !output.isEmpty(), "--format parquet needs --output");
    require(
        partitionBy.isEmpty() || format == Format.PARQUET, "--partition-by needs --format parquet");
    List<FolderValue> above = FolderValue.of(FilePlace.of(output + "/"), List.of());
    require(
        partitionBy.stream().allMatch(name -> FolderValue.named(name.strip(), above).isEmpty()),
        "--partition-by names a column that a folder of --output gives a value already");

    options.checkReport(this, waiting);
    // Loading DuckDB takes as long as connecting does.
    var planner =
        new FutureTask<>(() -> new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load())));
    Thread.ofPlatform().daemon().start(planner);
    String text = file == null ? requireNonNull(query) : StatementFile.read(file);
    changes = StatementReader.changesStore(text);
    require(
        !changes || (output.isEmpty() && !options.replaces()),
        "--output and --replace are for a SELECT; this statement names its table");
    require(
        changes
            || !output.isEmpty()
            || !(options.detaches() || options.replaces() || waiting.wantsJson()),
        "--detach, --replace and --json need --output; --format json prints rows as JSON");
    Map<String, String> values = assignments("-D", parameters);
    SubmitJob job = job(text, values);
    Map<String, PlanExpression> typed = new LinkedHashMap<>();
    values.forEach((name, value) -> typed.put(name, QueryParameters.typed(value)));
    var statement =
        new Queries.Statement(text, typed, cut.limits(job.getProgram().getMemoryBytes()));
    waiting.prepare();
    try (Cluster cluster = connect()) {
      return run(
          cluster, planner, format == Format.ARROW ? statement.withTypedAnswer() : statement, job);
    } catch (RefusedStatementException e) {
      throw new IOException(e.getMessage(), e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException noLibrary) {
        throw noLibrary;
      }
      throw e;
    }
  }

  /** It is named by the start of its statement. */
  static SubmitJob.Builder newJob(String text) {
    String line = text.strip().replaceAll("\\s+", " ");
    boolean fits = line.codePointCount(0, line.length()) <= NAME_LENGTH;
    return Jobs.newSubmit(
        fits ? line : line.substring(0, line.offsetByCodePoints(0, NAME_LENGTH)) + "...");
  }

  private SubmitJob job(String text, Map<String, String> values) {
    SubmitJob.Builder job = newJob(text);
    job.setOutput(output).getProgramBuilder().putAllParameters(values);
    if (format == Format.PARQUET) {
      job.getProgramBuilder()
          .getQueryBuilder()
          .getParquetBuilder()
          .addAllPartitionBy(partitionBy.stream().map(String::strip).toList());
    }
    checked(() -> splitting.applyTo(job.getProgramBuilder()));
    options.apply(this, job);
    cut.apply(this, job);
    return job.build();
  }

  private int run(
      Cluster cluster, Future<QueryPlanner> planner, Queries.Statement statement, SubmitJob job)
      throws IOException, InterruptedException, ExecutionException {
    JobStatus submitted;
    try (var watch = new JobWatch(terminal())) {
      if (explain) {
        Optional<SubmitJob> planned =
            changes
                ? cluster.statements().plan(planner.get(), statement, job, watch)
                : Optional.of(cluster.queries().plan(planner.get(), statement, job, watch));
        terminal()
            .result(
                planned
                    .map(each -> QueryExplanation.of(each.getProgram().getQuery()))
                    .orElse("It needs no job."));
        return ExitStatus.DONE;
      }
      if (waitsOnCluster(cluster, planner.get(), statement, job)) {
        JobStatus waits = cluster.queries().submitUnplanned(planner.get(), statement, job);
        return waiting.follow(terminal(), cluster.jobs(), waits, true, "");
      }
      Statements.awaitEarlier(terminal(), cluster.jobs(), job, watch);
      if (changes) {
        Optional<JobStatus> change =
            cluster.statements().submit(planner.get(), statement, job, watch);
        if (change.isEmpty()) {
          return ExitStatus.DONE;
        }
        submitted = change.get();
      } else if (output.isEmpty()) {
        return new Printing(watch).ask(cluster, planner.get(), statement, job);
      } else {
        submitted = cluster.queries().submit(planner.get(), statement, job, watch).job();
      }
    } catch (Refused refused) {
      throw printer == null ? ReleaseHandover.repeatable(refused) : refused;
    } catch (IOException e) {
      if (output.isEmpty() && Causes.isClosedPipe(e)) {
        return ExitStatus.DONE;
      }
      throw e;
    }
    return waiting.follow(terminal(), cluster.jobs(), submitted, options.detaches(), "");
  }

  /** With a token it goes that way even if it needn't wait, so that a repeat is the same submit. */
  private boolean waitsOnCluster(
      Cluster cluster, QueryPlanner planner, Queries.Statement statement, SubmitJob job)
      throws IOException, InterruptedException {
    if (changes || !options.detaches() || planner.hasOpenPivot(statement.text())) {
      return false;
    }
    for (long earlier : job.getAfterList()) {
      if (!job.getToken().isEmpty()
          || cluster.jobs().status(earlier).getState() == JobState.RUNNING) {
        return true;
      }
    }
    return false;
  }

  private final class Printing implements Queries.AnswerSink {
    private final JobWatch watch;

    Printing(JobWatch watch) {
      this.watch = watch;
    }

    @Override
    public boolean needsJob() {
      return options.namesJob() || waiting.wantsReport();
    }

    int ask(Cluster cluster, QueryPlanner planner, Queries.Statement statement, SubmitJob job)
        throws IOException, InterruptedException {
      try {
        if (cluster.queries().ask(planner, statement, job, watch, this).getState()
            != JobState.COMMITTED) {
          return ExitStatus.FAILED;
        }
      } catch (IOException | RuntimeException e) {
        if (printer != null) {
          // The reader of a pipe may never see the exit status.
          printer.abandon(AnswerPrinter.CUT_SHORT);
        }
        throw e;
      }
      requireNonNull(printer).finish();
      return ExitStatus.DONE;
    }

    @Override
    public void submitted(JobStatus query) {
      Waiting.tellLeftOut(terminal(), query);
    }

    @Override
    public void ended(JobStatus query) throws IOException {
      watch.close();
      waiting.answered(terminal(), query);
    }

    @Override
    public void start(List<SqlColumn> columns) throws IOException {
      printer = AnswerPrinter.of(chosenFormat(), columns, terminal().bytes());
    }

    @Override
    public void accept(RowBlock rows) throws IOException {
      requireNonNull(printer).accept(rows);
    }
  }

  @SuppressWarnings("SystemConsoleNull") // From Java 25 it is null again without a terminal.
  private AnswerPrinter.Format chosenFormat() {
    Format usual = System.console() == null ? Format.CSV : Format.TABLE;
    return AnswerPrinter.Format.valueOf(Objects.requireNonNullElse(format, usual).name());
  }
}
