package dev.deltaforge.formats.ingest;

import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.io.InputStream;
import java.util.List;

/** Reads what clients send, in this process or in another. Thread-safe. */
public interface Uploads {
  /**
   * Accepts the files of a body as one batch. Several are read whole, and then parsed in parallel.
   */
  Submitted submit(
      Submission submission, List<SentFile> files, InputStream sent, UploadWait uploadWait);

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
