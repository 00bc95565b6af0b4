package dev.deltaforge.formats.export;

import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.engine.scan.VersionAddress;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.io.NewFile;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Writes one shard's split of each table. */
record ExportTask(int shard, List<Split> splits, VersionAddress version, Staging staging)
    implements Task<ExportTask.Result> {
  private static final int BUFFER_BYTES = 256 << 10;

  /** A finished file. */
  record SplitFile(String table, String path, Digest digest) implements Serializable {}

  record Result(List<SplitFile> files) implements Serializable {}

  @Override
  public Result run(TaskContext context) {
    List<SplitFile> files = new ArrayList<>();
    try (Storage storage = Storage.ofFiles(staging.location())) {
      for (Split split : splits) {
        String path = staging.newFile(split.table().name(), shard);
        try (NewFile file = storage.create(path)) {
          OutputStream out = new BufferedOutputStream(streamTo(file), BUFFER_BYTES);
          Digest digest =
              Exporter.write(split, out, staging.format(), context.files(), version::table);
          out.flush();
          file.finish();
          files.add(new SplitFile(split.table().name(), path, digest));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Result(files);
  }

  private static OutputStream streamTo(NewFile file) {
    return new OutputStream() {
      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        file.write(bytes, offset, length);
      }
    };
  }
}
