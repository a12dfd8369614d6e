package org.deskfarm.cli.sql;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.Strictness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.cli.command.SplittingOptions;
import org.deskfarm.cli.command.Subcommand;
import org.deskfarm.cli.jobs.JobOptions;
import org.deskfarm.client.table.Queries;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.sql.plan.QueryParameters;
import org.deskfarm.sql.plan.RefusedStatementException;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * The body of {@code POST /sql}: a statement, or JSON with one and some of the command's options.
 */
public final class PostedQuery extends Subcommand {
  private static final Gson JSON = new GsonBuilder().setStrictness(Strictness.STRICT).create();
  private static final Set<String> OPTIONS =
      Set.of(
          "memory",
          "task_timeout",
          "priority",
          "name",
          "current_input",
          "maps",
          "reducers",
          "broadcast",
          "one_task",
          "allow");

  /** These write to the store or read this PC's files, which keys that were printed don't allow. */
  private static final Set<String> ATTACHED_OPTIONS =
      Set.of("output", "replace", "detach", "function", "python", "env", "shares", "columns");

  @Option(names = "--output")
  private String output = "";

  @Option(names = "--function")
  private String function = "";

  @Option(names = "--python")
  private List<String> pythons = new ArrayList<>();

  @Option(names = "--env")
  private String environment = "";

  @Option(names = "--shares")
  private int shares;

  /** Each is a kind of type, its precision, its scale and a name, with commas between them. */
  @Option(names = "--columns")
  private List<String> columns = new ArrayList<>();

  @Option(names = "--allow")
  private String allow = "";

  @Mixin private JobOptions options = new JobOptions();
  @Mixin private CutOptions cut = new CutOptions();

  private final Map<String, JsonElement> parameters = new LinkedHashMap<>();
  private String text = "";

  private PostedQuery() {}

  /** Throws {@link RefusedStatementException} with what is wrong. So do the other methods. */
  public static PostedQuery parse(byte[] body, boolean attached) throws IOException {
    var query = new PostedQuery();
    String written = StatementFile.decode(body, "the request");
    List<String> words = new ArrayList<>();
    try {
      if (written.stripLeading().startsWith("{")) {
        JSON.fromJson(written, JsonObject.class)
            .asMap()
            .forEach((name, value) -> query.take(name, value, attached, words));
      } else {
        query.text = written;
      }
      withUnits(new CommandLine(query)).parseArgs(words.toArray(String[]::new));
    } catch (JsonParseException e) {
      throw new RefusedStatementException("The request is not sound JSON: " + e.getMessage());
    } catch (ParameterException e) {
      throw new RefusedStatementException(String.valueOf(e.getMessage()));
    }
    return query;
  }

  public SubmitJob job() {
    SubmitJob.Builder job = SqlCommand.newJob(text).setOutput(output);
    parameters.forEach(
        (name, value) ->
            job.getProgramBuilder()
                .putParameters(
                    name, value.isJsonPrimitive() ? value.getAsString() : value.toString()));
    if (!function.isEmpty()) {
      job.addShippedBuilder().setName("function").setPath(function);
      job.getProgramBuilder().addAllPythons(pythons).setShares(shares);
      columns.forEach(each -> job.getProgramBuilder().addFunctionColumns(column(each)));
      if (!environment.isEmpty()) {
        job.addShippedBuilder().setName("env").setPath(environment).setArchive(true);
      }
    }
    if (!allow.isEmpty() && !allow.equals(SplittingOptions.ERRORS)) {
      throw new RefusedStatementException("\"allow\" takes only \"errors\".");
    }
    job.getProgramBuilder().setAllowErrors(!allow.isEmpty());
    try {
      options.apply(this, job);
      cut.apply(this, job);
    } catch (ParameterException e) {
      throw new RefusedStatementException(String.valueOf(e.getMessage()));
    }
    return job.build();
  }

  public Queries.Statement statement() {
    Map<String, PlanExpression> values = new LinkedHashMap<>();
    parameters.forEach((name, value) -> values.put(name, QueryParameters.of(value)));
    return new Queries.Statement(text, values, cut.limits(job().getProgram().getMemoryBytes()));
  }

  public boolean detaches() {
    return options.detaches();
  }

  private static SqlColumn.Builder column(String described) {
    String[] fields = described.split(",", 4);
    return SqlColumn.newBuilder()
        .setName(fields[3])
        .setType(
            SqlType.newBuilder()
                .setKind(SqlType.Kind.valueOf(fields[0]))
                .setPrecision(Integer.parseInt(fields[1]))
                .setScale(Integer.parseInt(fields[2])));
  }

  public boolean namesJob() {
    return options.namesJob();
  }

  private void take(String name, JsonElement value, boolean attached, List<String> words) {
    if (name.equals("sql")) {
      text = plain(name, value);
    } else if (name.equals("parameters") && value instanceof JsonObject named) {
      parameters.putAll(named.asMap());
    } else if (name.equals("parameters") && value instanceof JsonArray numbered) {
      numbered.forEach(each -> parameters.put(Integer.toString(parameters.size() + 1), each));
    } else if (OPTIONS.contains(name) || (attached && ATTACHED_OPTIONS.contains(name))) {
      for (JsonElement each :
          value instanceof JsonArray several ? several.asList() : List.of(value)) {
        words.add("--" + name.replace('_', '-') + "=" + plain(name, each));
      }
    } else {
      throw new RefusedStatementException(
          "A request can't have that \"%s\". It has \"sql\", and may have \"parameters\", as an object or a list, and these options: %s."
              .formatted(name, String.join(", ", OPTIONS.stream().sorted().toList())));
    }
  }

  private static String plain(String name, JsonElement value) {
    if (!value.isJsonPrimitive()) {
      throw new RefusedStatementException(
          "\"" + name + "\" must be text, a number, true or false.");
    }
    return value.getAsString();
  }
}
