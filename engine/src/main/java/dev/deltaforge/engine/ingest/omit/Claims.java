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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import javax.crypto.spec.SecretKeySpec;

/**
 * Gathers what the labels of one upload say, while its chunks are parsed on many threads. A label
 * is a handle in hexadecimal, followed by a tag if the record is omitted.
 */
public final class Claims {
  /** A batch with at most this many lines lists their keys' hashes in the log. */
  private static final int MOST_LISTED_KEYS = 512;

  private static final int EVENTS_PER_LOCK = 1024;
  private static final HexFormat HEX = HexFormat.of();

  final KeyEvents events;
  final KeyFilter claimedKeys = new KeyFilter();

  private final SecretKeySpec tagKey;
  private final Spool spool;
  private final List<Long> sentKeys = new ArrayList<>();
  private final NavigableMap<Long, Block> tagsByOffset = new TreeMap<>();
  private long count;

  /** The spool takes all that does not fit in a few megabytes. */
  public Claims(Store store, String job, String input, Spool spool) {
    this.spool = spool;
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
  public synchronized List<Long> sentKeys() {
    return sentKeys.size() > MOST_LISTED_KEYS ? null : List.copyOf(sentKeys);
  }

  /** Returns a line of text for each line that was sent: its handle, and an upsert's tag. */
  public synchronized List<Block> tags() {
    return List.copyOf(tagsByOffset.values());
  }

  private record Event(ByteBuffer row, long keyHash, boolean isClaim) {}

  private synchronized void addAll(List<Event> some) {
    for (Event event : some) {
      events.add(event.row().array(), event.row().limit());
      if (event.isClaim()) {
        count++;
        claimedKeys.add(event.keyHash());
      } else if (sentKeys.size() <= MOST_LISTED_KEYS) {
        sentKeys.add(event.keyHash());
      }
    }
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
