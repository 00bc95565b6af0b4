package dev.deltaforge.cli;

import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.store.io.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a plain message and an exit code. */
final class FailureHandler {
  private static final String SAFE = "What was accepted or published is safe.";

  private FailureHandler() {}

  static int ofUsage(ParameterException failure, String[] args) {
    CommandLine line = failure.getCommandLine();
    PrintWriter err = line.getErr();
    Set<String> commands = line.getSubcommands().keySet();
    if (failure instanceof UnmatchedArgumentException unmatched
        && !unmatched.isUnknownOption()
        && !commands.isEmpty()) {
      String name = unmatched.getUnmatched().get(0);
      err.printf("deltaforge: There is no command '%s'. %s%n", name, Names.hint(name, commands));
    } else if (!commands.isEmpty() && !(failure instanceof UnmatchedArgumentException)) {
      line.usage(err);
      return ExitCode.USAGE;
    } else {
      // Picocli doubles a word when it refuses the value of a map.
      err.println("deltaforge: " + failure.getMessage().replace("option option", "option"));
      UnmatchedArgumentException.printSuggestions(failure, err);
    }
    err.printf("For help: %s --help%n", line.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  static int ofCommand(Exception failure, CommandLine line, ParseResult parsed) {
    return ofAny(failure, line.getErr(), parsed.originalArgs());
  }

  static int ofAny(Throwable failure, PrintWriter err, List<String> args) {
    if (args.contains("--stack-trace")) {
      var trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      printAsText(trace.toString(), err);
    }
    // Whoever closes a pipe, as head does, has seen enough.
    if (!(failure instanceof IOException && "Broken pipe".equals(failure.getMessage()))) {
      printAsText("deltaforge: " + explain(failure), err);
    }
    boolean callers =
        failure instanceof DeltaForgeException known
            && known.code().blame() == ErrorCode.Blame.CALLER;
    return callers ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  /** A failure may quote a record. */
  private static void printAsText(String text, PrintWriter err) {
    text.replace("\t", "    ").lines().map(Words::sanitize).forEach(err::println);
  }

  static int ofOutput(PrintWriter err) {
    err.println("deltaforge: The command ran, but its result could not be written.");
    return ExitCode.SOFTWARE;
  }

  private static String explain(Throwable failure) {
    if (failure instanceof DamagedFileException damaged) {
      return failure.getMessage()
          + (Folders.isDerived(damaged.path())
              ? "\nIt can be computed again from the kept input: use run --mode full."
              : "\nNothing was changed. It cannot be computed again: restore it from a backup."
                  + " If only the bodies of records are damaged, you can instead run verify, and then send those records again.");
    }
    if (failure instanceof DeltaForgeException) {
      return failure.getMessage();
    }
    if (failure instanceof IOException) {
      return "Cannot read or write a file, so the result is incomplete: " + failure.getMessage();
    }
    if (failure instanceof OutOfMemoryError) {
      return "Out of memory. %s%nTry a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g."
          .formatted(SAFE);
    }
    if (failure instanceof LinkageError) {
      return "Cannot load a library: %s. %s%nNative libraries are unpacked into %s. Has it room?"
          .formatted(failure.getMessage(), SAFE, System.getProperty("java.io.tmpdir"));
    }
    return "Unexpected failure: %s%n%s Add --stack-trace to see where it arose."
        .formatted(failure, SAFE);
  }
}
