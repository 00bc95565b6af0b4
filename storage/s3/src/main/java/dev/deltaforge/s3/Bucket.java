package dev.deltaforge.s3;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.ParallelCalls;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A prefix of a bucket, and the client that reaches it. Thread-safe.
 *
 * @param root empty, or ends with a slash
 */
record Bucket(S3Client client, String name, String root, FilePrefix files) {
  /** For requests that are made side by side. */
  static final Executor THREADS = Executors.newCachedThreadPool(Daemons.detached("s3"));

  private static final Pattern URL = Pattern.compile("s3://([\\w.-]+)((?:/[^/]+)*)/*");
  private static final int REQUESTS_AT_ONCE = 32;
  private static final String REQUEST_ID = "x-amz-request-id";

  static Bucket at(String location, Supplier<S3Client> client) {
    Matcher url = URL.matcher(location);
    if (!url.matches() || (url.group(2) + "/").matches(".*/\\.\\.?/.*")) {
      // It is not repeated, because it may hold a key.
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A location on S3 is s3://BUCKET/PREFIX, and no part of PREFIX is empty, '.' or '..'. \
          Name the server in AWS_ENDPOINT_URL, and give credentials as for any of Amazon's tools.""");
    }
    try {
      return new Bucket(
          new SdkFailures(client.get()),
          url.group(1),
          (url.group(2) + "/").substring(1),
          new FilePrefix());
    } catch (SdkException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Cannot set up the client for S3: " + e.rawMessage());
    }
  }

  static <T, R> List<R> each(List<T> items, Function<T, R> request) {
    return new ParallelCalls(THREADS, REQUESTS_AT_ONCE).each(items, request);
  }

  String location() {
    return ("s3://" + name + "/" + root).replaceFirst("/$", "");
  }

  String key(String path) {
    return root + files.keyOf(Folders.checkInside(path), this);
  }

  /** Returns how the keys under a path start. */
  String keysUnder(String path) {
    return path.isEmpty() ? root : key(path) + "/";
  }

  Optional<HeadObjectResponse> head(String path) {
    try {
      return path.isEmpty()
          ? Optional.empty()
          : Optional.of(client.headObject(head -> head.bucket(name).key(key(path))));
    } catch (SdkException e) {
      if (statusOf(e) == 404 && (isFromS3(e) || !isListed(key(path), path))) {
        return Optional.empty();
      }
      throw failure("look for", path, e);
    }
  }

  /** The answer to a HEAD has no body, so only this tells S3's 404 from that of a gateway. */
  private static boolean isFromS3(SdkException e) {
    return e instanceof S3Exception answer
        && answer.awsErrorDetails().sdkHttpResponse().firstMatchingHeader(REQUEST_ID).isPresent();
  }

  /** Asks by a listing, whose answer is either proof or a failure. */
  boolean isListed(String key, String path) {
    try {
      // No key with this prefix comes before the key itself.
      return client.listObjectsV2Paginator(it -> it.bucket(name).prefix(key)).contents().stream()
          .findFirst()
          .filter(it -> it.key().equals(key))
          .isPresent();
    } catch (SdkException e) {
      throw failure("look for", path, e);
    }
  }

  /** Returns the HTTP status of a failed request, or 0 if there was no answer. */
  static int statusOf(SdkException e) {
    return e instanceof S3Exception answer ? answer.statusCode() : 0;
  }

  /** Returns S3's name for an error, such as {@code NoSuchKey}, or else the empty string. */
  static String codeOf(SdkException e) {
    return e instanceof S3Exception answer && answer.awsErrorDetails() != null
        ? Objects.toString(answer.awsErrorDetails().errorCode(), "")
        : "";
  }

  /**
   * Even a refusal is {@code UNAVAILABLE}: an earlier try may have succeeded, and no batch is to
   * blame. The server's own words are left out, since some repeat the key or the token.
   */
  DeltaForgeException failure(String action, String path, SdkException e) {
    String problem =
        statusOf(e) == 0
            ? e.rawMessage().replaceFirst("\\.$", "")
            : "the server answered %d %s".formatted(statusOf(e), codeOf(e)).strip();
    String advice =
        switch (statusOf(e)) {
          case 301, 307 -> " Set AWS_REGION to the bucket's region.";
          case 400 -> " Check AWS_REGION, and that the credentials have not expired.";
          case 401, 403 ->
              " Check the credentials, and that they may get, put and delete objects, and list the bucket.";
          case 501 -> " It must support puts with If-None-Match.";
          default -> codeOf(e).equals("NoSuchBucket") ? " Create the bucket first." : "";
        };
    return failure(action, path, problem + "." + advice);
  }

  DeltaForgeException failure(String action, String path, String problem) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE, "Cannot %s %s/%s: %s".formatted(action, location(), path, problem));
  }

  /** Waits before a try that the SDK does not make by itself. */
  static void backOff(int triesSoFar) {
    LockSupport.parkNanos(Clients.BACKOFF.computeDelay(triesSoFar + 1).toNanos());
  }
}
