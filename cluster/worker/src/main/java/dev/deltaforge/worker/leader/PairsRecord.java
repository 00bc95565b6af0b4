package dev.deltaforge.worker.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.zset.io.OpenFile;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Pairs} in the store, as a line for each shard's owner, so that a new leader
 * finds the caches as they are. It is only a hint: if it is lost or stale, runs are slower.
 */
record PairsRecord(Storage storage, String folder) {
  private static final Logger LOG = LoggerFactory.getLogger(PairsRecord.class);

  Pairs read() {
    try {
      Optional<String> name = newestOf(storage.list(folder));
      if (name.isEmpty()) {
        return Pairs.NONE;
      }
      byte[] text =
          OpenFile.readStart(storage, folder + "/" + name.get(), (int) part(name.get(), 1));
      return new Pairs(new String(text, UTF_8).lines().map(Address::parse).toList());
    } catch (DeltaForgeException | IllegalArgumentException e) {
      LOG.warn("The workers are paired anew, since their record is unreadable. {}", e.getMessage());
      return Pairs.NONE;
    }
  }

  /** Returns whether it is written. */
  boolean write(Pairs pairs) {
    byte[] text =
        pairs.owners().stream().map(it -> it + "\n").collect(Collectors.joining()).getBytes(UTF_8);
    try {
      storage.prepare(folder);
      List<String> older = storage.list(folder);
      long number = newestOf(older).map(name -> part(name, 0) + 1).orElse(1L);
      // A reader must know a file's size, so the name tells it.
      if (storage.putIfAbsent("%s/%s-%s".formatted(folder, number, text.length), text)) {
        storage.delete(older.stream().map(name -> folder + "/" + name).toList());
        return true;
      }
    } catch (DeltaForgeException e) {
      LOG.debug("The pairs will be recorded later.", e);
    }
    return false;
  }

  private static Optional<String> newestOf(List<String> names) {
    return names.stream()
        .filter(name -> name.matches("\\d{1,15}-\\d{1,7}"))
        .max(Comparator.comparingLong(name -> part(name, 0)));
  }

  private static long part(String name, int which) {
    return Long.parseLong(name.split("-", 2)[which]);
  }
}
