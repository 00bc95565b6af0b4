package dev.deltaforge.formats.ingest;

import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.InputStream;

/** Reads what clients send, in this process or in another. Thread-safe. */
public interface Uploads {
  /** Accepts what a client sends as one batch. The name tells its format, as a file's does. */
  Submitted submit(
      Submission submission,
      String name,
      StreamCompression compression,
      InputStream sent,
      UploadWait uploadWait);

  /**
   * Checks and keeps one file of a batch that any process may accept within a day.
   *
   * @param isResendable whether its sender would stage it again. Only then may it have markers,
   *     since their basis is not kept for a day
   */
  StagedBatch stage(
      Submission batch,
      String name,
      StreamCompression compression,
      InputStream sent,
      UploadWait uploadWait,
      boolean isResendable);
}
