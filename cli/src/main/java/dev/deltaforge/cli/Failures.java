package dev.deltaforge.cli;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a plain message and an exit code. */
final class Failures {
  private Failures() {}

  static int ofUsage(ParameterException failure, String[] args) {
    CommandLine line = failure.getCommandLine();
    PrintWriter err = line.getErr();
    err.println("deltaforge: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, err);
    err.printf("For help: %s --help%n", line.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  static int ofCommand(Exception failure, CommandLine line, ParseResult parsed) {
    PrintWriter err = line.getErr();
    if (parsed.originalArgs().contains("--stack-trace")) {
      failure.printStackTrace(err);
    }
    if (failure instanceof DeltaForgeException known) {
      err.println("deltaforge: " + known.getMessage());
      return known.code().blame() == ErrorCode.Blame.CALLER ? ExitCode.USAGE : ExitCode.SOFTWARE;
    }
    if (failure instanceof IOException) {
      // Whoever closes a pipe, as head does, has seen enough.
      if (!"Broken pipe".equals(failure.getMessage())) {
        err.println(
            "deltaforge: Cannot read or write a file, so the result is incomplete: "
                + failure.getMessage());
      }
      return ExitCode.SOFTWARE;
    }
    err.println("deltaforge: Unexpected failure: " + failure);
    err.println("What was accepted or published is safe. Add --stack-trace to see where it arose.");
    return ExitCode.SOFTWARE;
  }

  static int ofOutput(PrintWriter err) {
    err.println("deltaforge: The command ran, but its result could not be written.");
    return ExitCode.SOFTWARE;
  }

  static int ofMemory(PrintWriter err) {
    err.println("deltaforge: Out of memory. What was accepted or published is safe.");
    err.println("Try again with a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g.");
    return ExitCode.SOFTWARE;
  }
}
