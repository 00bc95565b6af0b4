package dev.deltaforge.store.metadata;

import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.util.List;

/**
 * What an upload must know of the logs as it begins. One process can tell that to another, which
 * then need not follow the logs itself.
 *
 * @param earlier the receipt that its id has, or null
 * @param upload the name that it is to have
 * @param deployment the number of the last entry of the deployment log
 * @param accepted how many batches there are
 * @param version the number of the newest version
 * @param wholeLines the inputs whose lines it must not take for noise. The empty name stands for
 *     all
 */
public record UploadContext(
    Receipt earlier,
    String upload,
    long deployment,
    long accepted,
    long version,
    List<String> wholeLines) {
  public UploadContext withWholeLines(List<String> inputs) {
    return new UploadContext(earlier, upload, deployment, accepted, version, inputs);
  }
}
