package dev.deltaforge.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Provenance;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The logs of a store in a bucket. Nothing is renamed or overwritten: the logs stay where they were
 * written, and are installed by creating the one file that names their home.
 */
final class ObjectLogs implements LogStore {

  private static final String MARK = "original-";

  private final Storage objects;
  private volatile boolean isMarked;

  ObjectLogs(Storage objects) {
    this.objects = objects;
  }

  @Override
  public String newHome() {
    return Folders.LOGS + "-" + UUID.randomUUID();
  }

  @Override
  public boolean install(String home) {
    return point(POINTER, home);
  }

  @Override
  public void replace(String home) {
    List<String> earlier = home().stream().toList();
    if (!point(revision(POINTER, lastRevision(POINTER) + 1), home)) {
      throw new DamagedFileException(home, "something else is writing to this copy");
    }
    objects.delete(earlier);
  }

  private boolean point(String pointer, String home) {
    markAsOriginal(home);
    return objects.putIfAbsent(pointer, EntryFile.encode(0, 0, home.getBytes(UTF_8), new byte[0]))
        || home().equals(Optional.of(home));
  }

  @Override
  public Optional<String> home() {
    if (objects.size(POINTER).isEmpty()) {
      return Optional.empty();
    }
    try (EntryFile pointer = new EntryFile(objects, revision(POINTER, lastRevision(POINTER)), 0)) {
      return Optional.of(new String(pointer.summary(), UTF_8));
    }
  }

  @Override
  public CommitLog log(String prefix, long leastHead, IdentityGuard guard) {
    return new ObjectLog(objects, prefix, leastHead, guard);
  }

  @Override
  public String charter(String home) {
    return revision(home + CHARTER, lastRevision(home + CHARTER));
  }

  /** If a rival takes the revision, it is as if the rival's charter had replaced this one. */
  @Override
  public void replaceCharter(String home, byte[] charter) {
    objects.putIfAbsent(revision(home + CHARTER, lastRevision(home + CHARTER) + 1), charter);
  }

  @Override
  public void markAsOriginal(String home) {
    if (isMarked) {
      return;
    }
    try {
      objects.putIfAbsent(home + "/" + markOf(home), new byte[0]);
      isMarked = true;
    } catch (DeltaForgeException e) {
      // The next call tries again.
    }
  }

  @Override
  public Provenance provenance(String home) {
    List<String> marks = objects.list(home).stream().filter(it -> it.startsWith(MARK)).toList();
    String own = markOf(home);
    return marks.isEmpty() || marks.contains(own)
        ? Provenance.ORIGINAL
        : new Provenance.Copied(own);
  }

  /** A copy lies elsewhere, or its files were written later. A hash of content would not differ. */
  private String markOf(String home) {
    long written = objects.status(home + CHARTER).map(FileStatus::modifiedNanos).orElse(0L);
    return MARK + UUID.nameUUIDFromBytes((objects.location() + " " + written).getBytes(UTF_8));
  }

  private int lastRevision(String file) {
    int revision = 0;
    while (objects.size(revision(file, revision + 1)).isPresent()) {
      revision++;
    }
    return revision;
  }

  private static String revision(String file, int revision) {
    return file + (revision == 0 ? "" : "-" + revision);
  }
}
