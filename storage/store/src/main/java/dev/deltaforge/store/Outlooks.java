package dev.deltaforge.store;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CoalescedCall;
import dev.deltaforge.store.metadata.Outlook;
import dev.deltaforge.store.metadata.StoreLogs;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes {@link Outlook}s. Uploads that begin together share their looks at the logs. Thread-safe.
 */
final class Outlooks {
  private final StoreLogs logs;
  private final CoalescedCall<Void, List<Long>> looks;

  Outlooks(Storage storage, StoreLogs logs) {
    this.logs = logs;
    List<Supplier<Long>> heads =
        List.of(
            () -> logs.deployment().number(),
            () -> logs.batches().peek().accepted(),
            () -> logs.versions().peek());
    looks = new CoalescedCall<>(any -> storage.each(heads, Supplier::get));
  }

  Outlook of(String id, LongSupplier uploadNumber) {
    List<Long> heads = looks.join(null);
    return new Outlook(
        logs.batches().knownReceipt(id).orElse(null),
        Folders.UPLOADS + "/" + Folders.uniqueName(uploadNumber.getAsLong()),
        heads.get(0),
        heads.get(1),
        heads.get(2));
  }
}
