package dev.deltaforge.cli.access;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.RecordAtFault;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Why the last run from a command line failed, for {@code status} to tell. It is only a note: it
 * counts while the version that the run started from is the newest, and to lose it does no harm.
 */
final class LastFailure {
  private static final Logger LOG = LoggerFactory.getLogger(LastFailure.class);
  private static final String PREFIX = Folders.LAST_FAILURE;

  private LastFailure() {}

  static void record(Store store, DeltaForgeException failure) {
    try {
      long head = store.head().number();
      int attempts = find(store, head).map(note -> note.path("attempts").asInt()).orElse(0) + 1;
      byte[] note =
          WIRE.write(
              new Failure(
                  Instant.now(),
                  failure.code(),
                  failure.getMessage(),
                  attempts,
                  RecordAtFault.in(failure)));
      forget(store);
      // A reader must know a file's size, so the name tells it.
      store.storage().putIfAbsent(PREFIX + head + "-" + note.length, note);
    } catch (DeltaForgeException e) {
      LOG.debug("The failure cannot be noted in the store.", e);
    }
  }

  static Optional<JsonNode> find(Store store, long head) {
    for (String name : names(store, PREFIX + head + "-")) {
      byte[] note = new byte[Integer.parseInt(name.substring(name.lastIndexOf('-') + 1))];
      try (var file = store.storage().open(name)) {
        file.read(0, note, 0, note.length);
        return Optional.of(WIRE.read(note, JsonNode.class));
      } catch (DeltaForgeException e) {
        LOG.debug("Another run has replaced the note.", e);
      }
    }
    return Optional.empty();
  }

  static void forget(Store store) {
    store.storage().delete(names(store, PREFIX));
  }

  private static List<String> names(Store store, String prefix) {
    return store.storage().list("").stream()
        .filter(name -> name.startsWith(prefix) && name.matches(PREFIX + "\\d+-\\d{1,9}"))
        .toList();
  }
}
