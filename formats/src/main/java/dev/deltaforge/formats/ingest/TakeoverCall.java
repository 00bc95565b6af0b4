package dev.deltaforge.formats.ingest;

import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.store.metadata.RequestKeys;
import java.util.Set;

/**
 * The keys of a client's request for inbox files. It names only paths, so a late copy would find
 * other files than the try that was refused.
 *
 * @param call the same in all tries of one call
 */
record TakeoverCall(JointBatch batch, String call, RequestKeys files) implements RequestKeys {
  @Override
  public Set<String> own() {
    return files.own();
  }

  @Override
  public Set<String> included() {
    return files.included();
  }

  @Override
  public Set<String> ofCall() {
    return Set.of(RequestKeys.keyOf("call", call, batch.shares(), batch.ignoresTableLog()));
  }
}
