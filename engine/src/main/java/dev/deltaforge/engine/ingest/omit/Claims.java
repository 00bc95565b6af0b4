package dev.deltaforge.engine.ingest.omit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.ingest.json.BadLineException;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.engine.ingest.part.LabelReader;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.engine.ingest.stream.Chunk;
import dev.deltaforge.engine.task.Block;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.KeyHashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.spec.SecretKeySpec;

/**
 * Gathers what the labels of one upload say, while its chunks are parsed on many threads. A label
 * is a handle in hexadecimal, followed by a tag if the record is omitted.
 */
public final class Claims implements AutoCloseable {
  /** A batch with at most this many lines lists their keys' hashes in the log. */
  private static final int MOST_LISTED_KEYS = 512;

  private static final int EVENTS_PER_LOCK = 1024;
  private static final int CLAIM_BYTES = Long.BYTES + Tags.HANDLE;
  private static final HexFormat HEX = HexFormat.of();

  final KeyEvents events;
  final KeyFilter claimedKeys;

  private final SecretKeySpec tagKey;
  private final Spool spool;
  private final AtomicLong budget;

  /** For each omitted record, its key's hash and its handle. */
  private final List<Block> claimed = new ArrayList<>();

  private final List<Long> sentKeys = new ArrayList<>();
  private final NavigableMap<Long, Block> tagsByOffset = new TreeMap<>();
  private long count;

  /** Beyond a sort buffer, it takes memory from the shared budget, and then uses local disk. */
  public Claims(Store store, String job, String input, Spool spool, AtomicLong budget) {
    this.spool = spool;
    this.budget = budget;
    claimedKeys = new KeyFilter(budget);
    tagKey = Tags.key(store.secret(), job, input);
    events = new KeyEvents(store.partitions(), spool);
  }

  public LabelReader readerOf(Chunk chunk) {
    return new Reader(chunk);
  }

  /** Returns how many records are omitted. */
  public synchronized long count() {
    return count;
  }

  /** Returns the hashes of the keys of the lines that were sent, or null if they are too many. */
  public synchronized KeyHashes sentKeys() {
    return sentKeys.size() > MOST_LISTED_KEYS
        ? null
        : new KeyHashes(sentKeys.stream().mapToLong(Long::longValue).toArray());
  }

  /** Returns a line of text for each line that was sent: its handle, and an upsert's tag. */
  public synchronized List<Block> tags() {
    return List.copyOf(tagsByOffset.values());
  }

  /**
   * Returns lines with the handles of the omitted records whose keys other writers have written.
   */
  public List<Block> contested(NoConflict precondition, long logged) {
    HandleList handles = new HandleList(spool);
    try (KeyFilter written = new KeyFilter(budget)) {
      precondition.forEachConflict(logged, written::add);
      for (Block block : claimed) {
        ByteBuffer claims = ByteBuffer.allocate(block.size());
        block.read(0, claims.array(), 0, block.size());
        for (int at = 0; at < block.size(); at += CLAIM_BYTES) {
          if (written.test(claims.getLong(at))) {
            handles.add(claims.array(), at + Long.BYTES);
          }
        }
      }
    }
    return handles.finish();
  }

  @Override
  public void close() {
    claimedKeys.close();
  }

  private record Event(ByteBuffer row, long keyHash, boolean isClaim) {}

  private synchronized void addAll(List<Event> some) {
    ByteBuffer claims = ByteBuffer.allocate(some.size() * CLAIM_BYTES);
    for (Event event : some) {
      byte[] row = event.row().array();
      events.add(row, row.length);
      if (event.isClaim()) {
        count++;
        claimedKeys.add(event.keyHash());
        claims.putLong(event.keyHash()).put(row, row.length - Tags.HANDLE, Tags.HANDLE);
      } else if (sentKeys.size() <= MOST_LISTED_KEYS) {
        sentKeys.add(event.keyHash());
      }
    }
    claimed.add(spool.add(Arrays.copyOf(claims.array(), claims.position())));
  }

  private synchronized void addTags(long offset, byte[] text) {
    tagsByOffset.put(offset, spool.add(text));
  }

  private final class Reader implements LabelReader {
    private final Chunk chunk;
    private final Tags tags = new Tags(tagKey);
    private final byte[] label = new byte[Tags.HANDLE + Tags.TAG];
    private final RowWriter row = new RowWriter();
    private final List<Event> gathered = new ArrayList<>();
    private final StringBuilder issued = new StringBuilder();

    Reader(Chunk chunk) {
      this.chunk = chunk;
    }

    @Override
    public byte[] omitted(LineReader line) {
      decodeLabel(line);
      if (line.labelLength() == 2 * Tags.HANDLE) {
        return null;
      }
      if (line.isDelete()) {
        // To take this for a claim would drop the delete.
        throw new BadLineException("is a delete, and so must have no tag");
      }
      byte[] fingerprint = tags.fingerprint(label);
      long keyHash = begin(line);
      row.writeBytes(fingerprint, 0, Parts.FINGERPRINT);
      row.writeBytes(label, 0, Tags.HANDLE);
      gather(keyHash, true);
      return fingerprint;
    }

    @Override
    public void sent(LineReader line, byte[] fingerprint) {
      long keyHash = begin(line);
      HEX.formatHex(issued, label, 0, Tags.HANDLE);
      if (!line.isDelete()) {
        row.writeBytes(fingerprint, 0, Parts.FINGERPRINT);
        HEX.formatHex(issued, tags.tag(fingerprint, label));
      }
      issued.append('\n');
      gather(keyHash, false);
    }

    @Override
    public void finish() {
      addAll(gathered);
      if (!issued.isEmpty()) {
        addTags(chunk.start(), issued.toString().getBytes(US_ASCII));
      }
    }

    private long begin(LineReader line) {
      line.writeKey(KeyEvents.begin(row));
      return events.stamp(row, KeyEvents.NEW + chunk.start() + line.start());
    }

    private void gather(long keyHash, boolean isClaim) {
      gathered.add(new Event(ByteBuffer.wrap(row.toArray()), keyHash, isClaim));
      if (gathered.size() == EVENTS_PER_LOCK) {
        addAll(gathered);
        gathered.clear();
      }
    }

    private void decodeLabel(LineReader line) {
      int digits = line.labelLength();
      if (digits != 2 * Tags.HANDLE && digits != 2 * label.length) {
        throw badLabel();
      }
      byte[] text = chunk.bytes();
      try {
        for (int i = 0, at = line.start(); i < digits / 2; i++, at += 2) {
          label[i] =
              (byte) (HexFormat.fromHexDigit(text[at]) << 4 | HexFormat.fromHexDigit(text[at + 1]));
        }
      } catch (NumberFormatException e) {
        throw badLabel();
      }
    }

    private BadLineException badLabel() {
      return new BadLineException("does not start with 48 or 80 hexadecimal digits");
    }
  }
}
