package dev.deltaforge.cli.command.sample;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import dev.deltaforge.corpus.Shard;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes the synthetic crawl and its loads, a folder for each batch. */
@Command(
    name = "generate",
    header = "Write a synthetic crawl for webindex, and batches that change it.",
    description = "Writes the folders 000-build, 001-tick and so on. Submit them in that order.")
public final class GenerateCommand extends Subcommand {
  private static final long PAGES_A_FILE = 25_000;
  private static final long WEB_PAGES_A_FILE = 300;

  @Option(
      names = "--pages",
      paramLabel = "N",
      required = true,
      description = "The size of the first crawl.")
  long pages;

  @Option(
      names = "--profile",
      paramLabel = "synthetic|web",
      description = {
        "Tidy pages of 2 KB, or pages as the open web has them, of 160 KB on average.",
        "Default: ${DEFAULT-VALUE}."
      })
  String profile = "synthetic";

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The same seed gives the same lines. Default: 1.")
  long seed = 1;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Where the folders go.")
  Path folder;

  @Option(
      names = "--loads",
      paramLabel = "LIST",
      description = {
        "What follows the first crawl: tick, noisy, realistic, day, recrawl, storm or cosmetic, each with an optional :PERCENT changed and xTIMES.",
        "Default: ${DEFAULT-VALUE}."
      })
  String loads = "tickx3,day,recrawl,storm:25";

  @Option(names = "--from", paramLabel = "N", description = "Skip the batches before number N.")
  int from;

  @Option(names = "--final", description = "Write only DIR/final: the whole crawl after all loads.")
  boolean finalCrawl;

  @Option(names = "--shard", paramLabel = "I/N", description = "Write only part I of N, from 0.")
  String shard = "0/1";

  @Option(
      names = "--files",
      paramLabel = "N",
      description = "Files in each folder. Default: by size, 4 to 64.")
  Integer files;

  @Option(names = "--compression", paramLabel = "plain|gz|zst", description = "Default: gz.")
  Compression compression = Compression.GZ;

  record Written(String folder, long lines, long changed, long bytes) {
    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%s: %,d lines, %,d changed", folder, lines, changed);
    }
  }

  @Override
  public Integer call() {
    try {
      List<Written> batches =
          write(new Corpus(pages, seed, Load.parse(loads), Profile.named(profile)));
      return report(
          Map.of("batches", batches),
          () -> batches.stream().map(Written::toString).collect(Collectors.joining("\n")));
    } catch (IllegalArgumentException e) {
      throw new DeltaForgeException(ErrorCode.BAD_USAGE, e.getMessage(), e);
    } catch (UncheckedIOException e) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
    }
  }

  private List<Written> write(Corpus end) {
    if (finalCrawl) {
      return List.of(write("final", end.crawl()));
    }
    int last = end.loads().size();
    require(
        from >= 0 && from <= last, "There is no batch %d: the last is %d.".formatted(from, last));
    List<Written> batches = new ArrayList<>();
    String number = "%0" + Math.max(3, String.valueOf(last).length()) + "d-";
    for (int step = from; step <= last; step++) {
      String name =
          step == 0 ? "build" : end.loads().get(step - 1).toString().replaceAll("[:/]", "-");
      batches.add(
          write(String.format(Locale.ROOT, number, step) + name, end.after(step).lastBatch()));
    }
    return batches;
  }

  private Written write(String name, Batch batch) {
    Shard part = Shard.parse(shard);
    long pagesAFile = Profile.named(profile).equals(Profile.WEB) ? WEB_PAGES_A_FILE : PAGES_A_FILE;
    int bySize = (int) Math.max(4, Math.min(64, pages / part.count() / pagesAFile));
    Path target = folder.resolve(name);
    err().println("Writing " + target);
    Batch.Size size = batch.writeFiles(target, part, files == null ? bySize : files, compression);
    return new Written(target.toString(), size.lines(), size.changed(), size.bytes());
  }
}
