package dev.deltaforge.engine.export;

import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.sorted.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Reads one lane's shard of each table as an export would, and returns only their digests. */
record DigestTask(int lane, List<Shard> shards, VersionAddress version)
    implements Task<ArrayList<Digest>> {
  private static final RowSink NOWHERE =
      new RowSink() {
        @Override
        public void add(byte[] row) {}

        @Override
        public void finish() {}
      };

  @Override
  public ArrayList<Digest> run(TaskContext context) {
    ArrayList<Digest> digests = new ArrayList<>();
    try {
      for (Shard shard : shards) {
        digests.add(shard.write(NOWHERE, context.files(), version::table));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return digests;
  }
}
