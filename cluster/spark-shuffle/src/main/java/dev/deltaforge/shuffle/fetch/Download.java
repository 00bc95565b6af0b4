package dev.deltaforge.shuffle.fetch;

import java.io.File;
import org.apache.spark.network.buffer.ManagedBuffer;

/**
 * A block that has arrived.
 *
 * @param temporary the file that holds it, or null if there is none to delete
 */
record Download(ManagedBuffer data, File temporary) {
  void discard() {
    if (temporary != null) {
      temporary.delete();
    }
  }
}
