package org.deskfarm.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.cli.text.Units;
import org.deskfarm.client.Cluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** What every command needs: the terminal, the cluster, and a way to object to its arguments. */
@Command(abbreviateSynopsis = true, sortOptions = false, synopsisSubcommandLabel = "COMMAND")
public abstract class Subcommand {
  @Spec private @Nullable CommandSpec spec;

  /** Has a parser read sizes and durations. */
  public static CommandLine withUnits(CommandLine parser) {
    return parser
        .registerConverter(Duration.class, converter(Units::parseDuration))
        .registerConverter(Size.class, converter(text -> new Size(Units.parseBytes(text))));
  }

  protected final Terminal terminal() {
    return root().terminal;
  }

  protected final Cluster connect() throws IOException {
    return connect(Root.PATIENCE);
  }

  /** Connects with this patience, unless the user gave {@code --timeout}. */
  protected final Cluster connect(Duration patience) throws IOException {
    return new Cluster(root().connection.take(profile()), timeoutOr(patience));
  }

  protected final Duration timeoutOr(Duration patience) {
    return Objects.requireNonNullElse(root().timeout, patience);
  }

  protected final Path profile() {
    Path profile = root().profile;
    if (profile != null) {
      return profile;
    }
    String named = Root.defaultProfile();
    require(!named.isEmpty(), "no cluster is named: set DESKFARM_PROFILE or pass --profile PATH");
    return Path.of(named);
  }

  /** Ends the command as wrong usage unless the condition holds. */
  public final void require(boolean condition, String objection) {
    if (!condition) {
      throw usage(objection);
    }
  }

  /** Runs a check that objects to an argument by throwing {@link IllegalArgumentException}. */
  public final <T> T checked(Supplier<T> check) {
    try {
      return check.get();
    } catch (IllegalArgumentException e) {
      throw usage(String.valueOf(e.getMessage()));
    }
  }

  /** Splits each at its first equals sign. Picocli's own splitting gives quotes a meaning. */
  protected final Map<String, String> assignments(String option, List<String> given) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String assignment : given) {
      int sign = assignment.indexOf('=');
      require(sign > 0, option + " takes NAME=VALUE, not '" + assignment + "'");
      values.put(assignment.substring(0, sign), assignment.substring(sign + 1));
    }
    return values;
  }

  public final ParameterException usage(String objection) {
    return new ParameterException(Objects.requireNonNull(spec).commandLine(), objection);
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parser) {
    return text -> {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  private Root root() {
    return (Root) Objects.requireNonNull(spec).root().userObject();
  }
}
