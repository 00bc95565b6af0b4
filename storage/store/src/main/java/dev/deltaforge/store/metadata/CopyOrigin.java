package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.store.io.Provenance;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.StoreIdentity;
import dev.deltaforge.zset.io.FileIO;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * What a copy of a store knows of its making. It is the body of the metadata's file, which no store
 * can lack.
 *
 * @param heads the last entry that each log had when the backup was made
 * @param lineage the text of the identity. A store that is no copy has none, and a copy by an
 *     earlier release has none or JSON
 */
record CopyOrigin(
    Map<String, Long> heads,
    VersionNumbers numbers,
    @JsonInclude(JsonInclude.Include.NON_NULL) String lineage) {
  static CopyOrigin in(EntryFile metadata) {
    byte[] body = metadata.body();
    return body.length == 0
        ? new CopyOrigin(Map.of(), VersionNumbers.PLAIN, null)
        : SavedJson.read(body, CopyOrigin.class);
  }

  /** Without a saved one, the secret is what is random, and the numbers tell its copies apart. */
  private StoreIdentity identity(StoreLogs.StoreMetadata metadata) {
    return lineage != null && !lineage.startsWith("{")
        ? new StoreIdentity(lineage)
        : StoreIdentity.from(
            metadata.id() + new String(SavedJson.write(numbers), StandardCharsets.UTF_8));
  }

  /** All that a charter says. */
  record Charter(
      StoreLogs.StoreMetadata metadata,
      CopyOrigin origin,
      StoreIdentity identity,
      boolean isPlainCopy) {}

  /** The logs in whose charter an origin is saved. */
  record Place(FileIO files, LogStore logs, String home) {
    /**
     * A plain copy has its own identity before anybody writes to it. That is saved before the copy
     * is marked, and the marks are read first, so all processes agree.
     */
    Charter read() {
      Provenance provenance = logs.provenance(home);
      try (EntryFile file = metadata()) {
        var metadata = SavedJson.read(file.summary(), StoreLogs.StoreMetadata.class);
        CopyOrigin origin = in(file);
        return new Charter(
            metadata,
            origin,
            provenance instanceof Provenance.Copied copy
                ? StoreIdentity.ofPlainCopy(metadata.id() + copy.trace())
                : origin.identity(metadata),
            provenance instanceof Provenance.Copied);
      }
    }

    boolean mayBePlainCopy() {
      return !logs.provenance(home).equals(Provenance.ORIGINAL);
    }

    void markAsOriginal() {
      logs.markAsOriginal(home);
    }

    VersionNumbers numbers() {
      try (EntryFile metadata = metadata()) {
        return in(metadata).numbers;
      }
    }

    void save(VersionNumbers numbers, StoreIdentity identity) {
      byte[] file;
      try (EntryFile metadata = metadata()) {
        CopyOrigin was = in(metadata);
        CopyOrigin next = new CopyOrigin(was.heads, numbers, identity.text());
        file = EntryFile.encode(0, 0, metadata.summary(), SavedJson.write(next));
      }
      logs.replaceCharter(home, file);
    }

    private EntryFile metadata() {
      return new EntryFile(files, logs.charter(home), 0);
    }
  }
}
