package dev.deltaforge.s3;

import dev.deltaforge.store.io.Storage.Unfinished;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/** Puts objects by multipart uploads, which another process can abort until they are complete. */
record HiddenPuts(Bucket bucket) {
  /** Some servers heed a put's condition, and ignore or refuse that of a multipart upload. */
  private static final Map<Bucket, Boolean> HEEDS_CONDITION = new ConcurrentHashMap<>();

  /** Returns whether the server can do so. It may write beside {@code path} to find out. */
  boolean areSafe(String path) {
    return HEEDS_CONDITION.computeIfAbsent(
        new Bucket(bucket.client(), bucket.name(), ""),
        whole -> probe(path.replaceFirst("[^/]+$", ".probe-" + UUID.randomUUID())));
  }

  boolean put(String path, byte[] content, BooleanSupplier isWanted) {
    var object = new NewObject(bucket, path);
    String upload = object.begin();
    boolean isMade = false;
    try {
      CompletedPart part = object.putPart(upload, 1, RequestBody.fromBytes(content));
      isMade =
          isWanted.getAsBoolean() && object.complete(upload, List.of(part), HiddenPuts::isLoss);
      return isMade;
    } finally {
      if (!isMade) {
        object.abort(upload);
      }
    }
  }

  /** Returns none if the server cannot list uploads, or does not let this client. */
  List<Unfinished> under(String prefix) {
    String keys = bucket.keysUnder(prefix);
    try {
      return uploads(keys)
          .map(it -> new Unfinished(it.key().substring(keys.length()), () -> abort(prefix, it)))
          .toList();
    } catch (SdkException e) {
      if (Bucket.statusOf(e) == 403 || isUnsupported(Bucket.statusOf(e))) {
        return List.of();
      }
      throw bucket.failure("list the unfinished uploads in", prefix, e);
    }
  }

  /** Aborts the uploads in a folder that began before that time, whoever began them. */
  void abandon(String folder, Instant begunBefore) {
    try {
      uploads(bucket.keysUnder(folder))
          .filter(it -> it.initiated().isBefore(begunBefore))
          .forEach(it -> abort(folder, it));
    } catch (SdkException e) {
      throw bucket.failure("abort the unfinished uploads in", folder, e);
    }
  }

  private Stream<MultipartUpload> uploads(String keys) {
    List<ListMultipartUploadsResponse> pages = list(keys);
    // MinIO takes any prefix but the empty one for a whole key.
    if (pages.get(0).sdkHttpResponse().matchingHeaders("Server").contains("MinIO")) {
      pages = list("");
    }
    return pages.stream()
        .flatMap(page -> page.uploads().stream())
        .filter(it -> it.key().startsWith(keys));
  }

  private List<ListMultipartUploadsResponse> list(String keys) {
    return bucket
        .client()
        .listMultipartUploadsPaginator(it -> it.bucket(bucket.name()).prefix(keys))
        .stream()
        .toList();
  }

  private void abort(String prefix, MultipartUpload upload) {
    try {
      bucket
          .client()
          .abortMultipartUpload(
              it -> it.bucket(bucket.name()).key(upload.key()).uploadId(upload.uploadId()));
    } catch (SdkException e) {
      if (Bucket.statusOf(e) != 404) {
        throw bucket.failure("abort an unfinished upload in", prefix, e);
      }
    }
  }

  private boolean probe(String path) {
    try {
      return put(path, new byte[1], () -> true) && !put(path, new byte[2], () -> true);
    } finally {
      new Deleter(bucket).delete(List.of(path));
    }
  }

  /** The key is taken, the upload was aborted, or the server takes no such condition. */
  private static boolean isLoss(int status) {
    return status == 412 || status == 404 || isUnsupported(status);
  }

  private static boolean isUnsupported(int status) {
    return status == 400 || status == 501;
  }
}
