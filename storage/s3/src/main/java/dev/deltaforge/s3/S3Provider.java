package dev.deltaforge.s3;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageProvider;

/** Opens {@code s3://BUCKET/PREFIX}, as the SDK's usual variables and files describe it. */
public final class S3Provider implements StorageProvider {
  @Override
  public String scheme() {
    return "s3";
  }

  @Override
  public Storage connect(String location) {
    return new S3Storage(Bucket.at(location, Clients::shared));
  }
}
