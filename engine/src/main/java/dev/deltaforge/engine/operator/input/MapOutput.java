package dev.deltaforge.engine.operator.input;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.cost.MapWork.InputVolume;
import dev.deltaforge.engine.input.SentRows;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.operator.RowOutput;
import dev.deltaforge.engine.operator.input.InputCoordinator.InputConfig;
import dev.deltaforge.engine.shuffle.RowList;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Receives and hashes the rows that a record maps to. It can buffer them, so that it can drop them
 * all if the old record had the same output, or else send only the difference between the two.
 *
 * <p>Outputs with the same hash are taken to be the same, so nobody may be able to craft a
 * collision: rows are hashed under the store's secret. The hash depends on neither their order nor
 * their routes.
 */
final class MapOutput implements RowOutput {
  private static final Hasher64 MIXER = Hashing.komihash5_0();

  /** In place of the end of its prefix, for a row that is not to go in a list. */
  private static final int NO_PREFIX = 0;

  private final Hasher64 secretHash;
  private final BufferedRows held;

  /** Rows that came in lists, have not cancelled, and are put into a list again. */
  private final RowList survivors = new RowList();

  private final long[] channelIds;
  private final long[] sentByChannel;
  private RowOutput next;
  private boolean onlyHashes;
  private boolean holding;
  private boolean holdsAll;
  private long hash;
  private long rows;
  private long passedOn;

  MapOutput(RowOutput next, OperatorContext context) {
    this.channelIds = context.channelIds();
    this.sentByChannel = new long[channelIds.length];
    this.held = new BufferedRows(context.thresholds().spills());
    this.next = next;
    this.secretHash = Hashing.polymurHash2_0(0, InputConfig.of(context).salt());
  }

  /** Starts on a record. */
  void begin() {
    onlyHashes = false;
    hash = 0;
    rows = 0;
  }

  /** Starts on a record whose rows are only hashed. */
  void beginTrial() {
    begin();
    onlyHashes = true;
  }

  /** Holds back the rows to come, as far as they fit, until they are dropped or released. */
  void hold() {
    holding = true;
    holdsAll = true;
  }

  /** Forgets the rows and returns true, unless some have been passed on. */
  boolean tryToDrop() {
    if (holdsAll) {
      holding = false;
      held.clear();
    }
    return holdsAll;
  }

  /** Sends the buffered rows, and returns how many rows were sent since the last release. */
  long release() {
    holding = false;
    held.release(this);
    sendSurvivors();
    long changedRows = passedOn;
    passedOn = 0;
    return changedRows;
  }

  @Override
  public void send(int channel, int via, RowWriter row, long weight) {
    int length = row.length() - Partitions.PREFIX;
    long content = secretHash.hashBytesToLong(row.bytes(), Partitions.PREFIX, length);
    long rowHash =
        MIXER.hashLongLongToLong(content, channel == CONTROL ? CONTROL : channelIds[channel]);
    if (channel != CONTROL) {
      hash += rowHash;
      rows++;
    }
    if (!onlyHashes) {
      holdOrPassOn(rowHash, channel, via, row, NO_PREFIX, weight);
    }
  }

  /** Each row is hashed alone, so that neither their order nor the ends of lists matter. */
  @Override
  public void send(RowList list) {
    int channel = list.channel();
    int prefixLength = list.prefixEnd() - Partitions.PREFIX;
    long prefix = secretHash.hashBytesToLong(list.bytes(), Partitions.PREFIX, prefixLength);
    long seed = MIXER.hashLongLongToLong(prefix, channelIds[channel]) | 1;
    boolean mayCancel = !onlyHashes && holding && (list.weight() > 0 || !held.isEmpty());
    int prefixEnd = list.via() == channel ? list.prefixEnd() : NO_PREFIX;
    long all = 0;
    for (list.rewind(); list.next(); ) {
      long suffix =
          secretHash.hashBytesToLong(list.bytes(), list.suffixStart(), list.suffixLength());
      long rowHash = suffix * seed;
      all += rowHash;
      if (mayCancel) {
        holdOrPassOn(rowHash, channel, list.via(), list.row(), prefixEnd, list.weight());
      }
    }
    hash += all;
    rows += list.count();
    if (mayCancel) {
      sendSurvivors();
    } else if (!onlyHashes) {
      holdsAll = false;
      count(all, list.count(), channel, list.weight());
      next.send(list);
    }
  }

