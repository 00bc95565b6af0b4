package dev.deltaforge.s3;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntPredicate;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Creates one object unless its key is taken, by a put or by a multipart upload.
 *
 * <p>If a reply is lost, the SDK or a gateway repeats the request, which then finds the key taken.
 * So the object carries a random mark, by which its writer knows it.
 */
final class NewObject {
  private static final String MARK = "writer";

  private final Bucket bucket;
  private final S3Client client;
  private final String path;
  private final String key;
  private final String mark = UUID.randomUUID().toString();

  NewObject(Bucket bucket, String path) {
    this.bucket = bucket;
    this.path = path;
    client = bucket.client();
    key = bucket.key(path);
  }

  /** Returns whether this call made the object. */
  boolean put(RequestBody content) {
    for (int tries = 1; ; tries++) {
      try {
        client.putObject(
            put -> put.bucket(bucket.name()).key(key).ifNoneMatch("*").metadata(Map.of(MARK, mark)),
            content);
        return true;
      } catch (SdkException e) {
        if (Bucket.statusOf(e) == 412) {
          return isOurs();
        }
        // A 409 says that another request for the key was under way, and not how that ended.
        if (Bucket.statusOf(e) != 409 || tries == Clients.TRIES) {
          throw bucket.failure("write", path, e);
        }
        Bucket.backOff(tries);
      }
    }
  }

  /** Starts a multipart upload, and returns its id. */
  String begin() {
    try {
      return client
          .createMultipartUpload(
              it ->
                  it.bucket(bucket.name())
                      .key(key)
                      .metadata(Map.of(MARK, mark))
                      .checksumAlgorithm(ChecksumAlgorithm.CRC32))
          .uploadId();
    } catch (SdkException e) {
      throw bucket.failure("write", path, e);
    }
  }

  CompletedPart putPart(String upload, int number, RequestBody content) {
    try {
      UploadPartResponse sent =
          client.uploadPart(
              it ->
                  it.bucket(bucket.name())
                      .key(key)
                      .uploadId(upload)
                      .partNumber(number)
                      .checksumAlgorithm(ChecksumAlgorithm.CRC32),
              content);
      return CompletedPart.builder()
          .partNumber(number)
          .eTag(sent.eTag())
          .checksumCRC32(sent.checksumCRC32())
          .build();
    } catch (SdkException e) {
      throw bucket.failure("write", path, e);
    }
  }

  /**
   * Returns whether this upload made the object. After a 409 an upload cannot be completed any
   * more, so that is a failure, and the task or the client writes the file again.
   */
  boolean complete(String upload, List<CompletedPart> parts) {
    return complete(upload, parts, status -> status == 412);
  }

  /** As the other {@code complete}, but returns false for each status that {@code isLoss}. */
  boolean complete(String upload, List<CompletedPart> parts, IntPredicate isLoss) {
    try {
      client.completeMultipartUpload(
          it ->
              it.bucket(bucket.name())
                  .key(key)
                  .uploadId(upload)
                  .ifNoneMatch("*")
                  .multipartUpload(all -> all.parts(parts)));
      return true;
    } catch (SdkException e) {
      // Servers differ in how they refuse a repeated completion.
      if (Bucket.statusOf(e) != 0 && isOurs()) {
        return true;
      }
      if (isLoss.test(Bucket.statusOf(e))) {
        return false;
      }
      throw bucket.failure("write", path, e);
    }
  }

  void abort(String upload) {
    try {
      client.abortMultipartUpload(it -> it.bucket(bucket.name()).key(key).uploadId(upload));
    } catch (SdkException e) {
      // Clean-up aborts it, as it does those of killed processes.
    }
  }

  private boolean isOurs() {
    return bucket.head(path).stream()
        .flatMap(object -> object.metadata().entrySet().stream())
        .anyMatch(it -> it.getKey().equalsIgnoreCase(MARK) && it.getValue().equals(mark));
  }
}
