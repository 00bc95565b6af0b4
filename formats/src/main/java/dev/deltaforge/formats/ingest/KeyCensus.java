package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.PendingReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Counts an input's records whose keys some files do not mention. The mentioned keys' hashes wait
 * in a temporary file, and the input's are compared with them in slices that fit the heap.
 */
public final class KeyCensus implements Closeable {
  private final Ingest ingest;
  private final InputKeys keys;
  private final long keysInASlice;
  private final HashFile hashes;

  KeyCensus(Ingest ingest, InputKeys keys, long keysInASlice) throws IOException {
    this.ingest = ingest;
    this.keys = keys;
    this.keysInASlice = keysInASlice;
    hashes = new HashFile();
  }

  /** Notes the key of each upsert and delete in these files, and accepts none of them. */
  public void mention(List<FileSource> files) {
    var unused =
        ingest.runOnce(
            Submission.fresh().withInput(keys.input()),
            ingestion -> {
              List<ParsedFile> parsed =
                  ingest.parse(ingestion.shares().get(0), files, Optional.empty());
              for (ParsedFile one : parsed) {
                keys.forEachLine(
                    one.parts(),
                    (line, end) ->
                        hashes.add(InputKeys.hashOf(InputKeys.keyOf(line, HEADER, end))));
              }
              return parsed;
            });
  }

  /** Returns how many records the input has, after all accepted batches, under other keys. */
  public long countUnmentioned() {
    try (var reader = new PendingReader(keys.store())) {
      return reader.read((head, batches) -> countUnmentioned(keys.after(head, batches)));
    }
  }

  private long countUnmentioned(Contents contents) {
    var guard = new DeletionGuard(keys.store(), keys.input(), keys.shape());
    long slices = guard.mostKeysIn(contents) / keysInASlice + 1;
    long count = 0;
    for (long slice = 0; slice < slices; slice++) {
      long own = slice;
      Set<Long> left = guard.keyHashesIn(contents, it -> Math.floorMod(it, slices) == own);
      hashes.removeFrom(left);
      count += left.size();
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    hashes.close();
  }
}