  /** Takes the record to have the output that this row of the fingerprints describes. */
  void assume(RowWriter fingerprintRow) {
    hash = OutputHash.outputHash(fingerprintRow);
    rows = OutputHash.grow(fingerprintRow.bytes()[fingerprintRow.length() - 1]);
  }

  /** Drops what is held, and every row from now on. */
  void discardAll() {
    next = RowOutput.NOWHERE;
    held.clear();
  }

  long hash() {
    return hash;
  }

  long rows() {
    return rows;
  }

  /** Returns what it has sent for all records. */
  SentRows sent() {
    Map<Long, Long> byId = new HashMap<>();
    for (int channel = 0; channel < channelIds.length; channel++) {
      if (sentByChannel[channel] != 0) {
        byId.merge(channelIds[channel], sentByChannel[channel], Long::sum);
      }
    }
    return new SentRows(byId);
  }

  /** The old record is mapped last, so a retraction that finds no equal row never will. */
  private void holdOrPassOn(
      long rowHash, int channel, int via, RowWriter row, int prefixEnd, long weight) {
    boolean isHeld =
        holding
            && (held.addToEqualRow(rowHash, channel, via, row, weight)
                || (weight > 0 && held.add(rowHash, channel, via, row, prefixEnd, weight)));
    if (!isHeld) {
      holdsAll = false;
      passOn(rowHash, channel, via, row, prefixEnd, weight);
    }
  }

  private void passOn(
      long rowHash, int channel, int via, RowWriter row, int prefixEnd, long weight) {
    if (channel != CONTROL) {
      count(rowHash, 1, channel, weight);
    }
    if (prefixEnd == NO_PREFIX) {
      next.send(channel, via, row, weight);
      return;
    }
    if (survivors.count() == 0
        || survivors.channel() != channel
        || survivors.weight() != weight
        || !survivors.hasPrefixOf(row)) {
      sendSurvivors();
      survivors.begin(channel, row.bytes(), prefixEnd, weight);
    }
    survivors.add(row);
  }

  private void count(long rowHashes, int rowCount, int channel, long weight) {
    passedOn += rowCount * Math.abs(weight);
    sentByChannel[channel] += weight * rowHashes;
  }

  private void sendSurvivors() {
    if (survivors.count() > 0) {
      next.send(survivors);
      survivors.clear();
    }
  }

  /**
   * The rows of a new record, buffered so that the retractions of the old record can cancel them.
   * The table is small enough to stay in the processor's cache. Rows that do not fit are sent at
   * once.
   */
  private static final class BufferedRows {
    private static final int MOST_ROWS = 1 << 13;

    /** Open addressing, at most half full: one more than a row's number, or zero. */
    private final char[] slots = new char[2 * MOST_ROWS];

    private final RowWriter bytes = new RowWriter();
    private final RowWriter released = new RowWriter();
    private final int mostRows;
    private final int mostBytes;
    private Row[] rows = {};
    private int count;

    /** Used again and again, so that holding a row allocates nothing. */
    private static final class Row {
      long hash;
      int channel;
      int via;
      int start;
      int prefixEnd;
      int end;
      int slot;
      long weight;
    }

    BufferedRows(Thresholds.Spills spills) {
      this.mostRows = Math.min(spills.heldRows(), MOST_ROWS);
      this.mostBytes = spills.heldBytes();
    }

    /** Adds the weight to an equal buffered row, and returns whether there is one. */
    boolean addToEqualRow(long hash, int channel, int via, RowWriter row, long weight) {
      for (int slot = firstSlot(hash); slots[slot] != 0; slot = nextSlot(slot)) {
        Row held = rows[slots[slot] - 1];
        if (held.via == via
            && held.channel == channel
            && Arrays.equals(bytes.bytes(), held.start, held.end, row.bytes(), 0, row.length())) {
          held.weight += weight;
          return true;
        }
      }
      return false;
    }

