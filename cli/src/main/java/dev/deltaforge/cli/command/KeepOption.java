package dev.deltaforge.cli.command;

import picocli.CommandLine.Option;

/** Says how much history clean-up leaves. */
public final class KeepOption {
  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Keep the last N versions, and any that are pinned. Default: ${DEFAULT-VALUE}.")
  private int versions = 48;

  public int versions() {
    Subcommand.require(versions >= 1, "--keep must be at least 1.");
    return versions;
  }
}
