package dev.deltaforge.benchmarks.harness;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Load;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The HTML files under a folder as a crawl, in which each subfolder is a site. The pages are real,
 * but their changes are not: each adds a paragraph with a link, which alters all the links'
 * weights.
 */
public final class RealPages implements Crawl {
  private static final int TICKS_A_DAY = 48;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<Page> pages = new ArrayList<>();
  private final List<Load> loads;
  private final Random random;
  private final Path folder;
  private final int files;
  private final Compression compression;

  private static final class Page {
    final Path file;
    final String url;
    int edits;

    Page(Path root, Path file) {
      this.file = file;
      String[] siteAndPath = root.relativize(file).toString().split("/", 2);
      String site = siteAndPath[0].replaceAll("[^A-Za-z0-9]", "-");
      url = "https://%s.org/%s".formatted(site, siteAndPath[siteAndPath.length - 1]);
    }

    byte[] line() throws IOException {
      StringBuilder html =
          new StringBuilder(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
      for (int edit = 0; edit < edits; edit++) {
        html.append("<p>Revised. See <a href='/news/%1$d'>note%1$d</a>.".formatted(edit));
      }
      return JSON.writeValueAsBytes(Map.of("url", url, "html", html));
    }
  }

  /** Takes all from {@code like} but its pages. */
  public RealPages(Path root, Workload like) throws IOException {
    loads = like.end().loads();
    random = new Random(like.end().seed());
    folder = like.folder();
    files = like.files();
    compression = like.compression();
    try (Stream<Path> all = Files.walk(root)) {
      all.filter(file -> file.toString().endsWith(".html"))
          .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
          .sorted()
          .forEach(file -> pages.add(new Page(root, file)));
    }
    Collections.shuffle(pages, random);
  }

  public int size() {
    return pages.size();
  }

  @Override
  public List<Workload.Step> writeSteps(int warmups) throws IOException {
    List<Workload.Step> steps = new ArrayList<>();
    steps.add(new Workload.Step("build", DataFolders.list(write(pages, "0")), pages.size()));
    int ticks = 0;
    for (Load load : loads) {
      boolean tick = load.kind() == Load.Kind.TICK;
      List<Page> visited = tick ? shareOf(ticks++ % TICKS_A_DAY) : pages;
      List<Page> changed =
          visited.stream().filter(page -> 100 * random.nextDouble() < load.percent()).toList();
      changed.forEach(page -> page.edits++);
      Path batch = write(load.repeatsUnchanged() ? visited : changed, "" + steps.size());
      String name = tick && ticks <= warmups ? "warmup" : load.toString();
      steps.add(new Workload.Step(name, DataFolders.list(batch), changed.size()));
    }
    return steps;
  }

  @Override
  public Path writeFinalCrawl() throws IOException {
    return write(pages, "final");
  }

  private List<Page> shareOf(int tick) {
    return pages.subList(size() * tick / TICKS_A_DAY, size() * (tick + 1) / TICKS_A_DAY);
  }

  private Path write(List<Page> batch, String name) throws IOException {
    Path into = Files.createDirectories(folder.resolve(name));
    for (int file = 0; file < files; file++) {
      Path path = into.resolve(file + compression.suffix());
      try (OutputStream out = compression.pack(Files.newOutputStream(path))) {
        for (int i = file; i < batch.size(); i += files) {
          out.write(batch.get(i).line());
          out.write('\n');
        }
      }
    }
    return into;
  }
}
