package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.MarkerLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/** Prints the median microseconds of both logs, in turns. The first two rounds warm up. */
public final class LogTrial {
  private LogTrial() {}

  public static void main(String[] arguments) throws IOException {
    try (MiniHdfs hdfs = new MiniHdfs(Path.of(arguments[0], "hdfs"), 3)) {
      FolderStorage disk = Storage.at(arguments[0] + "/disk").folders().orElseThrow();
      for (FolderStorage storage : List.of(disk, hdfs.connect("trial"))) {
        storage.makeRoot();
        for (int round = 0; round < 5; round++) {
          time(storage.location() + " folders", LogStore.of(storage).log("folders" + round, 0));
          time(storage.location() + " markers", new MarkerLog(storage, "markers" + round));
        }
      }
    }
    System.exit(0);
  }

  private static void time(String name, CommitLog log) {
    byte[] entry = new byte[200];
    log.create(entry, entry);
    System.out.printf(
        "%s: commit %d, confirm %d, poll %d, read %d%n",
        name,
        median(128, turn -> log.append(turn + 1L, entry, entry)),
        median(2000, turn -> log.head()),
        median(2000, turn -> log.peek()),
        median(500, turn -> log.read(turn % 128, EntryFile::summary)));
  }

  private static long median(int turns, IntConsumer step) {
    long[] nanos = new long[turns];
    for (int turn = 0; turn < turns; turn++) {
      long start = System.nanoTime();
      step.accept(turn);
      nanos[turn] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[turns / 2] / 1000;
  }
}
