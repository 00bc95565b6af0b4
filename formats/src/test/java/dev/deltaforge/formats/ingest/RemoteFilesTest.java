package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_USAGE;
import static dev.deltaforge.formats.ingest.Site.page;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.source.StoredFile;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches from a storage that, like HDFS, has URLs and knows of every writer. */
public class RemoteFilesTest extends SiteTest {
  private Runnable whileParsing = () -> {};

  /** Local folders under any host's name. A file has a writer if its name says so. */
  public static final class Remote implements StorageProvider {
    @Override
    public String scheme() {
      return "remote";
    }

    @Override
    public Storage connect(String location) {
      Storage local = new LocalStorage(Path.of(URI.create(location).getPath()));
      AtomicBoolean isStale = new AtomicBoolean(location.contains("://deposed"));
      String host =
          Stream.of("alias", "deposed-for-reads")
              .filter(location::contains)
              .findAny()
              .orElse("host");
      InvocationHandler remote =
          (proxy, method, arguments) -> {
            if (method.getName().equals("confirm")) {
              isStale.set(false);
            }
            if (isStale.get()
                && location.contains("://deposed-for-reads/")
                && method.getName().equals("stamp")
                && arguments[0].toString().endsWith("newest")) {
              return OptionalLong.empty();
            }
            if (method.getName().equals("open") && arguments[0].equals("reused.jsonl")) {
              // A failover to a deposed NameNode, on which the name has its earlier file.
              Path file = Path.of(local.location(), "reused.jsonl");
              Files.move(file.resolveSibling("earlier"), file, StandardCopyOption.REPLACE_EXISTING);
            }
            try {
              return switch (method.getName()) {
                case "location" -> "remote://%s%s".formatted(host, local.location());
                case "openForWriting" ->
                    ((List<?>) arguments[0])
                        .stream().filter(it -> it.toString().endsWith("open.jsonl")).toList();
                case "list" ->
                    local.list((String) arguments[0]).stream()
                        .filter(name -> !isStale.get() || !name.equals("newest"))
                        .toList();
                case "withoutFilePrefix" -> proxy;
                default -> method.invoke(local, arguments);
              };
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          };
      return Intercepted.storage(remote);
    }
  }

