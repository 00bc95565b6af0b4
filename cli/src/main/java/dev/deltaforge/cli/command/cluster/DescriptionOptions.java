package dev.deltaforge.cli.command.cluster;

import dev.deltaforge.cli.command.BundleOptions;
import dev.deltaforge.cli.command.PoisonOptions;
import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.lifecycle.deploy.SqlJobs;
import dev.deltaforge.server.schedule.Schedule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that go into a cluster's description. */
final class DescriptionOptions {
  @Option(
      names = "--store",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "Keep the store there, and start no HDFS. It is made if it is missing.")
  String store;

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description = "The job of a new store, as for init. Default: webindex.")
  String pipeline;

  @Mixin BundleOptions bundle;

  @Option(names = "--partitions", paramLabel = "N", description = "Of a new store, as for init.")
  Integer partitions;

  @Option(
      names = "--every",
      paramLabel = "30m|now|off",
      description = "When to run, as for serve. Default: 30m.")
  String every;

  @Mixin PoisonOptions poison;

  @Option(names = "--cores", paramLabel = "N", description = "Of each worker. Default: 1.")
  Integer cores;

  @Option(
      names = "--serve-option",
      paramLabel = "WORD",
      description = "A further argument of serve, such as --serve-option=--keep=100.")
  List<String> serveOptions;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting of Spark (spark.*), ZooKeeper (zookeeper.*) or Hadoop.")
  Map<String, String> settings;

  @Option(
      names = "--jvm",
      paramLabel = "ROLE=OPTIONS",
      description = "JVM options for a role, or for 'executor'.")
  Map<String, String> jvm;

  @Mixin RecordBudgetOption recordBudget;

  Description description() {
    JobSpec job = bundle.spec();
    List<String> jars = job.jars().stream().map(jar -> jar.toAbsolutePath().toString()).toList();
    Map<String, String> files = new TreeMap<>();
    job.files().forEach((name, path) -> files.put(name, path.toAbsolutePath().toString()));
    List<String> initOptions = bundle.otherArguments();
    // Refused here, or else only the servers would say so, after all else has started.
    String schedule = every == null ? null : Schedule.parse(every).text();
    return new Description(
        store,
        pipeline == null && bundle.sql().isPresent() ? SqlJobs.NO_PIPELINE : pipeline,
        jars.isEmpty() ? null : jars,
        job.parameters().isEmpty() ? null : job.parameters(),
        files.isEmpty() ? null : files,
        initOptions.isEmpty() ? null : initOptions,
        partitions,
        schedule,
        poison.givenAction(),
        poison.givenLimit(),
        serveOptions,
        cores,
        null,
        null,
        settings(),
        jvm,
        null);
  }

  /** The budget is kept as the setting of Spark's that it is. */
  private Map<String, String> settings() {
    Map<String, String> all = new TreeMap<>(settings == null ? Map.of() : settings);
    recordBudget
        .budget()
        .ifPresent(time -> all.put("spark.deltaforge.recordBudget", time.toMillis() + "ms"));
    return all;
  }
}
