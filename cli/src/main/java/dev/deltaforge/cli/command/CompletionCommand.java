package dev.deltaforge.cli.command;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    header = "Print a completion script for bash or zsh.",
    description = "Use it with: source <(deltaforge completion)")
public final class CompletionCommand extends Subcommand {
  @Override
  public Integer call() {
    out().println(AutoComplete.bash(spec.root().name(), spec.root().commandLine()));
    return DONE;
  }
}
