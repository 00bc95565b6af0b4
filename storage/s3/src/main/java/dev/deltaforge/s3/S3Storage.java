package dev.deltaforge.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A prefix of an S3 bucket. */
final class S3Storage implements Storage {
  private static final Logger LOG = LoggerFactory.getLogger(S3Storage.class);

  private final Bucket bucket;
  private volatile boolean isServerChecked;

  S3Storage(Bucket bucket) {
    this.bucket = bucket;
  }

  @Override
  public String location() {
    return bucket.location();
  }

  @Override
  public void drawFilePrefix() {
    bucket.files().draw(bucket);
  }

  @Override
  public Storage withoutFilePrefix() {
    return new S3Storage(
        new Bucket(bucket.client(), bucket.name(), bucket.root(), FilePrefix.none()));
  }

  @Override
  public NewFile create(String path) {
    return new S3Writer(bucket, Folders.checkInside(path));
  }

  @Override
  public OpenFile open(String path) {
    return new S3Reader(bucket, Folders.checkInside(path));
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    if (!isServerChecked && path.startsWith(Folders.LOGS)) {
      checkServer(path.split("/")[0] + "/.probe");
      isServerChecked = true;
    }
    return new NewObject(bucket, path).put(RequestBody.fromBytes(content));
  }

  @Override
  public OptionalLong size(String path) {
    return bucket.head(path).stream().mapToLong(HeadObjectResponse::contentLength).findAny();
  }

  @Override
  public Optional<FileStatus> status(String path) {
    return bucket.head(path).map(S3Storage::statusOfObject).or(() -> statusOfPrefix(path));
  }

  @Override
  public List<String> list(String prefix) {
    int start = bucket.keysUnder(prefix).length();
    Set<String> names = new LinkedHashSet<>();
    forEachPage(
        prefix,
        page -> {
          page.contents().forEach(object -> names.add(object.key().substring(start)));
          page.commonPrefixes()
              .forEach(it -> names.add(it.prefix().substring(start, it.prefix().length() - 1)));
        });
    // Consoles and Hadoop mark a folder by an object whose key ends with a slash.
    names.remove("");
    return List.copyOf(names);
  }

  @Override
  public void describeEach(
      String prefix, Predicate<String> wanted, BiConsumer<String, FileStatus> visitor) {
    int start = bucket.keysUnder(prefix).length();
    BiConsumer<String, FileStatus> ifWanted =
        (name, status) -> {
          if (!name.isEmpty() && wanted.test(name)) {
            visitor.accept(name, status);
          }
        };
    forEachPage(
        prefix,
        page -> {
          page.commonPrefixes().forEach(it -> refuseIfNameless(prefix, it.prefix(), wanted));
          page.contents()
              .forEach(
                  it ->
                      ifWanted.accept(
                          it.key().substring(start),
                          statusOfObject(it.eTag(), it.size(), it.lastModified())));
          page.commonPrefixes()
              .forEach(
                  it ->
                      ifWanted.accept(
                          it.prefix().substring(start, it.prefix().length() - 1),
                          new FileStatus(FileStatus.Kind.FOLDER, 0, 0, 0)));
        });
  }

  /** A key is any text, but no path leads to one such as {@code a//b} or {@code a/./b}. */
  private void refuseIfNameless(String folder, String keys, Predicate<String> wanted) {
    if (!Set.of("/", "./", "../").contains(keys.substring(bucket.keysUnder(folder).length()))) {
      return;
    }
    try {
      for (S3Object object :
          bucket
              .client()
              .listObjectsV2Paginator(it -> it.bucket(bucket.name()).prefix(keys))
              .contents()) {
        if (object.size() > 0
            && Stream.of(object.key().substring(keys.length()).split("/", -1))
                .allMatch(name -> name.matches("\\.{0,2}") || wanted.test(name))) {
          throw BatchFiles.unreadable(
              "s3://%s/%s".formatted(bucket.name(), object.key()),
              "a part of its key is empty or only dots, so move it to a plain key",
              null);
        }
      }
    } catch (SdkException e) {
      throw bucket.failure("list", folder, e);
    }
  }

  @Override
  public void delete(Collection<String> paths) {
    new Deleter(bucket).delete(paths);
  }

  @Override
  public void deleteForReuse(String path) {
    new Deleter(bucket).deleteForReuse(path);
  }

  @Override
  public <T, R> List<R> each(List<T> items, Function<T, R> work) {
    return Bucket.each(items, work);
  }

  /** A store may share its prefix with others' files, so only its own folders are searched. */
  @Override
  public void abandonUnfinished(Instant begunBefore) {
    try {
      for (String top :
          List.of(Folders.UPLOADS, Folders.INPUT, Folders.STATE, Folders.IDS, Folders.JOBS)) {
        new UnfinishedUploads(bucket).abandon(top, begunBefore);
      }
    } catch (DeltaForgeException e) {
      LOG.warn(e.getMessage());
    }
  }

  @Override
  public OptionalLong freeBytes() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {}

  /**
   * Some servers ignore the condition, and there two writers would both win a log's slot. Each
   * process checks before its first commit, since a store can be copied to another server.
   */
  private void checkServer(String probe) {
    boolean wasMissing = new NewObject(bucket, probe).put(RequestBody.empty());
    if (wasMissing && new NewObject(bucket, probe).put(RequestBody.empty())) {
      delete(List.of(probe));
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          Cannot write to the store at %s: its server ignores If-None-Match, so it could lose \
          accepted batches. Nothing was committed. Use a server with conditional puts, such as \
          Amazon S3 or MinIO. `backup` can copy a store there."""
              .formatted(location()));
    }
  }

  private static FileStatus statusOfObject(HeadObjectResponse object) {
    return statusOfObject(object.eTag(), object.contentLength(), object.lastModified());
  }

  private static FileStatus statusOfObject(String tag, long bytes, Instant time) {
    long modified = nanos(time);
    // Some servers list milliseconds, which the header of an object never has.
    UUID id =
        UUID.nameUUIDFromBytes((tag + nanos(time.truncatedTo(ChronoUnit.SECONDS))).getBytes(UTF_8));
    return new FileStatus(FileStatus.Kind.FILE, bytes, id.getLeastSignificantBits(), modified);
  }

  private Optional<FileStatus> statusOfPrefix(String prefix) {
    LongStream.Builder times = LongStream.builder();
    forEachPage(
        prefix,
        page -> {
          page.contents().forEach(object -> times.add(nanos(object.lastModified())));
          page.commonPrefixes().forEach(deeper -> times.add(0));
        });
    return times.build().max().stream()
        .mapToObj(newest -> new FileStatus(FileStatus.Kind.FOLDER, 0, 0, newest))
        .findAny();
  }

  private void forEachPage(String prefix, Consumer<ListObjectsV2Response> reader) {
    try {
      bucket
          .client()
          .listObjectsV2Paginator(
              list -> list.bucket(bucket.name()).prefix(bucket.keysUnder(prefix)).delimiter("/"))
          .forEach(reader);
    } catch (SdkException e) {
      throw bucket.failure("list", prefix, e);
    }
  }

  private static long nanos(Instant time) {
    return TimeUnit.MILLISECONDS.toNanos(time.toEpochMilli());
  }
}
