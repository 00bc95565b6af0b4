package dev.deltaforge.kafka;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.stream.BulkStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Some messages' lines as a file. A batch has many, which the parser reads side by side. */
final class MessageLines implements FileSource {
  private static final long serialVersionUID = 1;

  /** Fits one chunk of the parser. */
  private static final int BYTES_IN_A_FILE = 1400 << 10;

  private static final String NAME = "kafka://messages/";

  private final int number;
  private final transient List<byte[]> lines = new ArrayList<>();

  private MessageLines(int number) {
    this.number = number;
  }

  /**
   * Has the intake accept a batch. A refusal names the bad message's partition and offset.
   *
   * @param hasGap whether compaction has removed messages from it
   */
  static void accept(
      Intake intake,
      MessageFormat format,
      Offsets from,
      TopicReader.Fetched batch,
      boolean hasGap,
      Map<String, String> position,
      BatchMarks marks)
      throws IOException {
    Shape.Struct fields = intake.fields();
    if (format.isDebezium()) {
      FilledFields.check(intake, fields, format, from, marks);
    }
    List<List<MessageChange>> parts = convert(intake, fields, format, batch.messages());
    var columns = new ColumnHistory(format, marks, fields.names());
    RowHistory rows = format.isDebezium() ? rowsOf(intake, marks, fields, from, hasGap) : null;
    var history =
        new TopicHistory(
            format,
            marks,
            Offsets.hasBegun(intake.position()),
            it -> rows != null && rows.beginsProof(it));
    if (rows != null) {
      rows.prepare(parts.stream().flatMap(List::stream));
    }
    List<FileSource> files = new ArrayList<>();
    DeltaForgeException stop = null;
    try {
      for (List<MessageChange> part : parts) {
        var file = new MessageLines(files.size());
        files.add(file);
        for (MessageChange change : part) {
          byte[] line = history.lineOf(change);
          if (rows != null) {
            columns.check(change);
            rows.check(change);
          }
          file.lines.add(line);
        }
      }
      if (rows != null) {
        rows.reach(batch.to(), format.connector());
      }
    } catch (DeltaForgeException e) {
      stop = e;
    }
    try {
      if (stop == null && intake.rewind().isEmpty()) {
        intake.accept(SourceBatch.ofFiles(position, files, checksums -> marks.added()));
        return;
      }
      // The parser checks the lines before a stop, so the first bad message is reported.
      intake.check(files);
    } catch (BatchRefusedException e) {
      BatchRefusedException.BadLine bad = e.badLine().orElseThrow(() -> e);
      List<MessageChange> part =
          parts.get(Integer.parseInt(bad.place().file().substring(NAME.length())));
      throw format.refusal(part.get((int) bad.place().number() - 1).message, bad.problem());
    }
    if (stop != null) {
      throw stop;
    }
    // A rewind holds its batches until it ends: lines on disk, but files in the heap.
    SourceBatch.Lines lines =
        out -> {
          for (FileSource file : files) {
            file.open().transferTo(out);
          }
        };
    intake.accept(SourceBatch.ofLines(position, lines).marking(marks.added()));
  }

  private static RowHistory rowsOf(
      Intake intake, BatchMarks marks, Shape.Struct fields, Offsets from, boolean hasGap) {
    boolean wasLost = intake.rewind().filter(Intake.Rewind::wasLost).isPresent();
    long heldMarks =
        intake.rewind().isEmpty()
            ? 0
            : wasLost ? from.sum() : RowHistory.unjudgedBefore(from, committedMarks(intake));
    return new RowHistory(
        marks,
        fields.names(),
        from,
        /* startsOver= */ wasLost && intake.position().isEmpty(),
        /* isComplete= */ !hasGap && heldMarks < BatchMarks.MOST_HELD);
  }

  /** Leaves out the marks that a replay or reload holds. */
  private static BatchMarks committedMarks(Intake intake) {
    return new BatchMarks(intake::lastInHistory);
  }

  /** Returns the changes for each file, which are converted side by side. */
  private static List<List<MessageChange>> convert(
      Intake intake,
      Shape.Struct fields,
      MessageFormat format,
      List<ConsumerRecord<byte[], byte[]>> all) {
    List<Supplier<List<MessageChange>>> parts = new ArrayList<>();
    for (int from = 0, to = 0; from < all.size(); from = to) {
      int bytes = 0;
      while (to < all.size() && bytes < BYTES_IN_A_FILE) {
        bytes += PartitionQueue.sizeOf(all.get(to++));
      }
      var messages = all.subList(from, to);
      var converter = new MessageConverter(intake.input(), fields, format);
      parts.add(() -> messages.stream().map(converter::convert).toList());
    }
    return parts.parallelStream().map(Supplier::get).toList();
  }

  @Override
  public String name() {
    return NAME + number;
  }

  @Override
  public long size() {
    return lines.stream().mapToLong(line -> line.length + 1).sum();
  }

  @Override
  public InputStream open() {
    Iterator<byte[]> rest = lines.iterator();
    return new BulkStream() {
      /** What is left of the current line before its line feed, or null between lines. */
      private ByteBuffer line;

      @Override
      protected int readSome(byte[] into, int offset, int length) throws IOException {
        if (line == null) {
          if (!rest.hasNext()) {
            return -1;
          }
          line = ByteBuffer.wrap(rest.next());
        }
        int count = Math.min(length, line.remaining());
        line.get(into, offset, count);
        if (count < length) {
          into[offset + count++] = '\n';
          line = null;
        }
        return count;
      }
    };
  }
}
