package dev.deltaforge.kafka;

import dev.deltaforge.connect.source.Intake;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Decides what a replay or reload cannot bring back, and asks the operator about all of it. */
record RewindConsent(Intake intake, Intake.Rewind rewind, Topic topic, MessageFormat format) {
  static final String MOVED_KEYS =
      "A deleted key comes back if it had a value in another partition than its tombstone, which Kafka has removed, and so does an overwritten value. To prevent that, send such keys' last messages again before you consent";

  /**
   * Returns whether a reload deletes the keys that the topic no longer has. Only a tombstone can
   * have removed them if nothing expires, and if every message has its record's key.
   */
  boolean replacesInput(PositionEvidence notes, Offsets earliest)
      throws InterruptedException, ExecutionException {
    Topic.Cleanup cleanup = topic.cleanup();
    return intake.reloads()
        && notes.isMirror()
        && cleanup.compacts()
        && !cleanup.expires()
        && earliest.sum() == 0
        && format.takesTombstones()
        && !TopicHistory.hasHadOtherKeys(intake)
        && intake.isOnlyWriter();
  }

  /**
   * Throws unless nothing is missing, or the operator has accepted that. {@code hasGap} says that
   * the read has shown compaction.
   */
  void askAboutMissing(Offsets earliest, boolean replacesInput, boolean hasGap)
      throws InterruptedException, ExecutionException {
    List<String> missing = new ArrayList<>();
    boolean isSameTopic = topic.isThatOf(rewind.left());
    boolean wasInOtherTopic = !isSameTopic && !rewind.left().isEmpty();
    boolean goesOn = !intake.reloads() && !intake.position().isEmpty();
    // A table is the sum of all its events, and other topics need only what the input lacks.
    Map<String, String> had =
        goesOn ? intake.position() : format.isDebezium() ? Map.of() : rewind.reflected();
    String expired = format.unskipped(earliest.reachedBy(had).rangesUpTo(earliest));
    if (!expired.isEmpty() && (goesOn || isSameTopic || format.isDebezium())) {
      missing.add("Kafka has deleted the messages at the offsets " + expired);
    }
    if (wasInOtherTopic && !rewind.reflected().equals(rewind.left())) {
      missing.add("The input lacks messages of an earlier topic");
    }
    if (isSameTopic && !rewind.skipped().isEmpty()) {
      missing.add(
          "It cannot leave out again the messages that were skipped after a rollback, unless the option 'skip' names them");
    }
    if ((wasInOtherTopic || rewind.wasLost()) && !format.skipped().isEmpty()) {
      missing.add(
          "The option 'skip' leaves out the offsets %s, which may now be those of other messages. To take them, remove the source, and add it without that option"
              .formatted(format.skipped()));
    }
    if (intake.reloads() && format.isDebezium() && !format.skipped().isEmpty()) {
      List<String> gained =
          FilledFields.lacking(
              intake,
              rewind.left(),
              intake.fields(),
              format,
              new BatchMarks(intake::lastInHistory));
      if (!gained.isEmpty()) {
        missing.add(
            "The rows of the messages that 'skip' leaves out lack the new fields %s, unless you have submitted a new snapshot since their deployment"
                .formatted(gained));
      }
    }
    boolean mayLackKeys =
        hasGap
            || wasInOtherTopic
            || rewind.wasLost()
            || earliest.sum() > 0
            || topic.cleanup().compacts();
    if (intake.reloads() && !replacesInput && mayLackKeys && intake.mayHaveRecords()) {
      missing.add(
          "Keys that the topic no longer has stay in the input, even if they were deleted. To be rid of them, first empty the input with a snapshot");
    }
    if (!missing.isEmpty()) {
      if (intake.reloads()
          && topic.partitions() > 1
          && (hasGap || earliest.sum() > 0 || topic.cleanup().compacts())) {
        // The same consent will cover this, which only the read can show.
        missing.add(MOVED_KEYS);
      }
      intake.missing(String.join(". ", missing));
    }
  }
}
