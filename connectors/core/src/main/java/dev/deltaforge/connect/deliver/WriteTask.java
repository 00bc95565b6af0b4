package dev.deltaforge.connect.deliver;

import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.engine.scan.VersionAddress;
import dev.deltaforge.store.read.KeyChanges;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * Sends one shard's rows of a step to the target.
 *
 * @param store its location
 */
record WriteTask(
    int shard, SealedAddress sealed, Step step, List<StepPlanner.Feed> feeds, String store)
    implements Serializable {
  private static final int ROWS_BETWEEN_CHECKS = 1024;

  /** Has a digest for each feed, in order. */
  record Result(List<Digest> digests, List<Sink.Receipt> receipts) implements Serializable {}

  Result write(FileIO files, Runnable checkWanted) {
    var result = new Result(new ArrayList<>(), new ArrayList<>());
    SinkAddress address = sealed.unseal(store);
    try (Sink sink = address.open()) {
      for (StepPlanner.Feed feed : feeds) {
        String table = feed.table().name();
        var sender = new Sender(() -> sink.writer(step, feed.table()), feed.table(), checkWanted);
        result
            .digests()
            .add(
                feed.changes()
                    .read(
                        files,
                        version -> new VersionAddress(store, version).table(table),
                        feed.wasUnique(),
                        sender));
        if (sender.rows > 0) {
          result.receipts().add(new Sink.Receipt(table, sender.rows, sender.writer.finish()));
        }
      }
    } catch (Exception e) {
      throw address.config().withoutPassword(e);
    }
    return result;
  }

  /** Starts its writer at the first row. */
  private static final class Sender implements KeyChanges.Receiver<Exception> {
    private final Callable<Sink.Writer> writers;
    private final SinkRow row;
    private final Runnable checkWanted;
    private Sink.Writer writer;
    private long rows;

    Sender(Callable<Sink.Writer> writers, SinkTable table, Runnable checkWanted)
        throws IOException {
      this.writers = writers;
      this.row = new SinkRow(table);
      this.checkWanted = checkWanted;
    }

    @Override
    public void upsert(byte[] bytes) throws Exception {
      writerOfNextRow().upsert(row.on(bytes));
    }

    @Override
    public void insert(byte[] bytes) throws Exception {
      writerOfNextRow().upsert(row.onNewKey(bytes));
    }

    @Override
    public void delete(byte[] bytes) throws Exception {
      writerOfNextRow().delete(row.on(bytes));
    }

    private Sink.Writer writerOfNextRow() throws Exception {
      if (rows++ % ROWS_BETWEEN_CHECKS == 0) {
        checkWanted.run();
      }
      if (writer == null) {
        writer = writers.call();
      }
      return writer;
    }
  }
}
