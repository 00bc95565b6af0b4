package dev.deltaforge.hdfs;

import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static dev.deltaforge.store.io.StorageContract.atOnce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Fixtures;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.clean.TakenFiles;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.SafeModeAction;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DFSTestUtil;
import org.apache.hadoop.hdfs.MiniDFSCluster.DataNodeProperties;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test has an HDFS of its own, with three DataNodes, and breaks it. */
@Tag("long")
class HdfsFaultsIT {
  private static final byte[] BYTES = {1, 2, 3};

  private MiniHdfs hdfs;
  private FolderStorage storage;
  private Store store;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 3);
    storage = hdfs.connect("store");
    store = Store.create(storage, 1);
  }

  @AfterEach
  void stop() {
    DataNodeFaultInjector.set(new DataNodeFaultInjector());
    store.close();
    hdfs.close();
  }

  @Test
  void aProducersFileIsNotTakenAsItIsWhileTheNameNodeStillCountsALostReplica() {
    write("input/theirs");
    hdfs.awaitReports("input/theirs");
    var syncing = new Configuration(hdfs.client);
    syncing.setBoolean("dfs.datanode.synconclose", true);
    hdfs.cluster.stopDataNode(0);

    try (FolderStorage other = new HdfsStorage(storage.location(), syncing)) {
      assertThat(other.secure("input/theirs")).isFalse();
    }
  }

  @Test
  void twoReplicasAreEnoughForDerivedStateButNotForABatch() {
    hdfs.cluster.stopDataNode(0);

    write("state/file");
    assertFails(ErrorCode.UNAVAILABLE, () -> submit(store, "b"));
    assertThat(store.accepted()).isZero();
  }

  @Test
  void aFileThatWasOpenedAheadDoesNotCountADataNodeThatHasGoneSince() throws Exception {
    try (NewFile file = openedAhead()) {
      hdfs.cluster.stopDataNode(0);

      assertFails(ErrorCode.UNAVAILABLE, file::finish);
    }
  }

  @Test
  void aFileThatWasOpenedAheadOutlastsAFailover() throws Exception {
    try (NewFile file = openedAhead()) {
      hdfs.failOver();

      file.finish();
    }
    assertThat(read("input/early")).isEqualTo(BYTES);
  }

  @Test
  void aFileThatWasOpenedAheadIsNotFinishedByANameNodeThatCannotJournalIt() throws Exception {
    connectImpatiently();
    try (NewFile file = openedAhead()) {
      boolean finished = succeedsWhileTheJournalIsCutOff(file::finish);

      assertThat(finished).isTrue();
    }
    assertThat(hdfs.cluster.getFileSystem(1).getClient().isFileClosed("/store/input/early"))
        .isTrue();
    assertThat(read("input/early")).isEqualTo(BYTES);
  }

  private NewFile openedAhead() throws InterruptedException {
    NewFile file = storage.createAhead("input/early", new byte[] {BYTES[0]}).orElseThrow();
    hdfs.awaitBlockOf("/store/input/early");
    file.write(BYTES, 0, BYTES.length);
    return file;
  }

  @Test
  void everyReplicaIsSyncedBeforeAFileIsFinished() {
    long before = hdfs.syncs();

    write("input/file");

    assertThat(hdfs.syncs() - before).isGreaterThanOrEqualTo(3);
  }

  @Test
  void onlyDerivedStateIsGivenUpWhenAllItsHoldersStaySilent() {
    write("state/file");
    write("input/file");

    assertThat(storage.isInReach("state/file")).isTrue();

    stopDataNodes();

    assertFails(ErrorCode.UNAVAILABLE, () -> read("input/file"));
    assertFails(ErrorCode.DAMAGED_FILE, () -> read("state/file"));
    assertThat(storage.isInReach("state/file")).isFalse();
  }

  @Test
  void shortOutageOfAllHoldersIsNoDamage() throws IOException {
    hdfs.client.set("deltaforge.hdfs.lost-after", "5m");
    storage = hdfs.connect("store");
    write("state/file");
    List<DataNodeProperties> stopped = stopDataNodes();
    CompletableFuture<byte[]> read = CompletableFuture.supplyAsync(() -> read("state/file"));
    assertFails(ErrorCode.UNAVAILABLE, () -> read("logs/charter"));

    hdfs.cluster.restartDataNode(stopped.get(0));

    assertThat(read.join()).isEqualTo(BYTES);
  }

  @Test
  void fileIsDamagedOnlyOnceAllItsReplicasAreCorrupt() throws IOException {
    write("input/some");
    write("input/all");

    List.of("input/some", "input/all").forEach(hdfs::awaitReports);
    hdfs.cluster.corruptReplica(0, blockOf("input/some"));
    hdfs.cluster.corruptReplica(1, blockOf("input/some"));
    hdfs.cluster.corruptBlockOnDataNodes(blockOf("input/all"));

    assertThat(read("input/some")).isEqualTo(BYTES);
    assertFails(ErrorCode.DAMAGED_FILE, () -> read("input/all"));
  }

  /** A third of the files ask it first. If they kept to it, it would be asked some 200 times. */
  @Test
  void readerTurnsAwayFromAReplicaThatHasStoppedAnswering() throws IOException {
    write("state/file");
    List<OpenFile> files = Stream.generate(() -> storage.open("state/file")).limit(30).toList();
    InetSocketAddress address = hdfs.cluster.getDataNodes().get(0).getXferAddress();
    hdfs.cluster.stopDataNode(0);

    try (ServerSocketChannel silent = ServerSocketChannel.open().bind(address, 1000)) {
      for (OpenFile file : files) {
        for (int read = 0; read < 20; read++) {
          byte[] bytes = new byte[BYTES.length];
          file.read(0, bytes, 0, bytes.length);
          assertThat(bytes).isEqualTo(BYTES);
        }
      }
      silent.configureBlocking(false);
      int asked = 0;
      for (Channel caller; (caller = silent.accept()) != null; asked++) {
        caller.close();
      }
      assertThat(asked).isBetween(1, 60);
    }
  }

  @Test
  void backupKeepsATakenFileThatItsProducerHasOpenedAgain(@TempDir Path copy) throws IOException {
    storage.makeFolder("uploads/u");
    String taken = TakenFiles.pathIn("uploads/u", "crawl");
    write(taken);

    try (var unused =
        hdfs.cluster.getFileSystem(0).append(new org.apache.hadoop.fs.Path("/store/" + taken))) {
      store.copyTo(Storage.at(copy.toString()));
    }

    assertThat(copy.resolve(taken)).hasBinaryContent(BYTES);
  }

  @Test
  void aFileIsSeenToBeOpenUntilItsProducerClosesIt() throws IOException {
    List<String> files = List.of("inbox/crawl");
    var path = new org.apache.hadoop.fs.Path("/store/inbox/crawl");

    try (var unused = hdfs.cluster.getFileSystem(0).create(path)) {
      assertThat(storage.openForWriting(files)).isEqualTo(files);
    }

    assertThat(storage.openForWriting(files)).isEmpty();
  }

  /** DataNodes that restart cannot tell the length of a block that was being written. */
  @Test
  void backupIsNotStoppedByTheFileOfAWriterThatDied(@TempDir Path copy) throws IOException {
    submit(store, "accepted");
    var torn =
        hdfs.cluster
            .getFileSystem(0)
            .create(new org.apache.hadoop.fs.Path("/store/uploads/u/torn"));
    torn.write(BYTES);
    torn.hsync();
    DFSTestUtil.abortStream((DFSOutputStream) torn.getWrappedStream());
    hdfs.cluster.restartDataNodes(true);
    hdfs.cluster.waitActive();
    assertFails(ErrorCode.UNAVAILABLE, () -> read("uploads/u/torn"));

    store.copyTo(Storage.at(copy.toString()));

    try (Store restored = Store.open(Storage.at(copy.toString()))) {
      assertThat(wordsOf(restored, run(restored).number())).containsExactly("accepted");
    }
  }

  /** The client has so much timeout here that only a speculative attempt can end the write. */
  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {3, 9 << 20})
  @Timeout(120)
  void writeThatHangsInItsPipelineIsOvertakenByASpeculativeAttempt(int size) {
    hdfs.client.set("dfs.client.socket-timeout", "600000");
    hdfs.client.set("dfs.datanode.socket.write.timeout", "600000");
    storage = hdfs.connect("store");
    byte[] bytes = new byte[size];
    new Random(0).nextBytes(bytes);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    AtomicBoolean frozen = new AtomicBoolean();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            if (!frozen.getAndSet(true)) {
              thaw.join();
            }
          }
        });

    try {
      write("input/file", bytes);
      assertThat(read("input/file", size)).isEqualTo(bytes);
    } finally {
      thaw.complete(null);
    }

    assertThat(frozen).isTrue();
    assertThat(read("input/file", size)).isEqualTo(bytes);
  }

  @Test
  void filesWithManyReadersGetReplicasOnUpToHalfOfTheDataNodes() throws IOException {
    List<String> paths = List.of("input/other", "input/file");
    paths.forEach(this::write);
    hdfs.cluster.startDataNodes(hdfs.cluster.getConfiguration(0), 5, true, null, null);
    hdfs.cluster.waitActive();
    var file = new org.apache.hadoop.fs.Path("/store/input/file");

    storage.expectReaders(paths, 9);
    assertThat(hdfs.cluster.getFileSystem(0).getFileStatus(file).getReplication())
        .isEqualTo((short) 3);

    storage.expectReaders(paths, 1000);
    assertThat(hdfs.cluster.getFileSystem(0).getFileStatus(file).getReplication())
        .isEqualTo((short) 4);
  }

  @Test
  void lookIsRepeatedIfTheNameNodeChangesUnderIt() {
    AtomicInteger looks = new AtomicInteger();

    int believed =
        storage.confirm(
            () -> {
              if (looks.get() == 0) {
                hdfs.failOver();
              }
              return looks.incrementAndGet();
            });

    assertThat(believed).isEqualTo(2);
  }

  /** A second HDFS plays the NameNode that is deposed: it has its own past, and takes no write. */
  @Test
  void entryIsNotReadFromADeposedNameNodeThatFilledItsSlotOtherwise(@TempDir Path folder)
      throws IOException {
    try (MiniHdfs deposed = new MiniHdfs(folder, 3);
        Store past = Store.create(deposed.connect("store"), 1)) {
      submit(past, "never journalled");
      deposed.cluster.getFileSystem(0).setSafeMode(SafeModeAction.ENTER);
      String address = "dfs.namenode.rpc-address.mini.n";
      hdfs.client.set(address + 1, deposed.client.get(address + 0));
      hdfs.client.setBoolean("dfs.client.failover.random.order", false);
      submit(store, "acknowledged");
      try (Store reader = Store.open(hdfs.connect("store"))) {
        assertThat(reader.accepted()).isEqualTo(1);

        hdfs.cluster.transitionToStandby(0);

        assertFails(ErrorCode.UNAVAILABLE, () -> reader.batches(0, 1));
        hdfs.cluster.transitionToActive(0);
        deposed.cluster.transitionToStandby(0);
        assertThat(reader.batches(0, 1).get(0).id()).isEqualTo("acknowledged");
      }
    }
  }

  @Test
  void fileIsNotFinishedByANameNodeThatCannotJournalIt() throws Exception {
    storage.makeFolder("uploads/u");

    boolean finished = succeedsWhileTheJournalIsCutOff(() -> write("uploads/u/file"));

    assertThat(finished).isTrue();
    assertThat(read("uploads/u/file")).isEqualTo(BYTES);
  }

  /** The file has its block already, so nothing but its end meets the NameNode in that state. */
  @Test
  void largeFileIsNotClosedByANameNodeThatCannotJournalIt() throws Exception {
    connectImpatiently();
    byte[] large = Arrays.copyOf(BYTES, 16 << 20);
    try (NewFile file = storage.create("input/large")) {
      file.write(large, 0, large.length);

      boolean finished = succeedsWhileTheJournalIsCutOff(file::finish);

      assertThat(hdfs.cluster.getFileSystem(1).getClient().isFileClosed("/store/input/large"))
          .isEqualTo(finished);
    }
  }

  @Test
  void entryIsNotPutByANameNodeThatCannotJournalIt() throws Exception {
    boolean put = succeedsWhileTheJournalIsCutOff(() -> storage.putIfAbsent("entry", BYTES));

    assertThat(put).isTrue();
    assertThat(read("entry")).isEqualTo(BYTES);
  }

  @Test
  void nothingIsMovedByANameNodeThatCannotJournalIt() throws Exception {
    write("input/before");

    boolean moved =
        succeedsWhileTheJournalIsCutOff(() -> storage.move("input/before", "input/after"));

    assertThat(read(moved ? "input/after" : "input/before")).isEqualTo(BYTES);
  }

  /** A NameNode that is asked again says that the folder is there, though it is in no journal. */
  @Test
  void draftIsNotSealedByANameNodeThatCannotJournalIt() throws Exception {
    connectImpatiently();
    Draft draft = abandonableDraft(Store.open(storage));
    String folder = draft.inputFolder();

    assertThat(succeedsWhileTheJournalIsCutOff(() -> commitEmpty(draft))).isTrue();

    assertThat(storage.list(folder)).contains("sealed");
  }

  @Test
  void draftIsNotAbandonedByANameNodeThatCannotJournalIt() throws Exception {
    Draft draft = abandonableDraft(store);
    String file = draft.inputFolder() + "/file";
    write(file);
    connectImpatiently();
    Store other = Store.open(storage);
    other.head();
    other.kept().oldest();

    assertThat(succeedsWhileTheJournalIsCutOff(other.openDrafts()::abandonAll)).isTrue();

    assertThat(storage.size(file)).isEmpty();
    assertFails(ErrorCode.LOST_RACE, () -> commitEmpty(draft));
  }

  @Test
  void draftStaysAbandonedThroughAFailover() {
    Draft draft = abandonableDraft(store);
    String file = draft.inputFolder() + "/file";
    write(file);

    try (Store other = Store.open(hdfs.connect("store"))) {
      other.openDrafts().abandonAll();
    }
    hdfs.failOver();

    assertThat(storage.size(file)).isEmpty();
    assertFails(ErrorCode.LOST_RACE, () -> commitEmpty(draft));
    submit(store, "b");
    assertThat(wordsOf(store, run(store).number())).containsExactly("b");
    store.clean(1);
    assertThat(storage.list("input")).hasSize(1);
  }

  private static Draft abandonableDraft(Store in) {
    Draft draft = in.draft(in.head());
    draft.allowAbandoning();
    return draft;
  }

  private static void commitEmpty(Draft draft) {
    draft.commit(Fixtures.after(draft.base(), List.of()), State.EMPTY, List.of());
  }

  @Test
  void writersOnTwoServersGetOnePlaceEachThroughFailovers() {
    try (Store other = Store.open(hdfs.connect("store"))) {
      List<List<Accepted>> answers =
          atOnce(
              8,
              writer -> {
                List<Accepted> own = new ArrayList<>();
                for (int i = 0; i < 12; i++) {
                  if (writer == 0 && i % 4 == 1) {
                    hdfs.failOver();
                  }
                  own.add(submit(writer % 2 == 0 ? store : other, writer + "-" + i));
                }
                return own;
              });

      List<String> order = wordsOf(store, run(other).number());
      assertThat(order).hasSize(96);
      for (int i = 0; i < 96; i++) {
        Accepted answer = answers.get(i / 12).get(i % 12);
        assertThat(answer.duplicate()).isFalse();
        assertThat(order.get((int) answer.inputVersion() - 1)).isEqualTo(i / 12 + "-" + i % 12);
      }
    }
  }

  /**
   * The active NameNode loses its journal, and goes on answering. It is deposed as soon as the
   * change has returned, or waits at a barrier.
   */
  private boolean succeedsWhileTheJournalIsCutOff(Runnable change) throws Exception {
    connectImpatiently();
    NameNode active = hdfs.cluster.getNameNode(0);
    try (UnreachableJournal journal = new UnreachableJournal(active)) {
      CompletableFuture<Void> made = CompletableFuture.runAsync(change);
      journal.stopAnsweringAfter(made);
      hdfs.cluster.transitionToActive(1);
      return made.handle((nothing, failure) -> failure == null).join();
    }
  }

  /** From now on the client soon repeats a call, and starts no speculative attempts. */
  @Test
  void overlappingBarriersNeverGoBackThroughFailovers() {
    CommitLog writer = LogStore.of(storage).log("logs/test", 0);
    writer.create(BYTES, BYTES);
    var newestShown = new AtomicLong();
    var done = new AtomicBoolean();
    try (Storage other = hdfs.connect("store")) {
      CommitLog reader = LogStore.of(other).log("logs/test", 0);
      Runnable read =
          () -> {
            while (!done.get()) {
              long before = newestShown.get();
              long head = reader.headUnshared();
              assertThat(head).isGreaterThanOrEqualTo(before);
              newestShown.accumulateAndGet(head, Math::max);
            }
          };
      var readers =
          Stream.generate(() -> CompletableFuture.runAsync(read, task -> new Thread(task).start()))
              .limit(8)
              .toList();
      try {
        for (int slot = 1; slot <= 40; slot++) {
          assertThat(writer.append(slot, BYTES, BYTES)).isEqualTo(CommitLog.Outcome.WON);
          newestShown.accumulateAndGet(slot, Math::max);
          if (slot % 15 == 0) {
            hdfs.failOver();
          }
        }
      } finally {
        done.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  private void connectImpatiently() {
    hdfs.client.set("ipc.client.rpc-timeout.ms", "1000");
    hdfs.client.set("deltaforge.hdfs.hedge-write-after", "5m");
    storage = hdfs.connect("store");
  }

  private List<DataNodeProperties> stopDataNodes() {
    return List.of(
        hdfs.cluster.stopDataNode(0), hdfs.cluster.stopDataNode(0), hdfs.cluster.stopDataNode(0));
  }

  private ExtendedBlock blockOf(String path) throws IOException {
    return hdfs.cluster
        .getFileSystem(0)
        .getClient()
        .getLocatedBlocks("/store/" + path, 0)
        .get(0)
        .getBlock();
  }

  private void write(String path) {
    write(path, BYTES);
  }

  private void write(String path, byte[] bytes) {
    try (NewFile file = storage.create(path)) {
      file.write(bytes, 0, bytes.length);
      file.finish();
    }
  }

  private byte[] read(String path) {
    return read(path, BYTES.length);
  }

  private byte[] read(String path, int size) {
    byte[] bytes = new byte[size];
    try (OpenFile file = storage.open(path)) {
      file.read(0, bytes, 0, bytes.length);
    }
    return bytes;
  }
}
