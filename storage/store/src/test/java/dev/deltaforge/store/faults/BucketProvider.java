package dev.deltaforge.store.faults;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageProvider;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Serves {@code bucket://NAME/PREFIX} from this process's memory. */
public final class BucketProvider implements StorageProvider {
  private static final Map<String, Disk> BUCKETS = new ConcurrentHashMap<>();

  @Override
  public String scheme() {
    return "bucket";
  }

  @Override
  public Storage connect(String location) {
    URI url = URI.create(location);
    Disk disk = BUCKETS.computeIfAbsent(url.getAuthority(), name -> Disk.bucket(name, 0));
    return new FaultyBucket(disk, url.getPath().replaceFirst("/$", ""));
  }
}
