package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.io.IOException;
import org.apache.spark.storage.BlockId;

/** One executor's calls to others. Each blocks until it has worked or its link has failed. */
interface Transport {
  /**
   * Fetches a block.
   *
   * @param into a new file for it, or null to keep it in memory
   */
  Download fetch(Peer from, BlockId block, File into) throws IOException;

  void upload(Peer to, BlockId block, byte[] bytes) throws IOException;

  /** Returns whether any byte has come from {@code peer} in the last moments. */
  boolean isReceivingFrom(Peer peer);

  /** Returns a name for a temporary file. */
  File newFile();
}
