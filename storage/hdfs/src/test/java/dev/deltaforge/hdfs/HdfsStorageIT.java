package dev.deltaforge.hdfs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Fixtures;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.SharedFiles;
import dev.deltaforge.store.clean.TakenFiles;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.FolderStorageContract;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Provenance;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.read.ResumingCursor;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PrivilegedExceptionAction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSTestUtil;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HdfsStorageIT extends FolderStorageContract {
  private static final byte[] BYTES = "written late".getBytes(UTF_8);
  private static MiniHdfs hdfs;

  private final String directory = "stores/" + UUID.randomUUID();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 3);
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @Test
  void whatTheSuperuserMakesInAnotherUsersStoreIsThatUsers() throws Exception {
    var files = hdfs.cluster.getFileSystem(hdfs.cluster.getNameNode(0).isActiveState() ? 0 : 1);
    for (String folder : List.of("", "/logs", "/logs/charter")) {
      var path = new org.apache.hadoop.fs.Path("/" + directory + folder);
      files.mkdirs(path);
      files.setOwner(path, "service", null);
    }
    Configuration secretive = new Configuration(hdfs.client);
    secretive.set("fs.permissions.umask-mode", "077");
    PrivilegedExceptionAction<FolderStorage> connect = () -> hdfs.connect(directory);

    try (FolderStorage superuser = new HdfsStorage("hdfs://mini/" + directory, secretive);
        FolderStorage service = UserGroupInformation.createRemoteUser("service").doAs(connect)) {
      superuser.prepare("logs/upkeep/32");
      superuser.putIfAbsent("logs/upkeep/32/32", new byte[1]);

      assertThat(service.putIfAbsent("logs/upkeep/32/33", new byte[1])).isTrue();
    }
    var entry = new org.apache.hadoop.fs.Path("/" + directory + "/logs/upkeep/32/32");
    assertThat(files.getFileStatus(entry).getOwner()).isEqualTo("service");
  }

  @Test
  void aCheckedDeleteSparesTheDirectoryThatTakesThePathAfterTheCheck() {
    try (FolderStorage parent = hdfs.connect(directory);
        FolderStorage store = hdfs.connect(directory + "/store")) {
      parent.makeRoot();
      List.of("store/state/1", "copy/state/1").forEach(parent::prepare);

      store.delete(
          List.of("state/1", "state/missing/1"),
          () -> {
            if (parent.move("store", "old")) {
              parent.move("copy", "store");
            }
          });

      assertThat(parent.list("store/state")).containsExactly("1");
      assertThat(parent.list("old")).containsExactly("state");
      assertThat(parent.list("old/state")).isEmpty();
    }
  }

  @Test
  @Timeout(120)
  void anErasureCodedFileIsNotTakenForAReplicatedOne() throws IOException {
    var files = hdfs.cluster.getFileSystem(0);
    var coded = new org.apache.hadoop.fs.Path("/" + directory + "/coded");
    files.mkdirs(coded);
    files.enableErasureCodingPolicy("XOR-2-1-1024k");
    files.setErasureCodingPolicy(coded, "XOR-2-1-1024k");
    try (var out = files.create(new org.apache.hadoop.fs.Path(coded, "theirs"))) {
      out.write(new byte[3 << 20]);
    }
    Configuration syncing = new Configuration(hdfs.client);
    syncing.setBoolean("dfs.datanode.synconclose", true);

    try (FolderStorage storage = new HdfsStorage("hdfs://mini/" + directory, syncing)) {
      storage.putIfAbsent("coded/ours", new byte[3 << 20]);
      hdfs.awaitReportsAt(coded + "/ours");

      assertThat(storage.secure("coded/theirs")).isFalse();
      assertThat(storage.secure("coded/ours")).isTrue();
    }
    assertThat(files.getErasureCodingPolicy(new org.apache.hadoop.fs.Path(coded, "ours"))).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewStoreIsPrivateUnlessAGroupIsNamed(boolean isShared) throws IOException {
    FolderStorage storage = hdfs.connect(directory + "/new");
    if (isShared) {
      Privacy.shareWith("crawlers", storage);
    }
    Store.create(storage, 1).close();

    var files = hdfs.cluster.getFileSystem(hdfs.cluster.getNameNode(0).isActiveState() ? 0 : 1);
    var root = files.getFileStatus(new org.apache.hadoop.fs.Path("/" + directory + "/new"));
    assertThat(root.getPermission()).hasToString(isShared ? "rwxr-x---" : "rwx------");
    assertThat(root.getGroup().equals("crawlers")).isEqualTo(isShared);
  }

  @Test
  void aCopiedFolderIsToldFromARenamedOne() {
    try (FolderStorage storage = connect()) {
      storage.makeRoot();
      storage.makeFolder("first");
      storage.putIfAbsent("first/file", new byte[1]);
      storage.markAsOriginal("first");
      new FolderCopier(storage, storage, path -> false, Optional.empty(), true)
          .update("first", "copy");
      storage.move("first", "renamed");

      assertThat(storage.provenance("renamed")).isEqualTo(Provenance.ORIGINAL);
      assertThat(storage.provenance("copy")).isInstanceOf(Provenance.Copied.class);

      storage.replace("copy/file", new byte[2]);
      storage.markAsOriginal("copy");
      assertThat(storage.size("copy/file")).hasValue(2);
      assertThat(storage.provenance("copy")).isEqualTo(Provenance.ORIGINAL);
    }
  }

  @Test
  void onlyItsServersCannotReadAStoreThatTheLauncherHasReplaced() throws IOException {
    String location = "hdfs://mini/" + directory;
    Configuration serving = new Configuration(hdfs.client);
    serving.set("deltaforge.hdfs.served-store", location);
    try (FolderStorage command = connect();
        Storage server = new HdfsStorage(location, serving)) {
      command.makeRoot();
      command.makeFolder("logs");
      assertThat(server.confirm(() -> 1)).isOne();

      var files = hdfs.cluster.getFileSystem(0);
      var logs = new org.apache.hadoop.fs.Path("/" + directory + "/logs");
      files.setQuota(logs, 1, HdfsConstants.QUOTA_DONT_SET);
      command.delete(List.of("logs/served"));

      assertThatThrownBy(() -> server.confirm(() -> 1)).hasMessageContaining("replaced");
      assertThat(command.confirm(() -> 1)).isOne();
    }
  }

  @Test
  void aBarrierBesideTheStoreWritesToTheStore() throws IOException {
    try (FolderStorage storage = connect();
        Storage producers = storage.beside(storage.location() + "-crawl")) {
      storage.makeRoot();
      producers.prepare("");
      var files = hdfs.cluster.getFileSystem(0);
      var own = new org.apache.hadoop.fs.Path("/" + directory);
      files.setTimes(own, 1, -1);
      files.setTimes(own.suffix("-crawl"), 1, -1);

      producers.confirm(() -> null);

      assertThat(files.getFileStatus(own).getModificationTime()).isNotEqualTo(1);
      assertThat(files.getFileStatus(own.suffix("-crawl")).getModificationTime()).isEqualTo(1);
    }
  }

  @Test
  void namesTheHostsThatHoldAPositionAndNoneForAMissingFile() {
    try (FolderStorage storage = connect()) {
      storage.makeRoot();
      storage.putIfAbsent("there", new byte[10]);

      List<Set<String>> holders =
          storage.holders(
              List.of(new FilePosition("missing", 0, 1), new FilePosition("there", 9, 1)));

      assertThat(holders.get(0)).isEmpty();
      assertThat(holders.get(1)).contains("127.0.0.1");
    }
  }

  @Test
  void aFileThatWasOpenedAheadCostsItsWriterOneCall() throws Exception {
    try (FolderStorage storage = connect();
        NewFile file = openedAhead(storage)) {
      long before = hdfs.callsBesidesComplete();

      file.write(BYTES, 0, BYTES.length);
      file.finish();

      assertThat(storage.holders(List.of(new FilePosition("early", 0, 1))).get(0)).isNotEmpty();
      assertThat(hdfs.callsBesidesComplete()).isEqualTo(before);
      assertThat(OpenFile.readStart(storage, "early", BYTES.length)).isEqualTo(BYTES);
      assertThat(storage.size("early")).hasValue(BYTES.length);
    }
  }

  @Test
  @Timeout(60)
  void aFileThatWasOpenedAheadInVainLeavesNoTrace() throws Exception {
    try (FolderStorage storage = connect()) {
      openedAhead(storage).close();

      while (storage.size("early").isPresent()) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aFileThatWasOpenedAheadLeavesTheQuotaToOneThatComesFirst() throws Exception {
    try (FolderStorage storage = connect();
        NewFile unused = openedAhead(storage)) {
      int active = hdfs.cluster.getNameNode(0).isActiveState() ? 0 : 1;
      var client = hdfs.cluster.getFileSystem(active);
      client.setQuota(new org.apache.hadoop.fs.Path("/" + directory), 1000, 3 * 200L << 20);

      assertThat(storage.putIfAbsent("needed", BYTES)).isTrue();
    }
  }

  @Test
  void aLongFileThatWasOpenedAheadGetsTheUsualBlocks() throws Exception {
    byte[] bytes = new byte[20 << 20];
    new Random(1).nextBytes(bytes);
    bytes[0] = BYTES[0];
    try (FolderStorage storage = connect()) {
      try (NewFile file = openedAhead(storage)) {
        file.write(bytes, 0, bytes.length);
        file.finish();
      }

      assertThat(OpenFile.readStart(storage, "early", bytes.length)).isEqualTo(bytes);
      int active = hdfs.cluster.getNameNode(0).isActiveState() ? 0 : 1;
      var client = hdfs.cluster.getFileSystem(active).getClient();
      assertThat(client.getLocatedBlocks("/" + directory + "/early", 0).getLocatedBlocks())
          .hasSize(1);
    }
  }

  @Test
  void aFileThatWasOpenedAheadAndThenLostIsWrittenAgain() throws Exception {
    try (FolderStorage storage = connect();
        NewFile file = openedAhead(storage)) {
      storage.delete(List.of("early"));

      file.write(BYTES, 0, BYTES.length);
      file.finish();

      assertThat(OpenFile.readStart(storage, "early", BYTES.length)).isEqualTo(BYTES);
      assertThat(storage.list("")).noneMatch(name -> name.startsWith("."));
    }
  }

  @Test
  void anExpectedPutTakesTheFileThatWasStagedForIt() throws Exception {
    try (FolderStorage storage = connect()) {
      storage.prepare("");
      storage.prepare("log");
      storage.expectPut("log/1", new byte[] {BYTES[0]});
      while (storage.list("log").isEmpty()) {
        Thread.sleep(10);
      }

      assertThat(storage.putIfAbsent("log/other", new byte[0])).isTrue();
      assertThat(storage.putIfAbsent("log/1", BYTES)).isTrue();

      assertThat(storage.list("log")).containsExactly("1", "other");
      assertThat(OpenFile.readStart(storage, "log/1", BYTES.length)).isEqualTo(BYTES);
    }
  }

  private NewFile openedAhead(FolderStorage storage) throws Exception {
    storage.makeRoot();
    NewFile file = storage.createAhead("early", new byte[] {BYTES[0]}).orElseThrow();
    hdfs.awaitBlockOf("/" + directory + "/early");
    return file;
  }

  @Test
  void aWriteThatFailsInTheBackgroundFailsItsFinish() {
    try (FolderStorage storage = connect();
        NewFile file = storage.create("missing/file")) {
      file.write(new byte[10], 0, 10);
      file.endWriting();

      Fixtures.assertFails(ErrorCode.UNAVAILABLE, file::finish);
    }
  }

  /** Unlike a local file, one on HDFS cannot be read through an open stream once it is deleted. */
  @Test
  void anOldVersionIsReadThoughCleanUpDeletesTheBlocksOfItsOpenFiles() throws Exception {
    try (Store store = Store.create(connect(), 1);
        SharedFiles open = new SharedFiles(store.storage(), 100);
        SegmentReader reader = new SegmentReader(open)) {
      Fixtures.runWithTable(store);
      Fixtures.advance(store, "b", 2);
      SignedSegments own = store.kept().table(3, "words");
      own.all().forEach(segment -> open.open(segment.file()).read(0, new byte[1], 0, 1));
      Fixtures.advance(store, "c", 2);
      var first = new org.apache.hadoop.fs.Path("/" + directory, own.added().get(0).file());
      ExtendedBlock block = DFSTestUtil.getFirstBlock(hdfs.cluster.getFileSystem(0), first);

      store.clean(48);
      while (hdfs.cluster.getAllBlockFiles(block).length > 0) {
        Thread.sleep(100);
      }

      Cursor rows =
          new ResumingCursor(reader, own, () -> store.kept().table(3, "words"))
              .select(new byte[Partitions.PREFIX], Partitions.PREFIX);
      List<String> words = new ArrayList<>();
      while (rows.next()) {
        words.add(new String(rows.row(), 2, rows.length() - 2, UTF_8) + "*" + rows.weight());
      }
      assertThat(words).containsExactly("#2*1", "b0*1", "b1*1");
    }
  }

  @Override
  protected FolderStorage connect() {
    return hdfs.connect(directory);
  }

  @Test
  void aBackupKeepsTheColonsInTheNamesOfTakenFiles(@TempDir Path folder) {
    String taken = TakenFiles.pathIn("uploads/u", "09:00:00.jsonl");
    Store local = Store.create(Storage.at(folder.resolve("local").toString()), 1);
    local.storage().prepare("uploads/u");
    local.storage().putIfAbsent(taken, new byte[10]);
    Storage back = Storage.at(folder.resolve("back").toString());

    try (FolderStorage storage = hdfs.connect(directory + "/copy")) {
      local.copyTo(storage);
      assertThat(storage.size(taken)).hasValue(10);
      Store.open(storage).copyTo(back);
    }

    assertThat(back.size(taken)).hasValue(10);
  }

  /** A quota asks for room for a whole block, as a DataNode does. */
  @Test
  void cleanUpWorksWhenNoBlockOfDataFits() throws IOException {
    try (Store store = Store.create(hdfs.connect(directory + "/full"), 1)) {
      Fixtures.advance(store, "b", 3);
      var root = new org.apache.hadoop.fs.Path("/" + directory + "/full");
      hdfs.cluster.getFileSystem(0).setQuota(root, HdfsConstants.QUOTA_DONT_SET, 16 << 20);

      assertThat(store.clean(1).oldestKept()).isEqualTo(3);
      assertThatThrownBy(() -> Fixtures.submit(store, "more")).hasMessageContaining("disk is full");
    }
  }
}
