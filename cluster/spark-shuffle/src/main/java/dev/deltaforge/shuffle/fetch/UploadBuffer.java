package dev.deltaforge.shuffle.fetch;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.storage.BlockId;

/** Collects a small upload in memory, and hands it over whole. */
public final class UploadBuffer implements StreamCallbackWithID {
  /** Takes the upload. The sender hears what it throws. */
  public interface Receiver {
    void accept(byte[] whole) throws IOException;
  }

  private final BlockId name;
  private final Receiver receiver;
  private final List<ByteBuffer> parts = new ArrayList<>();

  public UploadBuffer(BlockId name, Receiver receiver) {
    this.name = name;
    this.receiver = receiver;
  }

  @Override
  public String getID() {
    return name.name();
  }

  @Override
  public void onData(String stream, ByteBuffer bytes) {
    parts.add(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
  }

  @Override
  public void onComplete(String stream) throws IOException {
    ByteBuffer whole = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(whole::put);
    receiver.accept(whole.array());
  }

  @Override
  public void onFailure(String stream, Throwable cause) {
    // The sender hears of it too, and nothing has been handed over.
  }
}
