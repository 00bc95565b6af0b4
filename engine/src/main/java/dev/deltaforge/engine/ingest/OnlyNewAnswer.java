package dev.deltaforge.engine.ingest;

import dev.deltaforge.engine.task.Block;
import dev.deltaforge.store.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/**
 * The answer to an upload that may omit records. The client gets it as a line of JSON, followed by
 * lines that update its cache: a handle and a tag to remember, or a handle alone to forget.
 *
 * @param accepted null if nothing was accepted, and the client should update its cache and retry
 * @param sendAll whether that retry must omit nothing
 */
record OnlyNewAnswer(Submitted accepted, boolean sendAll, List<Block> cacheUpdates) {

  static final OnlyNewAnswer SEND_ALL = new OnlyNewAnswer(null, true, List.of());

  /** Tells the client to forget these handles, and so to send their records with its next try. */
  static OnlyNewAnswer retryWith(List<Block> handles) {
    return new OnlyNewAnswer(null, false, handles);
  }

  void writeTo(OutputStream out) throws IOException {
    out.write(Json.WIRE.write(accepted == null ? Map.of("send_all", sendAll) : accepted));
    out.write('\n');
    for (Block block : cacheUpdates) {
      byte[] text = new byte[block.size()];
      block.read(0, text, 0, text.length);
      out.write(text);
    }
  }
}
