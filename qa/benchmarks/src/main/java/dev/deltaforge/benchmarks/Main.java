package dev.deltaforge.benchmarks;

import dev.deltaforge.benchmarks.auto.AutoCommand;
import dev.deltaforge.benchmarks.baseline.BaselineCommand;
import dev.deltaforge.benchmarks.baseline.DuckDbCommand;
import dev.deltaforge.benchmarks.cluster.BatchRateCommand;
import dev.deltaforge.benchmarks.cluster.LoadsCommand;
import dev.deltaforge.benchmarks.cluster.RecrawlCommand;
import dev.deltaforge.benchmarks.cluster.RevisitsCommand;
import dev.deltaforge.benchmarks.cluster.SustainedCommand;
import dev.deltaforge.benchmarks.cluster.TicksCommand;
import dev.deltaforge.benchmarks.commit.CommitCommand;
import dev.deltaforge.benchmarks.compare.ChurnCommand;
import dev.deltaforge.benchmarks.compare.CompareCommand;
import dev.deltaforge.benchmarks.compare.DailyCommand;
import dev.deltaforge.benchmarks.compare.ReadsCommand;
import dev.deltaforge.benchmarks.compare.RefreshesCommand;
import dev.deltaforge.benchmarks.compare.S3Command;
import dev.deltaforge.benchmarks.growth.GrowthCommand;
import dev.deltaforge.benchmarks.loops.LoopsCommand;
import dev.deltaforge.benchmarks.tpch.SqlCommand;
import dev.deltaforge.benchmarks.tpch.TpchCommand;
import picocli.CommandLine;
import picocli.CommandLine.ParseResult;

/** What {@code qa/benchmarks/run} starts. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new CompareCommand())
            .addSubcommand(new BaselineCommand())
            .addSubcommand(new DuckDbCommand())
            .addSubcommand(new DailyCommand())
            .addSubcommand(new RefreshesCommand())
            .addSubcommand(new GrowthCommand())
            .addSubcommand(new ChurnCommand())
            .addSubcommand(new AutoCommand())
            .addSubcommand(new LoopsCommand())
            .addSubcommand(new ReadsCommand())
            .addSubcommand(new BatchRateCommand())
            .addSubcommand(new RecrawlCommand())
            .addSubcommand(new LoadsCommand())
            .addSubcommand(new S3Command())
            .addSubcommand(new TicksCommand())
            .addSubcommand(new RevisitsCommand())
            .addSubcommand(new SustainedCommand())
            .addSubcommand(new CommitCommand())
            .addSubcommand(new TpchCommand())
            .addSubcommand(new SqlCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setUsageHelpWidth(100)
            .setExecutionExceptionHandler(Main::explain)
            .execute(args));
  }

  private static int explain(Exception failure, CommandLine command, ParseResult parsed) {
    command.getErr().println("The benchmark has no result: " + failure);
    return 1;
  }
}
