package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.UploadContext;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes {@link UploadContext}s. Uploads that begin together share their looks at the logs.
 * Thread-safe.
 */
final class UploadContexts {
  private final StoreLogs logs;
  private final CoalescedCall<Void, List<Long>> looks;

  UploadContexts(Storage storage, StoreLogs logs) {
    this.logs = logs;
    List<Supplier<Long>> heads =
        List.of(
            () -> logs.deployment().number(),
            () -> logs.batches().peek().accepted(),
            () -> logs.versions().peek());
    looks = new CoalescedCall<>(any -> storage.each(heads, Supplier::get));
  }

  UploadContext of(String id, LongSupplier uploadNumber) {
    List<Long> heads = looks.join(null);
    return new UploadContext(
        logs.batches().knownReceipt(id).orElse(null),
        Folders.UPLOADS + "/" + Folders.uniqueName(uploadNumber.getAsLong()),
        heads.get(0),
        heads.get(1),
        heads.get(2),
        List.of());
  }
}