  @BeforeEach
  @Override
  protected void open(@TempDir Path folder) {
    Input<Site.Page> pages =
        Site.PAGES.checkingKeys(
            key -> {
              whileParsing.run();
              return Optional.empty();
            });
    site =
        new Site(
            folder, Store.create(Storage.at("remote://" + folder + "/store"), 2), pages, "url");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day", "store/inbox/day"})
  void anOpenFileIsRefusedWhereverItLies(String folder) throws IOException {
    site.file(folder + "/open.jsonl", page("a", "the first of many"));

    assertRefused(() -> submit("", folder), BAD_USAGE, "still open for writing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "alias"})
  void theInboxIsKnownUnderAnyUrl(String host) throws IOException {
    Path taken = site.file("store/inbox/a.jsonl", page("a", "taken"));
    Path others = site.file("other/inbox/b.jsonl", page("b", "copied"));

    submit(host, "store/inbox/a.jsonl");
    submit(host, "other/inbox/b.jsonl");

    assertThat(site.publish()).containsOnlyKeys("a", "b");
    assertThat(taken).doesNotExist();
    assertThat(others).exists();
  }

  @Test
  void aFileThatGrowsWhileItIsReadIsRefused() throws IOException {
    Path file = site.file("a.jsonl", page("a", "first"));
    whileParsing =
        () -> {
          try {
            Files.writeString(file, page("a", "first") + page("b", "second"));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    assertRefused(() -> submit("", "a.jsonl"), BAD_USAGE, "changed while it was read");
  }

  @Test
  void aLocalFileIsRefusedUntilItsWriterClosesIt() throws IOException {
    try (var writer = Files.newBufferedWriter(site.folder.resolve("dump.jsonl"))) {
      writer.append(page("a", "the first of many")).flush();
      assertRefused(() -> site.submit("dump.jsonl"), BAD_USAGE, "dump.jsonl is still open");
    }
    site.submit("dump.jsonl");
    assertThat(site.publish()).containsOnlyKeys("a");
  }

  @Test
  void aLocalFileThatChangesWhileItIsReadIsRefused() throws IOException {
    Path file = site.file("a.jsonl", page("a", "first"));
    whileParsing = () -> assertThat(file.toFile().setLastModified(1000)).isTrue();

    assertRefused(() -> site.submit("a.jsonl"), BAD_USAGE, "changed while it was read");
  }

  @Test
  void anObjectDoesNotHideTheFolderOfItsName() {
    Storage objects = Disk.bucket("test", 0).connect();
    Storage bucket =
        (Storage)
            Proxy.newProxyInstance(
                Storage.class.getClassLoader(),
                new Class<?>[] {Storage.class},
                (proxy, method, arguments) -> {
                  // Like S3, it lists the name as an object and as a common prefix.
                  if (method.getName().equals("describeEach") && arguments[0].equals("day")) {
                    @SuppressWarnings("unchecked")
                    var visitor = (BiConsumer<String, FileStatus>) arguments[2];
                    visitor.accept("late", new FileStatus(FileStatus.Kind.FOLDER, 0, 0, 0));
                  }
                  return method.invoke(objects, arguments);
                });
    bucket.putIfAbsent("day/late", new byte[0]);
    bucket.putIfAbsent("day/late/b.jsonl", new byte[1]);

    for (String path : List.of("day", "day/late")) {
      assertThat(FileSources.under(bucket, path))
          .extracting(StoredFile::path)
          .containsExactly("day/late/b.jsonl");
    }
  }

  /** Its reader has a connection of its own, which may reach a deposed NameNode. */
  @Test
  void aFileIsNotReadIfItIsNotTheOneThatWasListed() throws IOException {
    site.file("store/inbox/a.jsonl", page("a", "listed"));
    StoredFile listed = FileSources.under(site.store.storage(), "inbox/a.jsonl").get(0);
    Files.move(
        site.file("b", page("a", "stale!")),
        site.folder.resolve("store/inbox/a.jsonl"),
        StandardCopyOption.REPLACE_EXISTING);

    assertRefused(
        () -> listed.open().close(), ErrorCode.UNAVAILABLE, "not the file that was listed");
  }

  @Test
  void norIfAFailoverBringsAnotherFileJustAsItIsOpened() throws IOException {
    site.file("reused.jsonl", page("a", "listed"));
    site.file("earlier", page("a", "stale!"));
    Storage remote = Storage.at("remote://host" + site.folder);

    try (InputStream in = FileSources.under(remote, "reused.jsonl").get(0).open()) {
      assertThatThrownBy(in::readAllBytes).hasMessageContaining("not the file that was listed");
    }
  }

  /** Until its first barrier, a connection to the host "deposed" sees no file called "newest". */
  @Test
  void aFolderIsListedAfterABarrier() throws IOException {
    site.file("day/first", page("a", ""));
    site.file("day/newest", page("b", ""));

    submit("deposed", "day");

    assertThat(site.publish()).containsOnlyKeys("a", "b");
  }

  @Test
  @ExpectedToFail(
      value = "a reader's own connection passes no barrier",
      withExceptions = DeltaForgeException.class)
  void aFileThatOnlyADeposedNameNodeLacksIsRead() throws IOException {
    site.file("day/newest", page("b", ""));

    submit("deposed-for-reads", "day");

    assertThat(site.publish()).containsOnlyKeys("b");
  }

  private void submit(String host, String name) {
    String url = "remote://" + host + site.folder.resolve(name);
    site.ingest.submit(JointBatch.of(Submission.fresh(), List.of(url)), Optional.empty());
  }
}
