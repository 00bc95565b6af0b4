package dev.deltaforge.cli.command;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.cli.terminal.Output;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.errors.Usage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What all commands share. {@link #call} returns the exit code, or throws a failure to report. */
@Command(sortOptions = false, sortSynopsis = false, abbreviateSynopsis = true)
public abstract class Subcommand implements Callable<Integer> {
  protected static final int DONE = 0;
  protected static final int FAILED = 1;

  @Spec protected CommandSpec spec;

  @Option(names = "--json", order = 97, description = "Print the result as JSON.")
  protected boolean json;

  @Option(names = "--stack-trace", order = 98, description = "Show where a failure arose.")
  boolean stackTrace;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      order = 99,
      description = "Show this help.")
  boolean help;

  /** Returns where results go. */
  protected final Output out() {
    return (Output) spec.commandLine().getOut();
  }

  /** Returns where progress goes. */
  protected final Output err() {
    return (Output) spec.commandLine().getErr();
  }

  /** Prints warnings beside the result, which has them too if it is JSON. */
  protected final void warn(List<String> warnings) {
    warnings.forEach(warning -> err().println("Warning: " + Words.sanitize(warning)));
  }

  /** Refuses the command as bad usage, unless the condition holds. */
  protected static void require(boolean holds, String message) {
    Usage.require(holds, message);
  }

  /** Prints the result: {@code value} as JSON with snake_case names if asked, or else the text. */
  protected final int report(Object value, Supplier<String> text) {
    out()
        .println(
            json
                ? new String(WIRE.write(value), StandardCharsets.UTF_8)
                : text.get().stripTrailing());
    return DONE;
  }
}
