package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.PendingReader;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Counts an input's records whose keys some files do not mention. The mentioned keys' hashes wait
 * in a temporary file, and the input's are compared with them in slices that fit the heap.
 */
public final class KeyCensus implements Closeable {
  static final long KEYS_IN_A_SLICE = Runtime.getRuntime().maxMemory() / 8 / 200;

  private final Ingest ingest;
  private final InputKeys keys;
  private final long keysInASlice;
  private final FileChannel file;
  private final DataOutputStream hashes;

  KeyCensus(Ingest ingest, InputKeys keys, long keysInASlice) throws IOException {
    this.ingest = ingest;
    this.keys = keys;
    this.keysInASlice = keysInASlice;
    file =
        FileChannel.open(
            Files.createTempFile("deltaforge-keys-", null), READ, WRITE, DELETE_ON_CLOSE);
    hashes = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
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
                    (line, end) -> add(InputKeys.hashOf(InputKeys.keyOf(line, HEADER, end))));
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
    try {
      hashes.flush();
      for (long slice = 0; slice < slices; slice++) {
        long own = slice;
        Set<Long> left = guard.keyHashesIn(contents, it -> Math.floorMod(it, slices) == own);
        var in =
            new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
        for (long more = file.size() / Long.BYTES; more > 0 && !left.isEmpty(); more--) {
          left.remove(in.readLong());
        }
        count += left.size();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void add(long hash) {
    try {
      hashes.writeLong(hash);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
