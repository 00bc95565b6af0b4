package dev.deltaforge.engine.shuffle;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Varints;
import dev.deltaforge.zset.Words;
import java.util.Arrays;

/**
 * Consecutive rows for one channel that share a key prefix and a weight, and are routed, sorted and
 * sent as one row. {@code (a.com, cat)} and {@code (a.com, dog)} become {@code (a.com, [cat,
 * dog])}, in which each suffix follows its length.
 *
 * <p>A list means exactly its rows. Nothing that is saved depends on where lists begin and end.
 */
public final class RowList {
  private static final int ONE_BYTE_LENGTHS = 1 << 7;

  private final RowWriter bytes = new RowWriter();
  private final RowWriter row = new RowWriter();
  private final Varints lengths = new Varints();
  private final RowReader in = new RowReader();

  private int channel;
  private int via;
  private long weight;
  private int prefixEnd;
  private int count;

  /** Where the last whole suffix ends. The job's code may fail in the middle of one. */
  private int end;

  /** Null unless it is {@link #spread}. */
  private Shape wholeKey;

  private int partitions;
  private int suffixStart;
  private int suffixEnd;

  /** Makes it an empty list with the partition and the prefix that {@code first} starts with. */
  public void begin(int newChannel, byte[] first, int newPrefixEnd, long newWeight) {
    bytes.truncate(0).writeBytes(first, 0, newPrefixEnd);
    channel = newChannel;
    prefixEnd = newPrefixEnd;
    weight = newWeight;
    clear();
  }

  /** Drops the rows, and keeps the prefix. */
  public void clear() {
    via = channel;
    wholeKey = null;
    end = prefixEnd;
    count = 0;
  }

  /** Returns whether the row has this prefix, since no encoded value starts with another. */
  public boolean hasPrefixOf(RowWriter other) {
    int from = Partitions.PREFIX;
    return 0 < prefixEnd
        && prefixEnd <= other.length()
        && Arrays.equals(bytes.bytes(), from, prefixEnd, other.bytes(), from, prefixEnd);
  }

  /** Adds a row that has its prefix. */
  public void add(RowWriter other) {
    addSuffix(other.bytes(), prefixEnd, other.length());
  }

  private void addSuffix(byte[] source, int from, int to) {
    Varints.write(bytes.truncate(end), to - from);
    bytes.writeBytes(source, from, to);
    end = bytes.length();
    count++;
  }

  /** Returns where to write one more suffix, which counts from {@link #endSuffix} on. */
  public RowWriter beginSuffix() {
    bytes.truncate(end).writeByte(0);
    return bytes;
  }

  public void endSuffix() {
    int size = bytes.length() - end - 1;
    if (size < ONE_BYTE_LENGTHS) {
      bytes.bytes()[end] = (byte) size;
      end = bytes.length();
      count++;
    } else {
      row.truncate(0).writeBytes(bytes.bytes(), end + 1, bytes.length());
      addSuffix(row.bytes(), 0, size);
    }
  }

  /** Has its rows go one by one to another channel, each in the partition of its whole key. */
  public void spread(int otherChannel, Shape key, int ofPartitions) {
    via = otherChannel;
    wholeKey = key;
    partitions = ofPartitions;
  }

  /** Moves before the first row. */
  public void rewind() {
    lengths.bytes = bytes.bytes();
    suffixEnd = prefixEnd;
    row.truncate(0).writeBytes(bytes.bytes(), 0, prefixEnd);
  }

  /** Moves to the next row, and returns whether there is one. */
  public boolean next() {
    if (suffixEnd == end) {
      return false;
    }
    lengths.position = suffixEnd;
    int size = lengths.readInt();
    suffixStart = lengths.position;
    suffixEnd = suffixStart + size;
    return true;
  }

  /** Returns the whole row that it stands on, routed. */
  public RowWriter row() {
    int size = suffixEnd - suffixStart;
    if (prefixEnd + size <= row.bytes().length) {
      Words.append(bytes.bytes(), suffixStart, row.bytes(), prefixEnd, size);
      row.truncate(prefixEnd + size);
    } else {
      row.truncate(prefixEnd).writeBytes(bytes.bytes(), suffixStart, suffixEnd);
    }
    if (wholeKey != null) {
      wholeKey.skip(in.reset(row.bytes(), Partitions.PREFIX));
      Partitions.route(row.bytes(), in.position(), partitions);
    }
    return row;
  }

  /** Returns the array whose first {@link #length} bytes are the list as one row. */
  public byte[] bytes() {
    return bytes.bytes();
  }

  public int length() {
    return end;
  }

  public int prefixEnd() {
    return prefixEnd;
  }

  public int suffixStart() {
    return suffixStart;
  }

  public int suffixLength() {
    return suffixEnd - suffixStart;
  }

  public int count() {
    return count;
  }

  public long weight() {
    return weight;
  }

  /** Returns the channel that its rows are meant for. */
  public int channel() {
    return channel;
  }

  /** Returns the channel that they are sent to, which is another if it is {@link #spread}. */
  public int via() {
    return via;
  }
}
