package dev.deltaforge.store.sorted;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** An experiment, with no budget: small segments of equal range are summed in memory, by fours. */
final class YoungSums {
  static final boolean ON = Boolean.getBoolean("sums");
  private static final Map<Segment, Sum> BY_MEMBER = new ConcurrentHashMap<>();
  private static final Map<Segment, Sum> BY_RESULT = new ConcurrentHashMap<>();

  private static final class Sum implements FileSystem, NewFile, OpenFile {
    final RowWriter bytes = new RowWriter();
    List<Segment> members;
    Segment result;

    public NewFile create(String path) {
      return this;
    }

    public OpenFile open(String path) {
      return this;
    }

    public void write(byte[] from, int offset, int length) {
      bytes.writeBytes(from, offset, offset + length);
    }

    public void read(long position, byte[] into, int offset, int length) {
      System.arraycopy(bytes.bytes(), (int) position, into, offset, length);
    }

    public void finish() {}

    public void close() {}
  }

  static SegmentCursor cursor(Segment segment) {
    Sum sum = BY_RESULT.get(segment);
    return sum == null ? null : new SegmentReader(sum).probe(segment);
  }

  static List<Segment> replace(List<Segment> segments, SegmentReader reader) {
    List<Segment> rest = new ArrayList<>(segments);
    List<Segment> out = new ArrayList<>();
    for (Segment segment : segments) {
      Sum sum = BY_MEMBER.get(segment);
      if (sum != null && rest.containsAll(sum.members)) {
        rest.removeAll(sum.members);
        out.add(sum.result);
      }
    }
    rest.sort(Comparator.comparingDouble(Segment::bytesPerPartition));
    double heaviest = segments.stream().mapToDouble(Segment::bytesPerPartition).max().orElse(0);
    if (rest.size() > 4 && rest.get(3).bytesPerPartition() < heaviest / 50) {
      Sum sum = new Sum();
      sum.members = List.copyOf(rest.subList(0, 4));
      SegmentWriter writer = new SegmentFile(sum, "memory").segment(Layout.PASSING);
      for (Cursor rows = Merge.of(sum.members.stream().map(reader::cursor).toList()); rows.next(); ) {
        writer.add(rows);
      }
      sum.result = writer.finish().orElse(null);
      if (sum.result != null) {
        BY_RESULT.put(sum.result, sum);
        sum.members.forEach(member -> BY_MEMBER.put(member, sum));
        rest.removeAll(sum.members);
        out.add(sum.result);
      }
    }
    out.addAll(rest);
    return out;
  }
}
