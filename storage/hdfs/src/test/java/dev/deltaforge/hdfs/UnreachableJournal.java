package dev.deltaforge.hdfs;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.hadoop.hdfs.server.namenode.EditLogOutputStream;
import org.apache.hadoop.hdfs.server.namenode.FSEditLog;
import org.apache.hadoop.hdfs.server.namenode.FSEditLogOp;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeAdapter;
import org.apache.hadoop.shaded.org.apache.commons.lang3.reflect.FieldUtils;

/** A NameNode's journal behind a broken network: edits vanish, and a sync hangs until the end. */
final class UnreachableJournal extends EditLogOutputStream {
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final NameNode nameNode;
  private volatile long lastEdit;

  UnreachableJournal(NameNode nameNode) throws IOException, IllegalAccessException {
    this.nameNode = nameNode;
    FSEditLog log = nameNode.getFSImage().getEditLog();
    synchronized (log) {
      FieldUtils.writeField(log, "editLogStream", this, true);
    }
  }

  /** Silences the NameNode as soon as a change has returned, or waits at a barrier. */
  void stopAnsweringAfter(Future<?> change) throws InterruptedException {
    while (!change.isDone() && !waitsAtABarrier()) {
      Thread.sleep(20);
    }
    NameNodeAdapter.getRpcServer(nameNode).stop();
  }

  @Override
  public void write(FSEditLogOp edit) {
    lastEdit = edit.getTransactionId();
  }

  @Override
  public void writeRaw(byte[] bytes, int offset, int length) {}

  @Override
  public void create(int layoutVersion) {}

  @Override
  public void setReadyToFlush() {}

  @Override
  public long getLastJournalledTxId() {
    return lastEdit;
  }

  @Override
  protected void flushAndSync(boolean durable) {
    end.join();
  }

  @Override
  public void abort() {}

  /**
   * Waits for one last edit, and leaves the NameNode with no open segment, so that it can be shut
   * down.
   */
  @Override
  public void close() throws IOException {
    end.complete(null);
    nameNode.getRpcServer().setTimes("/", 0, -1);
    NameNodeAdapter.abortEditLogs(nameNode);
  }

  private static boolean waitsAtABarrier() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals("setTimes"));
  }
}
