package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** A reload that stopped after its first batch would leave old values in place of newer ones. */
final class ReloadCheck {
  private ReloadCheck() {}

  /** Returns whether a reload is about to take a topic's messages for the second time. */
  static boolean isDue(Intake intake, Offsets ends) {
    return intake.reloads()
        && intake.rewind().filter(it -> ends.isInTopicOf(it.left())).isPresent();
  }

  /** Throws what a reload of several batches would stop at. It accepts nothing. */
  static void run(
      Intake intake,
      MessageFormat format,
      TopicReader reader,
      Offsets from,
      List<OffsetAndMetadata> ends)
      throws IOException, InterruptedException, ExecutionException {
    var marks = new Marks(intake::mark);
    reader.begin(from, ends);
    for (boolean hasBegun = false, isLast = false; !isLast; hasBegun = true) {
      TopicReader.Fetched fetched = reader.next();
      isLast = fetched.isLast();
      if (hasBegun || !isLast) {
        MessageLines.check(
            intake, format, fetched.messages(), new TopicHistory(format, marks, hasBegun));
      }
    }
  }
}