    /** Buffers a row that is not buffered yet, and returns whether there was room. */
    boolean add(long hash, int channel, int via, RowWriter row, int prefixEnd, long weight) {
      if (count == mostRows || row.length() > mostBytes - bytes.length()) {
        return false;
      }
      if (count == rows.length) {
        rows = Arrays.copyOf(rows, Math.max(64, 2 * count));
        Arrays.setAll(rows, i -> i < count ? rows[i] : new Row());
      }
      Row held = rows[count++];
      held.hash = hash;
      held.channel = channel;
      held.via = via;
      held.prefixEnd = prefixEnd;
      held.weight = weight;
      held.start = bytes.length();
      bytes.writeBytes(row.bytes(), 0, row.length());
      held.end = bytes.length();
      held.slot = firstSlot(hash);
      while (slots[held.slot] != 0) {
        held.slot = nextSlot(held.slot);
      }
      slots[held.slot] = (char) count;
      return true;
    }

    /** Sends the rows that have not cancelled, and forgets all. */
    void release(MapOutput output) {
      for (int i = 0; i < count; i++) {
        Row held = rows[i];
        if (held.weight != 0) {
          released.truncate(0).writeBytes(bytes.bytes(), held.start, held.end);
          output.passOn(held.hash, held.channel, held.via, released, held.prefixEnd, held.weight);
        }
      }
      clear();
    }

    boolean isEmpty() {
      return count == 0;
    }

    void clear() {
      for (; count > 0; count--) {
        slots[rows[count - 1].slot] = 0;
      }
      bytes.truncate(0);
    }

    private int firstSlot(long hash) {
      return (int) hash & slots.length - 1;
    }

    private int nextSlot(int slot) {
      return slot + 1 & slots.length - 1;
    }
  }

  /**
   * All that is saved of a record's mapping, at the end of its row of the fingerprints: a hash of
   * its output (8 bytes), then its size and its number of rows. The {@link ChangeDetector} reads
   * these rows for every line, so each size takes one byte, as a logarithm that is right within 6%.
   * Before those, a row may have the hash for the {@link EarlyCutoff} (8 bytes), or that of a
   * {@link ResultReader} (16).
   */
  static final class OutputHash {
    private static final int SIZES = 2;

    /** How many bytes it takes. */
    static final int BYTES = Long.BYTES + SIZES;

    private static final double STEPS_A_DOUBLING = 6;
    private static final int[] SHRUNK =
        IntStream.range(0, 512).map(OutputHash::logarithm).toArray();

    private OutputHash() {}

    static void write(RowWriter fingerprintRow, long outputHash, InputVolume volume) {
      fingerprintRow.writeFixed(outputHash, Long.BYTES);
      fingerprintRow.writeByte(shrink(volume.bytes()));
      fingerprintRow.writeByte(shrink(volume.rows()));
    }

    static long outputHash(RowWriter fingerprintRow) {
      return ByteBuffer.wrap(fingerprintRow.bytes())
          .getLong(fingerprintRow.length() - SIZES - Long.BYTES);
    }

    /** Returns the hash for the {@link EarlyCutoff}, given where the row's fingerprint ends. */
    static Optional<Long> resultHash(RowWriter fingerprintRow, int start) {
      return fingerprintRow.length() == start + 2 * Long.BYTES + SIZES
          ? Optional.of(ByteBuffer.wrap(fingerprintRow.bytes()).getLong(start))
          : Optional.empty();
    }

    static InputVolume volume(Cursor fingerprintRow) {
      return new InputVolume(
          grow(fingerprintRow.row()[fingerprintRow.length() - 2]),
          grow(fingerprintRow.row()[fingerprintRow.length() - 1]));
    }

    private static int shrink(long size) {
      return size < SHRUNK.length ? SHRUNK[(int) size] : logarithm(size);
    }

    private static int logarithm(long size) {
      return (int)
          Math.round(STEPS_A_DOUBLING * StrictMath.log1p((double) size) / StrictMath.log(2));
    }

    private static long grow(byte steps) {
      return Math.round(Math.pow(2, (steps & 0xFF) / STEPS_A_DOUBLING)) - 1;
    }
  }
}
