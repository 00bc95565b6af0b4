package dev.deltaforge.cli.command.operate;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Names a store, and the job to give it. */
final class JobOptions {
  @Parameters(index = "0", paramLabel = "STORE", description = "A folder, or hdfs://...")
  String store;

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      required = true,
      description = "A built-in job, such as webindex or wordcount, or a class in JAR.")
  String pipeline;

  @Option(
      names = "--jar",
      paramLabel = "JAR",
      description = "The jar of your own job. Repeat it for each library.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--param",
      paramLabel = "K=V",
      description = "A value for the job's define(). Give them all each time: none is inherited.")
  Map<String, String> parameters = new TreeMap<>();
}
