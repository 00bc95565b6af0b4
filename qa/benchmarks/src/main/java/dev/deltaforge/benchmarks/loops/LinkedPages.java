package dev.deltaforge.benchmarks.loops;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Pages on hosts of uneven sizes. Most links stay on their host, and a few pages get very many. */
final class LinkedPages {
  private static final double LOCAL_SHARE = 0.7;
  private static final int SEEDS = 100;

  private final Random random;
  private final int[][] links;
  private final int[] hostStart;
  private final int[] hostSize;
  private final List<Integer> byFame;

  LinkedPages(int pages, long seed) {
    random = new Random(seed);
    links = new int[pages][];
    hostStart = new int[pages];
    hostSize = new int[pages];
    for (int start = 0, size; start < pages; start += size) {
      size = (int) Math.min(Math.min(pages - start, pages / 50), 20 / (1 - random.nextDouble()));
      Arrays.fill(hostStart, start, start + size, start);
      Arrays.fill(hostSize, start, start + size, size);
    }
    byFame = IntStream.range(0, pages).boxed().collect(Collectors.toList());
    Collections.shuffle(byFame, random);
    Arrays.setAll(links, this::newLinks);
  }

  Path writeAll(Path file) throws IOException {
    return write(file, IntStream.range(0, links.length).toArray());
  }

  /** A tenth of the changed pages lose all links, a fifth get new ones, and the rest one or two. */
  Path writeChange(Path file, double share) throws IOException {
    int[] changed =
        random.ints(0, links.length).distinct().limit((long) (share * links.length)).toArray();
    for (int page : changed) {
      int kind = random.nextInt(10);
      if (kind == 0) {
        links[page] = new int[0];
      } else if (kind < 3 || links[page].length == 0) {
        links[page] = newLinks(page);
      } else {
        int how = random.nextInt(3);
        int lost = how == 0 ? -1 : links[page][random.nextInt(links[page].length)];
        IntStream gained = how == 1 ? IntStream.empty() : IntStream.of(target(page));
        links[page] =
            tidy(
                page, IntStream.concat(IntStream.of(links[page]).filter(it -> it != lost), gained));
      }
    }
    return write(file, changed);
  }

  private int[] newLinks(int page) {
    int count =
        random.nextInt(10) == 0 ? 0 : (int) Math.min(1000, 7 / Math.sqrt(1 - random.nextDouble()));
    return tidy(page, IntStream.range(0, count).map(any -> target(page)));
  }

  private static int[] tidy(int page, IntStream targets) {
    return targets.filter(it -> it != page).sorted().distinct().toArray();
  }

  private int target(int page) {
    return random.nextDouble() < LOCAL_SHARE
        ? hostStart[page] + (int) (hostSize[page] * Math.pow(random.nextDouble(), 3))
        : byFame.get((int) (links.length * Math.pow(random.nextDouble(), 4)));
  }

  private Path write(Path file, int[] pages) throws IOException {
    return Files.write(
        file,
        IntStream.of(pages)
            .mapToObj(
                page ->
                    "{\"id\":%d,\"seed\":%b,\"links\":%s}"
                        .formatted(page, byFame.get(page) < SEEDS, Arrays.toString(links[page])))
            .toList());
  }
}
