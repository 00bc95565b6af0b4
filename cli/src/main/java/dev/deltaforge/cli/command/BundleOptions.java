package dev.deltaforge.cli.command;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import dev.deltaforge.lifecycle.deploy.SqlJobs;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.IllformedLocaleException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Declares a job's bundle, for {@code init}, {@code deploy} and {@code cluster up}. */
public final class BundleOptions {
  @Option(
      names = "--jar",
      paramLabel = "JAR",
      parameterConsumer = JarArguments.class,
      description =
          "The jars of your own job and its libraries, or a folder of them. May be repeated.")
  List<Path> jars = new ArrayList<>();

  @Option(
      names = "--sql",
      paramLabel = "FILE",
      description =
          "Make the job of these CREATE TABLE and CREATE MATERIALIZED VIEW statements. With --pipeline too, views may read that job's tables.")
  Path sql;

  @Option(
      names = "--param",
      paramLabel = "K=V",
      description = "A value for the job's define(). Give them all each time: none is inherited.")
  Map<String, String> parameters = new TreeMap<>();

  @Option(
      names = "--file",
      paramLabel = "NAME=PATH",
      description =
          "A file or folder to store with the job. pipeline.file(NAME) is its path, and so is the parameter NAME.")
  Map<String, Path> files = new TreeMap<>();

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description = "An environment variable to store with the job. For a key, use --secret.")
  Map<String, String> variables = new TreeMap<>();

  @Option(
      names = "--property",
      paramLabel = "NAME=VALUE",
      description = "A system property to store with the job.")
  Map<String, String> properties = new TreeMap<>();

  @Option(
      names = "--secret",
      paramLabel = "NAME",
      description =
          "An environment variable that costly maps may read where they run. Its value is never stored.")
  Set<String> secrets = new TreeSet<>();

  @Option(
      names = "--absent",
      paramLabel = "NAME",
      description = "A path, variable or program that the job is not to find on any machine.")
  Set<String> absent = new TreeSet<>();

  @Option(
      names = "--allow-native",
      paramLabel = "NAME",
      description =
          "A native library that the job may load. What native code reads is not checked.")
  Set<String> nativeLibraries = new TreeSet<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      converter = Zones.class,
      description = "The job's time zone, such as UTC. Default: the live job's, or this machine's.")
  ZoneId zone;

  @Option(
      names = "--locale",
      paramLabel = "TAG",
      converter = Locales.class,
      description = "The job's locale, such as en-US. Default: the live job's, or this machine's.")
  Locale locale;

  public Optional<Path> sql() {
    return Optional.ofNullable(sql);
  }

  /** Returns the name of the job to deploy, if there is one, given that of --pipeline. */
  public Optional<String> jobOf(Optional<String> pipeline) {
    return sql == null ? pipeline : Optional.of(SqlCompiler.JOB);
  }

  /** Returns the bundle, with the SQL compiled if there is any. */
  public JobSpec compiled(Optional<String> pipeline) {
    return sql == null ? spec() : SqlJobs.compile(sql, pipeline, spec());
  }

  public JobSpec spec() {
    return new JobSpec(
        jars,
        parameters,
        files,
        new Declarations(variables, properties, secrets, absent, nativeLibraries),
        Optional.ofNullable(zone),
        Optional.ofNullable(locale));
  }

  /** Returns the arguments that declare all but the jars, parameters and files. */
  public List<String> otherArguments() {
    List<String> words = new ArrayList<>();
    sql().ifPresent(it -> words.add("--sql=" + it.toAbsolutePath()));
    variables.forEach((name, value) -> words.add("--env=" + name + "=" + value));
    properties.forEach((name, value) -> words.add("--property=" + name + "=" + value));
    secrets.forEach(name -> words.add("--secret=" + name));
    absent.forEach(name -> words.add("--absent=" + name));
    nativeLibraries.forEach(name -> words.add("--allow-native=" + name));
    Optional.ofNullable(zone).ifPresent(it -> words.add("--time-zone=" + it.getId()));
    Optional.ofNullable(locale).ifPresent(it -> words.add("--locale=" + it.toLanguageTag()));
    return words;
  }

  static final class Zones implements ITypeConverter<ZoneId> {
    @Override
    public ZoneId convert(String text) {
      try {
        return ZoneId.of(text);
      } catch (DateTimeException e) {
        throw new TypeConversionException(
            "'%s' is no time zone, such as UTC or Europe/Paris".formatted(text));
      }
    }
  }

  static final class Locales implements ITypeConverter<Locale> {
    @Override
    public Locale convert(String text) {
      try {
        return new Locale.Builder().setLanguageTag(text.replace('_', '-')).build();
      } catch (IllformedLocaleException e) {
        throw new TypeConversionException("'%s' is no language tag, such as en-US".formatted(text));
      }
    }
  }
}
