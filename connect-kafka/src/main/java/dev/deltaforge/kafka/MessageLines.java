package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.FileSource;
import dev.deltaforge.formats.stream.BulkStream;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Some messages as a file with a line for each. A batch has many such files, so that the parser's
 * threads convert the messages side by side.
 */
final class MessageLines implements FileSource {
  private static final long serialVersionUID = 1;

  /** Fits one chunk of the parser. */
  private static final int BYTES_IN_A_FILE = 1400 << 10;

  private static final String NAME = "kafka://messages/";
  private static final String UNCONVERTED = "a message could not be converted";
  private static final Pattern REFUSAL =
      Pattern.compile("line (\\d+) of " + NAME + "(\\d+) (.*)\\.");

  private final int number;
  private final int bytes;
  private final transient List<ConsumerRecord<byte[], byte[]>> messages;
  private final transient MessageConverter converter;

  private MessageLines(
      int number,
      int bytes,
      List<ConsumerRecord<byte[], byte[]>> messages,
      MessageConverter converter) {
    this.number = number;
    this.bytes = bytes;
    this.messages = messages;
    this.converter = converter;
  }

  /** Has the intake accept a batch. A refusal names the bad message's partition and offset. */
  static void accept(Intake intake, MessageFormat format, TopicReader.Fetched batch)
      throws IOException {
    List<MessageLines> files = new ArrayList<>();
    List<ConsumerRecord<byte[], byte[]>> all = batch.messages();
    for (int from = 0, to = 0; from < all.size(); from = to) {
      int bytes = 0;
      while (to < all.size() && bytes < BYTES_IN_A_FILE) {
        bytes += PartitionQueue.sizeOf(all.get(to++));
      }
      var converter =
          new MessageConverter(
              intake.input(),
              format,
              format.skipsPartialUpdates() ? Resume.SKIP_CHANGED : intake.choice());
      files.add(new MessageLines(files.size(), bytes, all.subList(from, to), converter));
    }
    List<KeyEvidence> evidence = files.stream().map(it -> it.converter.evidence()).toList();
    try {
      intake.accept(
          SourceBatch.ofFiles(
              Witnesses.positionAfter(intake.position(), batch),
              List.copyOf(files),
              checksums -> KeyEvidence.marksFor(intake, format, evidence)));
    } catch (DeltaForgeException e) {
      Matcher line = REFUSAL.matcher(e.getMessage());
      if (e.code() != ErrorCode.BAD_INPUT || !line.find()) {
        throw e;
      }
      MessageLines file = files.get(Integer.parseInt(line.group(2)));
      if (line.group(3).endsWith(UNCONVERTED)) {
        // The converter refuses it again. The parser counts no lines while it looks at a file's
        // start.
        file.messages.forEach(file.converter::lineOf);
      }
      var message = file.messages.get(Integer.parseInt(line.group(1)) - 1);
      throw file.converter.refusal(message, line.group(3));
    }
  }

  @Override
  public String name() {
    return NAME + number;
  }

  @Override
  public long size() {
    return bytes;
  }

  @Override
  public InputStream open() {
    Iterator<ConsumerRecord<byte[], byte[]>> rest = messages.iterator();
    return new BulkStream() {
      /** What is left of the current line before its line feed, or null between lines. */
      private ByteBuffer line;

      @Override
      protected int readSome(byte[] into, int offset, int length) throws IOException {
        if (line == null) {
          if (!rest.hasNext()) {
            return -1;
          }
          try {
            line = ByteBuffer.wrap(converter.lineOf(rest.next()));
          } catch (DeltaForgeException refusal) {
            // The parser then checks the lines before this one, so the first bad message is
            // reported.
            throw new IOException(UNCONVERTED, refusal);
          }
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
