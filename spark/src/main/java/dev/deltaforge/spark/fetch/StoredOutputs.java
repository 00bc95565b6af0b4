package dev.deltaforge.spark.fetch;

import dev.deltaforge.store.io.NewFile;
import dev.deltaforge.store.io.OpenFile;
import dev.deltaforge.store.io.Storage;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;

/**
 * An experiment: keeps a copy of each map output in the store, in place of detours and replicas. A
 * file is the offsets of its partitions, and then their bytes.
 */
record StoredOutputs(Transport peers, Supplier<Storage> storage) implements Transport {
  static final Peer STORE = new Peer("store", "store", 1);

  /** Clean-up leaves the drafts of later versions alone. */
  private static final String FOLDER = "state/999999999-shuffle";

  void write(Peer self, int shuffle, long attempt, long[] sizes) {
    ByteBuffer index = ByteBuffer.allocate(Long.BYTES * (sizes.length + 1));
    long offset = index.capacity();
    index.putLong(offset);
    for (long size : sizes) {
      offset += size;
      index.putLong(offset);
    }
    storage.get().makeFolder(FOLDER);
    var all = new ShuffleBlockBatchId(shuffle, attempt, 0, sizes.length);
    try (NewFile file = storage.get().create(path(shuffle, attempt));
        InputStream in = peers.fetch(self, all, null).data().createInputStream()) {
      file.write(index.array(), 0, index.capacity());
      byte[] buffer = new byte[1 << 18];
      for (int length; (length = in.read(buffer)) > 0; ) {
        file.write(buffer, 0, length);
      }
      file.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void delete(int shuffle, long attempt) {
    storage.get().delete(List.of(path(shuffle, attempt)));
  }

  @Override
  public Download fetch(Peer from, BlockId block, File into) throws IOException {
    if (!from.equals(STORE)) {
      return peers.fetch(from, block, into);
    }
    ShuffleBlockBatchId range = (ShuffleBlockBatchId) block;
    try (OpenFile file = storage.get().open(path(range.shuffleId(), range.mapId()))) {
      byte[] index = new byte[Long.BYTES * (range.endReduceId() - range.startReduceId() + 1)];
      file.read((long) Long.BYTES * range.startReduceId(), index, 0, index.length);
      long start = ByteBuffer.wrap(index).getLong(0);
      long end = ByteBuffer.wrap(index).getLong(index.length - Long.BYTES);
      byte[] bytes = new byte[Math.toIntExact(end - start)];
      file.read(start, bytes, 0, bytes.length);
      return new Download(new NioManagedBuffer(ByteBuffer.wrap(bytes)), null);
    }
  }

  @Override
  public void upload(Peer to, BlockId block, byte[] bytes) throws IOException {
    peers.upload(to, block, bytes);
  }

  @Override
  public boolean isReceivingFrom(Peer peer) {
    return peer.equals(STORE) || peers.isReceivingFrom(peer);
  }

  @Override
  public File newFile() {
    return peers.newFile();
  }

  private static String path(int shuffle, long attempt) {
    return FOLDER + "/" + shuffle + "-" + attempt;
  }
}
