package dev.deltaforge.engine.ingest.part;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.store.sorted.Layout;
import java.io.Serializable;
import java.util.NavigableMap;
import java.util.UUID;

/**
 * All that a process must know to parse files of one batch.
 *
 * @param job the identity of the code whose checks the lines must pass, and of the schema version
 * @param outgoing the job that it is about to replace, whose checks they must pass too; or null
 * @param folder where the parts go
 * @param bodies how they keep their bodies
 * @param seen for a snapshot, what the files of the last one held, by their hashes; else null
 * @param knownBytes how large the batch is already known to be
 */
public record Recipe(
    String job,
    JobName outgoing,
    InputSchema schema,
    byte[] secret,
    String folder,
    Layout bodies,
    NavigableMap<String, Parsed> seen,
    long knownBytes)
    implements Serializable {

  /** Returns a path that no other attempt will choose. */
  String newPath() {
    return folder + "/" + UUID.randomUUID() + ".seg";
  }

  boolean isSnapshot() {
    return seen != null;
  }
}
