package dev.deltaforge.engine.input;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.engine.operator.GroupCursor;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.state.SetWriter;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.state.TaskFiles;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.blob.BlobFile.BlobUsage;
import dev.deltaforge.store.blob.BlobPointer;
import dev.deltaforge.store.blob.BlobReader;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.read.Difference;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The records in which two versions of one kept set differ. Segments that both name are not read.
 * It can be cut by partitions and sent to a task.
 */
public final class InputDifference implements Serializable {
  private static final long serialVersionUID = 1;

  private final String set;
  private final InputLayout input;
  private final int first;
  private final int last;

  /** The segments that only one of the versions names. */
  private final List<Segment> from;

  private final List<Segment> to;

  /** Those of the version that it leads to. */
  private final List<BlobFile> blobs;

  private InputDifference(
      String set,
      InputLayout input,
      int first,
      int last,
      List<Segment> from,
      List<Segment> to,
      List<BlobFile> blobs) {
    this.set = set;
    this.input = input;
    this.first = first;
    this.last = last;
    this.from = from;
    this.to = to;
    this.blobs = blobs;
  }

  /** Takes the routed keys whose records differ. */
  public interface Lines {
    /** Takes the record that a key is to have, which is empty if it is to have none. */
    void add(RowWriter routedKey, RowWriter record);
  }

  /** A difference as new files, which need none of the version that it leads to. */
  public static final class Copy implements Serializable {
    private static final long serialVersionUID = 1;

    private final String set;
    private final List<Segment> segments = new ArrayList<>();
    private final BlobChanges blobs = new BlobChanges();

    /** Makes an empty one. */
    public Copy(String set) {
      this.set = set;
    }

    public void add(Copy other) {
      segments.addAll(other.segments);
      blobs.add(other.blobs);
    }

    /** Returns what it adds to the set's content digest. */
    public Digest digest() {
      return blobs.net().inline(Segment.digestOf(segments));
    }

    public long bytes() {
      return Segment.bytesOf(segments) + BlobFile.bytesOf(blobs.written());
    }

    public void applyTo(StateEdit next) {
      next.add(set, segments);
      blobs.applyTo(next);
    }
  }

  /**
   * Returns what turns the set of one state into that of another.
   *
   * @param input the declared input whose current records the set holds. It is null for a set that
   *     no step maps, such as the records of an input that the job has dropped
   */
  public static InputDifference of(
      String set, InputLayout input, State from, State to, int partitions) {
    return new InputDifference(
        set,
        input,
        0,
        partitions - 1,
        SignedSegments.without(from.segments(set), to.segments(set)),
        SignedSegments.without(to.segments(set), from.segments(set)),
        to.blobFiles(set));
  }

  public String set() {
    return set;
  }

  /** Returns the name of the declared input, or null. */
  public String input() {
    return input == null ? null : input.name();
  }

  /** Returns the share of these partitions, both inclusive. */
  public InputDifference within(int low, int high) {
    return new InputDifference(
        set,
        input,
        low,
        high,
        from.stream().filter(segment -> segment.overlaps(low, high)).toList(),
        to.stream().filter(segment -> segment.overlaps(low, high)).toList(),
        blobs.stream().filter(file -> file.overlaps(low, high)).toList());
  }

  /** Returns the size of the segments that it has to read. */
  public long bytes() {
    return Segment.bytesOf(from) + Segment.bytesOf(to);
  }

  /** Estimates the stored size of the bodies to bring back: an average one for every other row. */
  public long bodyBytes() {
    BlobUsage live = BlobFile.usageOf(blobs);
    long rows = Stream.concat(from.stream(), to.stream()).mapToLong(Segment::entries).sum();
    return Math.min(rows / 2, live.bodies()) * (live.bytes() / Math.max(1, live.bodies()));
  }

  /**
   * Gives each routed key of a declared input whose record differs. A body that has only moved to
   * another file is no difference. Returns what all this adds to the set's content digest.
   */
  public Digest read(SegmentReader reader, TaskContext context, Lines lines) {
    return read(reader, bodies(reader, context), input.keyShape(), context::checkWanted, lines);
  }

  /** Throws if a body that the difference would bring back is damaged. */
  public void checkBodies(SegmentReader reader, Shape key) {
    var unused = read(reader, new BlobReader(reader, blobs), key, () -> {}, (routed, record) -> {});
  }

  private Digest read(
      SegmentReader reader, BlobReader bodies, Shape key, Runnable checkWanted, Lines lines) {
    Difference difference = new Difference(reader, from, to);
    RowWriter stored = new RowWriter();
    RowWriter record = new RowWriter();
    Digest all = Digest.EMPTY;
    for (int partition = first; partition <= last; partition++) {
      for (GroupCursor rows = new GroupCursor(select(difference, partition, checkWanted), key);
          rows.nextKey(); ) {
        Digest change = Digest.EMPTY;
        stored.truncate(0);
        while (rows.next()) {
          change = change.plus(BlobPointer.recordDigest(rows.row(), rows.length(), rows.weight()));
          if (rows.weight() > 0) {
            stored.writeBytes(rows.row(), 0, rows.length());
          }
        }
        if (!change.equals(Digest.EMPTY)) {
          all = all.plus(change);
          if (stored.length() > 0) {
            bodies.read(stored.bytes(), stored.length(), record);
          }
          lines.add(rows.key(), stored.length() == 0 ? stored : record);
        }
      }
    }
    return all;
  }

  /** Writes the difference as rows to add to the set. It needs no key, and so no job. */
  public Copy copy(SegmentReader reader, TaskContext context, TaskFiles files) {
    Difference difference = new Difference(reader, from, to);
    Copy copy = new Copy(set);
    if (SetNames.isOrder(set)) {
      // These rows have no bodies.
      SetWriter out = files.writer(set);
      for (int partition = first; partition <= last; partition++) {
        for (Cursor rows = select(difference, partition, context::checkWanted); rows.next(); ) {
          out.add(rows.row(), rows.length(), rows.weight());
        }
      }
      copy.segments.addAll(out.finish());
      return copy;
    }
    BlobReader bodies = bodies(reader, context);
    // A copied body gives its row another place in the order, so retractions are written apart.
    SetWriter added = files.writer(set);
    SetWriter retracted = files.writer(set);
    RecordWriter additions = new RecordWriter(set, added, files, copy.blobs);
    RecordWriter retractions = new RecordWriter(set, retracted, files, copy.blobs);
    for (int partition = first; partition <= last; partition++) {
      for (Cursor rows = select(difference, partition, context::checkWanted); rows.next(); ) {
        if (rows.weight() > 0) {
          additions.copy(rows, bodies);
        } else {
          retractions.retract(rows);
        }
      }
    }
    additions.finish();
    copy.segments.addAll(added.finish());
    copy.segments.addAll(retracted.finish());
    return copy;
  }

  private BlobReader bodies(SegmentReader reader, TaskContext context) {
    return new BlobReader(reader, blobs, RecordDecoder.namer(set, context.graph()));
  }

  private static Cursor select(Difference rows, int partition, Runnable checkWanted) {
    checkWanted.run();
    byte[] prefix = new byte[Partitions.PREFIX];
    Partitions.set(prefix, partition);
    return rows.select(prefix, prefix.length);
  }
}
