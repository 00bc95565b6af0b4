package dev.deltaforge.faults.load;

import dev.deltaforge.faults.history.Event.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Quarantines, releases, rewrites and deletes a few pages of its own, in any order. Half of them
 * change their content, and are named by the fingerprint of their first revision, which is often
 * stale. The others never change, and are named by their keys alone.
 */
final class Quarantiner {
  private static final int PAGES = 6;

  private final Sender sender;
  private final Reads reads;
  private final Web web;
  private final Random random;
  private final Map<String, String> fingerprints = new HashMap<>();

  Quarantiner(Sender sender, Reads reads, Web web, Random random) {
    this.sender = sender;
    this.reads = reads;
    this.web = web;
    this.random = random;
  }

  /** Learns the fingerprints from the list of quarantined pages. Call it before any rollback. */
  void prepare() {
    sender.submit(firstRevisions());
    for (int index = 0; index < PAGES; index++) {
      sender.mark(Kind.QUARANTINE, web.upsert(Web.reservedPage(index), 0), null);
    }
    reads.calls().run(reads.server().get(), "auto");
    fingerprints.putAll(reads.quarantined());
    quarantineByStaleFingerprint(Web.reservedPage(1));
  }

  /**
   * Shows the checker a quarantine that must be ignored, and then leaves the page as it was. The
   * random steps send few of these, and a snapshot or a rollback can hide them all.
   */
  private void quarantineByStaleFingerprint(int page) {
    String first = web.upsert(page, 0);
    String fingerprint = fingerprints.get(web.url(page));
    sender.submit(web.upsert(page, 1));
    sender.mark(Kind.QUARANTINE, first, fingerprint);
    reads.calls().run(reads.server().get(), "auto");
    reads.quarantined();
    sender.submit(first);
    sender.mark(Kind.QUARANTINE, first, fingerprint);
  }

  String firstRevisions() {
    return IntStream.range(0, PAGES)
        .mapToObj(index -> web.upsert(Web.reservedPage(index), 0))
        .collect(Collectors.joining());
  }

  void step() {
    int page = Web.reservedPage(random.nextInt(PAGES));
    boolean changes = page % 2 == 0;
    String first = web.upsert(page, 0);
    String fingerprint = changes ? fingerprints.get(web.url(page)) : null;
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> sender.mark(Kind.QUARANTINE, first, fingerprint);
      case 4, 5 -> sender.mark(Kind.RELEASE, first, fingerprint);
      case 6 -> sender.submit(web.delete(page));
      case 7, 8 -> sender.submit(changes ? web.upsert(page, 1) : first);
      default -> sender.submit(first);
    }
    reads.quarantined();
  }
}
