package dev.deltaforge.cli;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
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
    err.println("deltaforge: Unexpected failure: " + failure);
    err.println("What was accepted or published is safe. Add --stack-trace to see where it arose.");
    return ExitCode.SOFTWARE;
  }
}
